package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The sync after a new map once failed, and took the name of the log's new segment with it. The log's own sync then succeeded.
func TestOnlyTheLogSyncsItsDirectory(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
	})
	idle := c.nodes[3] // it has no replica, so its log writes nothing
	change := &pb.MapChange{Values: []*pb.Value{{Name: "greeting", Data: []byte("hello")}}}
	c.send(pki.Identity{Role: pki.Admin, Name: "admin"}, c.a, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}})
	c.RunFor(time.Second)
	must.Equal(t, slices.Contains(idle.disk.Names(), "0-map"), true)
	must.Equal(t, len(idle.disk.Durable("0-map")), 0)
}
