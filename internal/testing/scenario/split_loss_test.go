package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// splitUnrecorded stops the control group as soon as the split has begun. Shard 3 then serves, though the map calls it unborn.
func (c *cluster) splitUnrecorded() {
	c.beginSplit()
	c.RunUntil(patience, func() bool { return c.b.storesNamed("shard-3") != "" })
	c.a.kill()
	c.RunFor(time.Minute)
}

// loseUnbornChild has shard 3 commit a version, and lose it. The control group then returns.
func (c *cluster) loseUnbornChild(version int) {
	restore := saveAll([]*server{c.b, c.c})
	c.fill(version, version)
	restore()
	c.a.start()
	c.RunFor(time.Minute)
	must.Equal(c.t, c.b.hasJoined(1) && !c.b.hasJoined(3), true)
}

func (d *desk) mustRefuseLossOf(shard uint32, reason string) {
	d.cluster.t.Helper()
	if err := d.acceptLossOf(shard); err == nil || !strings.Contains(err.Error(), reason) {
		d.cluster.t.Fatalf("got %v, want a refusal with %q", err, reason)
	}
}

func TestTheLossOfAChildThatTheMapCallsUnbornCanBeAccepted(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	c.splitUnrecorded()
	c.loseUnbornChild(2)
	must.Do(d.acceptLossOf(3))
	c.holds(1)
	c.fill(2, 2)
	must.Equal(t, len(c.newDesk().backUp(false).Parts), 3)
}

// Nothing is left of the child, so only the parent has version 2. Its retention would drop that after the split.
func TestTheLossOfAnUnbornChildGivesUpNothingThatItsParentHas(t *testing.T) {
	for _, salvaged := range []uint32{3, 1} {
		c := newCluster(t, inUpperHalf, controlOnA, retaining)
		c.fill(1, 1)
		d := c.newDesk()
		d.backUp(false)
		c.fill(2, 2)
		c.splitUnrecorded()
		c.fill(3, 3)
		each(c.nodes[1:], func(s *server) {
			s.kill()
			s.move("store/"+s.storesNamed("shard-3"), "gone")
		})
		each(c.nodes, (*server).start)
		c.RunFor(time.Minute)
		must.Equal(t, c.b.hasJoined(1) && !c.b.hasJoined(3), true)
		d.mustRefuseLossOf(3, "that the backup lacks")
		c.RunFor(4 * keepHistory)

		d = c.newDesk()
		d.salvage(salvaged)
		must.Do(d.acceptLossOf(3))
		c.RunFor(4 * keepHistory)
		k := c.newClient()
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, 2) })
		must.Equal(t, string(value.Contents), "v2")
	}
}

// The child has taken a placeholder for a version, which one of its parent's stores can read later.
func TestTheLossOfAnUnbornChildGivesUpNoContentsThatItsParentHas(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	c.splitUnrecorded()
	c.loseUnbornChild(13)
	d := c.newDesk()
	must.Equal(t, d.census(d.salvage(3)).Lost, 1)
	c.c.undoRot(pieces[3])
	d.mustRefuseLossOf(3, "that the backup lacks")

	d = c.newDesk()
	must.Equal(t, d.census(d.salvage(3)).Lost, 0)
	must.Do(d.acceptLossOf(3))
	must.Equal(t, c.unreadable(12), 0)
}

// The split waits for node c, and the parent keeps the range meanwhile.
func TestAChildThatHasNotBeenGivenItsRangeIsNotLost(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	c.c.kill()
	c.beginSplit()
	d.mustRefuseLossOf(3, "has given the range up")
	c.RunFor(time.Minute)
	must.Equal(t, c.ends(c.newClient().put("v2"), "v2").Receipt.Shard, 3)
}

// The archive has followed the child, though the map never heard of its start.
func TestAParentAndItsUnbornChildBothGoOnFromAnArchive(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	c.fill(1, 1)
	v := c.newVault()
	archiver := v.follow(keepAll)
	c.RunFor(shortLag)
	c.splitUnrecorded()
	must.Equal(t, c.ends(c.newClient().put("v2"), "v2").Receipt.Shard, 3)
	c.RunFor(time.Minute)
	archiver.Kill()
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.a.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.currentMap().Shard(3).Unborn, true)
	for _, shard := range []uint32{1, 3} {
		must.Do(v.acceptLossOf(shard, v.read().Name))
	}
	c.holds(2)
}
