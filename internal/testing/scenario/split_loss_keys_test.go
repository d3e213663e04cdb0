package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// inherited counts the values that a file on the desk keeps for shard 3.
func (d *desk) inherited(name string) int {
	values := map[string][]byte{}
	d.Do(adminID, patience, func(p *machine.Process) {
		r, _, err := backup.OpenPart(backup.InDir(p.Dir(d.disk)), name)
		must.Do(err)
		defer r.Close()
		for frame := new(pb.Transfer); !frame.End; {
			frame.Reset()
			must.Do(r.Read(frame))
			for _, row := range frame.Rows {
				store.NoteValue(values, row)
			}
		}
	})
	b := new(pb.Bequest)
	must.Do(b.UnmarshalVT(values["heir/3"]))
	must.Equal(d.cluster.t, b.First != 0, true)
	return len(b.Values)
}

// The control group stops as soon as the split has begun, so the parent's store keeps the child's first state.
func TestANewEpochTakesNoKeysOfASplitThatHadNotEnded(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	c.fill(1, 1)
	c.beginSplit()
	c.RunUntil(patience, func() bool { return c.b.storesNamed("shard-3") != "" })
	c.a.kill()
	c.RunFor(time.Minute)
	d := c.newDesk()
	b := d.salvage(1)
	must.Equal(t, d.inherited(backup.PartName(1)), 1)
	for shard, want := range map[uint32]int{1: 1, 4: 0} { // The shard itself may still need them.
		d.Do(adminID, patience, func(p *machine.Process) {
			must.Do(rescue.Seed(backup.InDir(p.Dir(d.disk)), b.Parts[0], backup.InDir(p.Dir(d.disk)), shard))
		})
		must.Equal(t, d.inherited(backup.SeedName(shard)), want)
	}

	each([]*server{c.b, c.c}, (*server).kill)
	c.a.start()
	c.RunFor(patience)
	must.Do(d.acceptLossOf(1))
	c.holds(1)
	d = c.newDesk()
	d.salvage(4)
	must.Equal(t, d.inherited(backup.PartName(4)), 0)
}

// The salvage has node a's store, which is from before the split, and the others' logs. So the new shard makes the row itself.
// At level 2 it also drops that row again.
func TestNoCopyOfANewEpochHasTheKeysOfASplitInItsLog(t *testing.T) {
	t.Run("level 1", func(t *testing.T) { copiesNoKeysOfALoggedSplit(t, beingUpgraded) })
	t.Run("level 2", func(t *testing.T) { copiesNoKeysOfALoggedSplit(t) })
}

func copiesNoKeysOfALoggedSplit(t *testing.T, changes ...func(*pb.ClusterMap)) {
	c := newRoomyCluster(t, append(changes, inUpperHalf, controlOnA)...) // Its logs keep every entry.
	c.fill(1, 1)
	c.splitUnrecorded()
	each(c.anchors, (*server).kill)
	each(c.nodes[1:], func(s *server) {
		s.kill()
		s.move("store/shard-1", "gone")
	})
	each(c.nodes, (*server).start)
	d := c.newDesk()
	b := d.salvage(1)
	must.Equal(t, d.census(b).Values["heir/3"] == nil, true)

	each(c.nodes[1:], (*server).kill)
	each(c.anchors, (*server).start)
	c.RunFor(patience)
	must.Do(d.acceptLossOf(1))
	c.holds(1)
	c.RunFor(30 * time.Second)
	d = c.newDesk()
	d.salvage(4)
	must.Equal(t, d.inherited(backup.PartName(4)), 0)
}
