package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// commandsFor returns the advice for a cluster in which only node-1 of zone a holds a replica, and node-2 of zone b answers.
func commandsFor(anchors []admin.AnchorStatus, nodes ...admin.NodeStatus) string {
	text := DescribeReplacements(&admin.Status{
		Zones: []admin.ZoneLoss{{Zone: "a"}}, Anchors: anchors, Nodes: append(nodes, admin.NodeStatus{Name: "node-2", Zone: "b"}),
		Shards: []admin.ShardStatus{{Serving: true, Replicas: []admin.ReplicaStatus{{Node: "node-1"}}}},
	}, "admin.toml")
	text = regexp.MustCompile(` --(dir|address|root-keys) \S+| HOST:PORT`).ReplaceAllString(text, "")
	return strings.Join(regexp.MustCompile(`(node|anchor) (add|remove) .*`).FindAllString(text, -1), "; ")
}

func TestADeadNodeWithNoReplicaIsNotTakenForAReplacement(t *testing.T) {
	lost, spare := admin.NodeStatus{Name: "node-1", Zone: "a", Silent: true}, admin.NodeStatus{Name: "node-4", Zone: "a", Silent: true}
	must.Equal(t, commandsFor(nil, lost, spare), "node add --zone a; node add --zone a; node remove node-1; node remove node-4")
	spare.New = true
	must.Equal(t, commandsFor(nil, lost, spare), "node remove node-1")
}

func TestASetThatOnlyLostNodesUseIsReplacedWithThem(t *testing.T) {
	anchors := []admin.AnchorStatus{{Name: "x", Zone: "a", Set: "east"}, {Name: "y", Zone: "a", Set: "east"}}
	lost := admin.NodeStatus{Name: "node-1", Zone: "a", AnchorSet: "east", Silent: true}
	const rest = "node add --zone a --anchor-set east-2; node remove node-1; anchor remove x y"
	must.Equal(t, commandsFor(anchors, lost), "anchor add east-2 --zones a,a; "+rest)
	must.Equal(t, commandsFor(append(anchors, admin.AnchorStatus{Name: "z", Zone: "a", Set: "east-2"}), lost), rest)
}
