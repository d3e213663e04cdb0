package scenario

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// loseMap takes every map from a stopped node, those of its stores too.
func (s *server) loseMap() {
	s.loseSavedMap()
	for _, name := range slices.Sorted(slices.Values(must.Get(s.store.List("store")))) {
		if _, err := s.store.Stat("store/" + name + "/MAP"); err == nil {
			s.move("store/"+name+"/MAP", "gone-map")
		}
	}
}

// loseSavedMap deletes both copies of the map that are beside a stopped node's log.
func (s *server) loseSavedMap() {
	s.disk.Delete("0-map")
	s.disk.Delete("0-map-spare")
}

// afterAcceptedLoss returns a stopped cluster, in which shard 2 has replaced shard 1 and has the third version. The data is c's from before that.
func afterAcceptedLoss(t *testing.T) (*cluster, data) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 1)
	monday := c.newDesk()
	monday.backUp(false)
	c.ends(c.newClient().put("given up"), "v2")
	old := c.c.save()
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.RunFor(patience)
	must.Do(monday.acceptLossOf(1))
	c.fill(2, 3)
	c.holds(3)
	c.recordCommits()
	each(c.servers(), (*server).kill)
	return c, old
}

func (c *cluster) salvagesNewEpoch() {
	c.t.Helper()
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(c.t, b.Parts[0].Shard.Id, 2)
	census := d.census(b)
	must.Equal(c.t, census.Receipts+census.LoggedCommits, 3)
}

// Node c has heard from a, which has as old a map, so it is in no hurry to ask b. And b can't pass its map on.
func TestASalvageGoesByTheNewestMapOfAnyNode(t *testing.T) {
	c, old := afterAcceptedLoss(t)
	c.a.restore(c.empty())
	c.c.restore(old)
	c.RunFor(patience)
	c.BlockDials(c.b.Machine, c.a.Machine)
	c.BlockDials(c.b.Machine, c.c.Machine)
	c.keepMapsFrom(c.b)
	c.b.start()
	c.salvagesNewEpoch()
}

func TestADiskWithoutTheControlGroupIsSalvagedDespiteADamagedMap(t *testing.T) {
	c, _ := afterAcceptedLoss(t)
	c.b.disk.Damage("0-map", func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
	c.b.start()
	c.salvagesNewEpoch()
}

func TestASalvageNamesAShardThatNoMapIsLeftOf(t *testing.T) {
	c, old := afterAcceptedLoss(t)
	c.b.loseMap()
	c.b.start()
	c.c.restore(old)
	c.names(c.newDesk().backUp(true).Parts[0], "shard 2 on b, which no map")
}

func TestASalvageTakesASuccessorThatNoMapIsLeftOf(t *testing.T) {
	c, old := afterAcceptedLoss(t)
	c.b.loseSavedMap()
	c.b.start()
	c.c.restore(old)
	c.salvagesNewEpoch()
	must.Equal(t, control.ReleaseOf(c.newDesk().backUp(true).Map, 2) != nil, true)
}

// Only a has heard of the new epoch, and it has no replica of the old shard.
func TestASalvageNamesWhatMayKnowOfALaterEpoch(t *testing.T) {
	c, old := afterAcceptedLoss(t)
	c.b.restore(c.empty())
	c.c.restore(old)
	c.names(c.newDesk().backUp(true).Parts[0], "a, which does not answer, and may have a newer map")

	each(c.anchors, (*server).start)
	c.a.restore(c.empty())
	c.RunFor(patience)
	b := c.newDesk().backUp(true)
	must.Equal(t, b.Parts[0].Shard.Id, 1)
	c.names(b.Parts[0], "version ")
}

func TestALossIsAcceptedThoughTheMapHasChangedSinceThePlan(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 3)
	d := c.newDesk()
	d.backUp(false)
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.RunFor(patience)
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		plan := must.Get(admin.Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk)))))
		other := link.New(p, p, []string{"a"}, proof.NewVerifier(c.issuer.CA))
		defer other.Close()
		must.Get(manage.ChangeMap(ctx, other, &pb.MapChange{Values: []*pb.Value{{Name: "greeting", Data: []byte("hello")}}}))
		_, err := admin.Accept(ctx, plan)
		return err
	}))
	c.holds(3)
}

func TestAMapThatDidNotFitIsSavedOnceThereIsRoom(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
	})
	idle := c.nodes[3] // It has no replica, so it has nothing else to write.
	c.leave(0, idle)
	c.change(&pb.MapChange{Values: []*pb.Value{{Name: "greeting", Data: []byte("hello")}}})
	c.RunFor(patience)
	must.Equal(t, slices.Contains(idle.disk.Names(), "0-map"), false)
	c.leave(diskSize, idle)
	c.RunFor(patience)
	must.Equal(t, slices.Contains(idle.disk.Names(), "0-map"), true)
}

// Node a had the control group, and is gone. The others have only the map of their folders.
func TestASalvageFollowsASplitThatNoMapIsLeftOf(t *testing.T) {
	for name, stored := range map[string]bool{"in the parent's log": false, "in its store": true} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t, controlOnA)
			c.beginSplit()
			must.Equal(t, c.eventually(func() bool { return !c.currentMap().Shard(2).Unborn }), true)
			c.RunFor(2 * time.Second)
			if c.put(1, 2, 3, 4, 5, 6, 7, 8); stored {
				c.RunFor(time.Minute)
			}
			each(c.servers(), (*server).kill)
			each([]*server{c.b, c.c}, func(s *server) { s.loseMap(); s.start() })
			d, parent := c.newDesk(), c.newDesk()
			b := d.backUp(true)
			must.Equal(t, len(b.Parts), 2)
			if !stored { // Release 0.4 made such a part for a whole salvage too.
				alone := parent.salvage(1)
				must.Fail(t, rescue.CheckRanges(alone, []rescue.Census{parent.census(alone)}), "part of its range")
			}
			c.switchTo(c.writeFolders(d, b))
			c.lacksExactly(nil)
		})
	}
}

// The backup's map has the higher version, though only the salvage knows of the split.
func TestACombinedBackupKeepsASplitThatOnlyItsSalvageHasLearnedOf(t *testing.T) {
	for _, childIsLeft := range []bool{true, false} {
		c := newChronicle(t, controlOnA)
		c.change(&pb.MapChange{Values: []*pb.Value{{Name: "greeting", Data: []byte("hello")}}})
		monday, left := c.newDesk(), c.newDesk()
		monday.backUp(false)
		c.beginSplit()
		c.RunFor(time.Minute)
		for i := range 12 {
			if childIsLeft || proof.Locate(site(i)) < c.currentMap().Shard(2).First {
				c.put(i)
			}
		}
		c.RunFor(time.Minute)
		each(c.servers(), (*server).kill)
		for _, s := range []*server{c.b, c.c} {
			if s.loseMap(); !childIsLeft {
				must.Do(s.store.RemoveAll("store/" + s.storesNamed("shard-2")))
			}
			s.start()
		}
		left.backUp(true)
		c.switchTo(c.writeFolders(left.combined(monday)))
		c.lacksExactly(nil)
	}
}
