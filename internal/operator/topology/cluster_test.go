package topology

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANewNodeGetsNoAnchorsOfAnotherSite(t *testing.T) {
	var text string
	for i := range 12 {
		role, zone := "anchor", "abc"[i%3]
		if i < 3 {
			role = "node"
		}
		text += fmt.Sprintf("[[%s]]\naddress = '192.0.2.%d:7400'\nzone = '%c'\nanchor_set = '%[3]c'\n", role, i+1, zone)
	}
	node := &Machine{Address: "192.0.2.99:7400", Zone: "b"}
	must.Get(CompleteNode(must.Get(load(t, text)).ClusterMap(), node))
	must.Equal(t, node.AnchorSet, "b")
	_, err := CompleteNode(must.Get(load(t, text)).ClusterMap(), &Machine{Address: "192.0.2.99:7400", Zone: "d"})
	must.Fail(t, err, "anchor add")

	m := must.Get(load(t, text)).ClusterMap()
	for _, added := range m.Nodes { // A repeat of an addition that the map has keeps its set.
		again := must.Get(CompleteNode(m, &Machine{Name: added.Name, Address: added.Address, Zone: added.Zone}))
		must.Equal(t, fmt.Sprint(again.Anchors), fmt.Sprint(added.Anchors))
	}
}
