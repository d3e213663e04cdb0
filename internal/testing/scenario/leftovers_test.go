package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAStartLeavesAnOperatorsCopiesOfAStoreAlone(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	c.b.kill()
	for _, name := range []string{"shard-1-saved", "shard-1_bak", "shard-1 (copy)", "shard-1~", "shard-1.damaged.bak", "shard-01"} {
		must.Get(vfs.Clone(c.b.store, c.b.store, "store/shard-1", "store/"+name))
	}
	before := c.b.storesNamed("shard-")
	c.b.move("store/shard-1", "gone") // So it repairs itself, too.
	c.b.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.b.storesNamed("shard-"), before)
}

func TestANodeThatWasRemovedOutOfReachKeepsItsStores(t *testing.T) {
	c := newChangingCluster(t)
	c.fill(1, 3)
	c.c.kill()
	c.replaceNode(c.c, "d")
	c.c.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.c.storesNamed("shard-"), "shard-0 shard-1")
}

func TestAReplicaThatHasSeenItsSuccessorDeletesItsStore(t *testing.T) {
	c := newChangingCluster(t)
	c.fill(1, 3)
	c.addNode("d")
	must.Equal(t, c.eventually(func() bool { return c.change(&pb.MapChange{RemoveNode: "c"}).Removed("c") }), true)
	c.RunFor(time.Second)
	must.Equal(t, c.c.storesNamed("shard-"), "")
}

// The node stays in the cluster, so it can ask. The others have lost a version, which is damaged in its store too.
func TestAStoreThatWasMovedOutOfReachStaysUntilItsShardIsWhole(t *testing.T) {
	for _, lost := range []bool{true, false} {
		c := newChangingCluster(t)
		pieces := c.sealedVersions(12, 14<<10)
		if c.c.kill(); lost {
			each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
		}
		c.moveFromCToD()
		c.c.start()
		c.RunFor(time.Minute)
		must.Equal(t, slices.Contains(strings.Fields(c.c.storesNamed("shard-")), "shard-1"), lost)
	}
}

// moveFromCToD adds a node, and moves c's replica of shard 1 there.
func (c *cluster) moveFromCToD() {
	c.addNode("d")
	must.Equal(c.t, c.eventually(func() bool {
		shard := c.change(nil).Shard(1)
		if shard.MemberOn(3) != nil && shard.Settled() {
			shard.MemberOn(3).Leaving = true
			if shard.MemberOn(4) == nil {
				shard.Members = append(shard.Members, &pb.Member{Node: 4, Joining: true})
			}
			c.change(&pb.MapChange{Shards: []*pb.ShardInfo{shard}})
		}
		return shard.MemberOn(3) == nil
	}), true)
}

// The parent is whole, and every replica of its child has lost its store.
func TestAStoreThatWasMovedOutOfReachStaysUntilWhatWasSplitOffIsWhole(t *testing.T) {
	for _, lost := range []bool{true, false} {
		c := newCluster(t, inUpperHalf, func(m *pb.ClusterMap) { m.Settings.Replicas = 3 })
		c.sealedVersions(12, 14<<10)
		c.c.kill()
		c.moveFromCToD()
		c.beginSplit()
		if c.RunFor(time.Minute); lost {
			holders := []*server{c.a, c.b, c.nodes[3]}
			each(holders, (*server).kill)
			each(holders, func(s *server) { s.move("store/"+s.storesNamed("shard-3"), "gone") })
			each(holders, (*server).start)
		}
		c.c.start()
		c.RunFor(time.Minute)
		must.Equal(t, slices.Contains(strings.Fields(c.c.storesNamed("shard-")), "shard-1"), lost)
	}
}

// Only c has a version's contents, and they can't be read while the members search for them.
// If it starts without its anchors, it has not even deleted its replica.
func TestASalvageReadsTheStoreOfAFormerReplica(t *testing.T) {
	for _, anchored := range []bool{true, false} {
		c := newChangingCluster(t)
		pieces := c.sealedVersions(12, 14<<10)
		c.c.kill()
		each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
		if c.moveFromCToD(); !anchored {
			each(c.anchors, (*server).kill)
		}
		c.c.start()
		c.RunFor(patience)
		c.c.undoRot(pieces[3])
		d := c.newDesk()
		census := d.census(d.backUp(true))
		must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{12, 0})

		// Then every member's disk is wiped.
		for _, s := range c.nodes {
			if s != c.c {
				s.restore(c.empty())
			}
		}
		c.RunFor(patience)
		d = c.newDesk()
		census = d.census(d.backUp(true))
		must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{12, 0})
	}
}

// Node c's disk goes back to before its replica moved. The commits are only in the log that stays with that replica's store.
// If the others are wiped, c's map stays too old to say why its replica has gone. Otherwise it keeps the store, and is then restarted.
func TestASalvageReadsTheLogOfAFormerReplica(t *testing.T) {
	for _, how := range []struct{ anchored, learns bool }{{false, false}, {true, false}, {true, true}, {false, true}} {
		c := newChangingCluster(t)
		c.c.stopCheckpoints()
		c.fill(1, 3)
		c.recordCommits()
		c.RunFor(time.Second)
		old := c.c.save()
		c.c.tableErr.Store(nil)
		c.moveFromCToD()
		c.RunFor(patience)
		others := []*server{c.a, c.b, c.nodes[3]}
		if how.learns {
			each(others[1:], (*server).kill) // The shard is not whole, so c keeps the store.
			c.c.restore(old)
			c.RunFor(patience)
			must.Get(c.c.store.Stat("store/shard-1/KEPT"))
			old = c.c.save()
		}
		if each(c.nodes, (*server).kill); !how.anchored {
			each(c.anchors, (*server).kill)
		}
		each(others, func(s *server) { s.restore(c.empty()) })
		c.c.restore(old)
		c.RunFor(patience)
		d := c.newDesk()
		census := d.census(d.backUp(true))
		must.Equal(t, [2]int{census.Receipts, census.LoggedCommits}, [2]int{0, 3})
	}
}
