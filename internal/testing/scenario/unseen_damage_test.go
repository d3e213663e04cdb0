package scenario

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// In these scripts, copies rot after their scrubs have ended, and the next scrub is an hour away.

// rotUnderPebble damages some contents in a table of a running node, in place.
func (s *server) rotUnderPebble(dir string, piece []byte) {
	flipped := false
	for _, name := range s.tables(dir) {
		f := must.Get(s.store.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified))
		must.Get(f.WriteAt(flippingBits(piece, 0b11, &flipped)(must.Get(io.ReadAll(f))), 0))
		must.Do(errors.Join(f.Sync(), f.Close()))
	}
	must.Equal(s.cluster.t, flipped, true)
}

func TestAStrictStatusFindsDamageThatLeavesOneNodeWithTheLastCopy(t *testing.T) {
	for name, rot := range map[string]func(*testing.T) *cluster{
		"in the log": func(t *testing.T) *cluster {
			c := newCluster(t)
			pieces := c.sealedVersions(12, 14<<10)
			each(c.nodes[:2], func(s *server) { s.rotInLog(pieces[3]) })
			return c
		},
		"before a checkpoint": func(t *testing.T) *cluster {
			c := newCluster(t)
			c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 4<<20, 8<<20, 2<<10
			each(c.nodes, (*server).restart)
			c.RunFor(patience)
			pieces := c.commitSealed(12, 200<<10)
			each(c.nodes[:2], func(s *server) { s.rotInLog(pieces[11]) })
			return c
		},
		"in a table that is cached": func(t *testing.T) *cluster {
			c := newCluster(t)
			pieces := c.sealedVersions(12, 1500)
			c.awaitStrictStatus()
			each(c.nodes[:2], func(s *server) { s.rotUnderPebble("store/shard-1", pieces[3]) })
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := rot(t)
			// Two stores are replaced in turn. Each check adds tables, which nothing compacts here, so checks are few.
			for end := c.Now() + time.Minute; c.Now() < end && len(c.strictProblems()) > 0; {
				c.RunFor(patience / 2)
			}
			c.awaitStrictStatus()
			c.c.kill()
			c.RunFor(30 * time.Second)
			each(c.nodes[:2], (*server).restart)
			c.c.restore(c.empty())
			must.Equal(t, c.unreadable(12), 0)
		})
	}
}

// newSplitCluster commits twelve versions and some small ones, and splits their object off into shard 2. The parents have yet to drop its contents.
func newSplitCluster(t *testing.T, size, small int) (*cluster, [][]byte) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Settings.Replicas = 3 })
	pieces := c.sealedVersions(12, size)
	c.fill(13, 12+small)
	c.RunFor(time.Minute)
	c.beginSplit()
	must.Equal(t, c.eventually(func() bool { return c.change(nil).Shard(2).Settled() }), true)
	return c, pieces
}

// The child's copies of one version all rot after its scrub, which comes again only in an hour.
func TestAParentDropsNoContentsBeforeItsChildHasReadItsOwn(t *testing.T) {
	c, pieces := newSplitCluster(t, 14<<10, 0)
	c.holdUpkeepFor(time.Minute)
	each(c.nodes, func(s *server) { s.rotUnderPebble("store/"+s.storesNamed("shard-2"), pieces[3]) })
	c.RunFor(2 * time.Minute)
	each(c.nodes, (*server).restart) // Their caches may have hidden the damage.
	c.RunFor(time.Minute)
	must.Equal(t, c.unreadable(12), 0)
}

// The last copy of a version is in the parent's store on node c, which is damaged elsewhere. The child does not know that it lacks it.
func TestAParentsDamagedStoreStaysUntilItsChildHasReadItsOwn(t *testing.T) {
	c, pieces := newSplitCluster(t, 1500, 48) // The segments with the first versions are deleted.
	undropped := c.c.save()
	c.RunFor(time.Minute) // Every parent drops the child's contents.
	each(c.nodes, (*server).kill)
	c.c.data = undropped
	each(c.nodes, func(s *server) { s.rotUnderPebble("store/"+s.storesNamed("shard-2"), pieces[3]) })
	c.c.rotInStore(appliedRow)
	each(c.nodes, (*server).start)
	c.RunFor(3 * time.Minute)
	must.Equal(t, c.unreadable(12), 0)
	must.Equal(t, c.c.storesNamed("shard-1"), "shard-1")
}

func TestAParentsStoreThatHasMovedStaysUntilItsChildHasReadItsOwn(t *testing.T) {
	c, pieces := newSplitCluster(t, 14<<10, 0)
	each(c.nodes[:2], func(s *server) { s.rotInLog(pieces[3]) })
	each(c.nodes, func(s *server) { s.rotUnderPebble("store/"+s.storesNamed("shard-2"), pieces[3]) })
	c.moveFromCToD()
	c.RunFor(3 * time.Minute)
	must.Equal(t, c.c.storesNamed("shard-1."), "")
	must.Equal(t, slices.Contains(strings.Fields(c.c.storesNamed("shard-")), "shard-1"), false)
	each(c.nodes, (*server).restart) // Their caches may have hidden the damage.
	c.RunFor(time.Minute)
	must.Equal(t, c.unreadable(12), 0)
}

func TestAStoreThatWasMovedOutOfReachStaysUntilAnotherHasBeenReadAgain(t *testing.T) {
	c := newChangingCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	c.moveFromCToD()
	c.RunFor(time.Minute)
	d := c.nodes[3]
	each(c.nodes[:2], func(s *server) { s.rotInLog(pieces[3]) })
	d.rotUnderPebble("store/"+d.storesNamed("shard-1"), pieces[3])
	c.c.start()
	c.RunFor(3 * time.Minute)
	must.Equal(t, slices.Contains(strings.Fields(c.c.storesNamed("shard-")), "shard-1"), false)
	each(c.nodes, (*server).restart)
	c.RunFor(time.Minute)
	must.Equal(t, c.unreadable(12), 0)
}
