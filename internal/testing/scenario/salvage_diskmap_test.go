package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Node b has opened what its old map names by the time that it hears of the new shard.
func TestANodeOffersTheShardsOfAMapThatItLearnsLater(t *testing.T) {
	c, old := afterAcceptedLoss(t)
	c.b.loseMap()
	c.b.start()
	c.c.restore(old)
	c.newDesk().backUp(true)
	c.a.start()
	c.RunFor(patience)
	c.a.kill()
	c.salvagesNewEpoch()
}

func TestASalvageTakesTheMapFromTheControlGroupsReplica(t *testing.T) {
	for _, inStore := range []bool{false, true} {
		c := newCluster(t, inUpperHalf)
		if !inStore {
			c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 4<<20, 4<<20, 2<<20
			each(c.nodes, (*server).restart)
		}
		c.fill(1, 1)
		c.beginSplit()
		must.Equal(t, c.eventually(func() bool { return !c.change(new(pb.MapChange)).Shard(3).Unborn }), true)
		if inStore {
			c.RunFor(4 * patience)
		}
		c.fill(2, 3)
		c.holds(3)
		must.Equal(t, c.eventually(func() bool { return control.Balanced(c.change(new(pb.MapChange))) }), true)
		version := c.change(new(pb.MapChange)).Version
		c.send(adminID, c.a, statusRequest()).wait() // A disk calls an entry committed only once it has written another.
		c.RunFor(moment)
		each(c.servers(), (*server).kill)
		c.a.loseMap()
		c.a.start()
		d := c.newDesk()
		b := d.backUp(true)
		must.Equal(t, b.Map.Version, version)
		must.Do(rescue.CheckWhole(b))
		census := d.census(&pb.Backup{Parts: b.Parts[1:]})
		must.Equal(t, b.Parts[1].Shard.Id == 3 && census.Receipts+census.LoggedCommits >= 2, true)
	}
}
