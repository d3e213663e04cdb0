package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestACombinedBackupHasTheContentsThatEitherHas(t *testing.T) {
	for name, pause := range map[string]time.Duration{"in its rows": 30 * time.Second, "in its entries": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<10, 1<<20, 2<<10
			each(c.nodes, func(s *server) { s.kill(); s.start() })
			c.awaitLeader(c.nodes...)
			pieces := c.commitSealed(12, 14<<10)
			c.RunFor(pause)
			monday, left, both := c.newDesk(), c.newDesk(), c.newDesk()
			each(c.servers(), (*server).kill)
			each(c.nodes, (*server).start)
			must.Equal(t, monday.census(monday.backUp(true)).LoggedCommits > 9, pause == 0)
			each(c.anchors, (*server).start)
			c.awaitLeader(c.nodes...)
			c.fill(13, 13)
			c.RunFor(30 * time.Second)
			each(c.servers(), (*server).kill)
			each(c.nodes, func(s *server) { s.rotInStore(pieces[3]); s.rotInStore(pieces[8]); s.start() })
			must.Equal(t, left.census(left.backUp(true)).Lost >= 2, true)

			both.Do(adminID, patience, func(p *machine.Process) {
				must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(left.disk)), backup.InDir(p.Dir(monday.disk))))
				census := must.Get(rescue.Verify(backup.InDir(p.Dir(both.disk)), must.Get(rescue.Load(backup.InDir(p.Dir(both.disk)))).Parts[0]))
				must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{13, 0})
			})
		})
	}
}

// The later salvage is of one shard, and its map still gives the child's range to the parent.
func TestACombinedBackupKeepsAChildThatTheMapCallsUnborn(t *testing.T) {
	for name, shard := range map[string]uint32{"the parent again": 1, "the child again": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, inUpperHalf, controlOnA)
			c.fill(1, 1)
			c.splitUnrecorded()
			must.Equal(t, c.ends(c.newClient().put("v2"), "v2").Receipt.Shard, 3)
			each(c.anchors, (*server).kill)
			each(c.nodes, (*server).restart)
			whole, later, both := c.newDesk(), c.newDesk(), c.newDesk()
			want := whole.backUp(true).Parts
			later.salvage(shard)

			both.Do(adminID, patience, func(p *machine.Process) {
				must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(later.disk)), backup.InDir(p.Dir(whole.disk))))
				parts := must.Get(rescue.Load(backup.InDir(p.Dir(both.disk)))).Parts
				must.Equal(t, len(parts), len(want))
				for i, part := range parts {
					must.Get(rescue.Verify(backup.InDir(p.Dir(both.disk)), part))
					must.Equal(t, part.Shard.Last, want[i].Shard.Last)
					must.Equal(t, part.LogOf().Id, want[i].Shard.Id)
					must.Equal(t, part.Log.LastIndex, want[i].Log.LastIndex)
				}
			})
		})
	}
}

func TestAHoleIsFilledFromTheEntriesWithWhichABackupEnds(t *testing.T) {
	c := newChronicle(t)
	monday, left, both := c.newDesk(), c.newDesk(), c.newDesk()
	c.RunFor(time.Minute)
	c.put(17, 1)
	each(c.servers(), (*server).kill)
	each(c.nodes, (*server).start)
	log, at := monday.backUp(true).Parts[0].Log, c.verdicts[17].Receipt.Index
	must.Equal(t, log.StoreIndex < at && at <= log.LastIndex, true)
	each(c.anchors, (*server).start)
	c.put(2, 3, 4, 5, 6)
	c.leaveOnlyA(c.verdicts[17])
	must.Equal(t, isAmong(left.census(left.backUp(true)).Missing, c.verdicts[17]), true)
	_, b := left.combined(monday)
	c.names(b.Parts[0], fmt.Sprintf("entries %d to %d", log.StoreIndex+1, log.LastIndex))

	both.Do(adminID, patience, func(p *machine.Process) {
		must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(left.disk)), backup.InDir(p.Dir(monday.disk)), c.a.roots...))
		b = must.Get(rescue.Load(backup.InDir(p.Dir(both.disk))))
	})
	missing := both.census(b).Missing
	must.Equal(t, isAmong(missing, c.verdicts[17]), false)
	c.switchTo(c.writeFolders(both, b))
	c.lacksExactly(missing)
}
