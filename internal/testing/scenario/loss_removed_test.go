package scenario

import (
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The change that drops the shard also completes the removals, so the map no longer says which anchors were theirs.
// The removed nodes are only cut off, and must stop before the new epoch serves.
func TestALossIsAcceptedAfterItsNodesWereRemoved(t *testing.T) {
	c := newCluster(t, controlOnA, func(m *pb.ClusterMap) { m.Settings.Replicas = 1 })
	c.fill(1, 3)
	d, beyond := c.newDesk(), c.newClient()
	d.backUp(false)
	c.Part(c.a.Machine, c.b.Machine, c.c.Machine, beyond.Machine)
	c.Part(d.Machine, c.b.Machine, c.c.Machine)
	c.awaitLeader(c.b, c.c)
	c.ends(beyond.put("v4"), "v4")
	unused := &pb.AnchorInfo{Name: "unused", Address: "unused", Set: "another"}
	c.change(&pb.MapChange{IfVersion: &c.change(nil).Version, Anchors: []*pb.AnchorInfo{unused}, RemoveNode: "b"})
	must.Equal(t, slices.ContainsFunc(c.change(&pb.MapChange{RemoveNode: "c"}).Anchors, unused.EqualVT), true)

	must.Do(d.acceptLoss())
	must.Equal(t, len(c.currentMap().FormerNodes), 2)
	c.ends(beyond.put("v5"), "unknown")
	near := c.newClient()
	c.Part(near.Machine, c.b.Machine, c.c.Machine)
	c.ends(near.put("v4"), "v4")
}
