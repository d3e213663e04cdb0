package scenario

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// tight is a free space at which a node takes commits, but no copy of the shard that newLoadedCluster has filled.
const tight = diskSize/4 + diskSize/16

func newLoadedCluster(t *testing.T, changes ...func(*pb.ClusterMap)) *cluster {
	c := newCluster(t, changes...)
	k := c.newClient()
	for i := range 24 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 100<<10))
		})
	}
	c.RunFor(patience)
	return c
}

// removes reports whether the removals of some nodes end.
func (c *cluster) removes(nodes ...*server) bool {
	each(nodes, func(s *server) { c.change(&pb.MapChange{RemoveNode: s.Name}) })
	c.RunFor(2 * time.Minute)
	m := c.change(new(pb.MapChange))
	return !slices.ContainsFunc(nodes, func(s *server) bool { return !m.Removed(s.Name) })
}

func TestADeadNodeIsReplacedByOneThatHasRoom(t *testing.T) {
	for full := range 2 {
		c := newLoadedCluster(t)
		added := []*server{c.addNode("d"), c.addNode("e")}
		c.leave(tight, added[full])
		c.RunFor(patience)
		c.c.kill()
		must.Equal(t, c.removes(c.c), true)
		must.Equal(t, added[1-full].joins(), true)
	}
}

func TestNodesThatHaveFilledDuringASplitCanBeRemoved(t *testing.T) {
	c := newLoadedCluster(t)
	c.leave(tight, c.nodes...)
	must.Equal(t, c.change(&pb.MapChange{Split: 1}) != nil, true) // The check of an admin's split sees no disks here.
	for _, name := range []string{"d", "e", "f"} {
		c.addNode(name)
	}
	must.Equal(t, c.removes(c.a, c.b, c.c), true)
	must.Equal(t, c.a.storesNamed("shard-2"), "")
}

func TestTheStoreOfACancelledSplitGoesThoughItsNodeStopsWhileDeletingIt(t *testing.T) {
	c := newLoadedCluster(t)
	c.leave(tight, c.a, c.b)
	must.Equal(t, c.change(&pb.MapChange{Split: 1}) != nil, true)
	c.RunFor(patience)
	must.Equal(t, c.c.storesNamed("shard-2") != "", true)
	c.c.disk.OnSync = func(*machine.Process, bool) {
		saved := new(pb.ClusterMap)
		c.c.disk.Copy().Damage("0-map", func(file []byte) []byte { must.Do(saved.UnmarshalVT(file[crc32.Size:])); return file })
		if saved.Shard(2) == nil {
			c.c.disk.OnSync = nil
			c.After(0, c.c.kill)
		}
	}
	for _, name := range []string{"d", "e", "f"} {
		c.addNode(name)
	}
	c.change(&pb.MapChange{RemoveNode: "a"})
	c.RunFor(2 * time.Minute)
	must.Equal(t, c.c.process.Alive(), false)
	must.Equal(t, c.c.storesNamed("shard-2") != "", true)
	c.c.start()
	c.RunFor(patience)
	must.Equal(t, c.c.storesNamed("shard-2"), "")
}
