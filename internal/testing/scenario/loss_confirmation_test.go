package scenario

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// combined returns a desk with the combination of two others' backups.
func (d *desk) combined(other *desk) (both *desk, b *pb.Backup) {
	both = d.cluster.newDesk()
	both.Do(adminID, patience, func(p *machine.Process) {
		must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(d.disk)), backup.InDir(p.Dir(other.disk))))
		b = must.Get(rescue.Load(backup.InDir(p.Dir(both.disk))))
	})
	return both, b
}

func (d *desk) planLossOf(shard uint32) (plan *rescue.Plan) {
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) (err error) {
		plan, err = admin.Assess(ctx, shard, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))
		return err
	}))
	return plan
}

// beginLossOf has the map replace a shard, and stops before the upload.
func (d *desk) beginLossOf(shard uint32) {
	d.cluster.t.Helper()
	must.Fail(d.cluster.t, d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		plan := must.Get(admin.Assess(ctx, shard, rescue.BackupIn(backup.InDir(p.Dir(d.disk)))))
		brief, cancel := p.WithTimeout(moment)
		defer cancel()
		_, err := admin.Accept(brief, plan)
		return err
	}), "")
	d.cluster.RunFor(patience)
	must.Equal(d.cluster.t, d.cluster.change(nil).Shard(shard), nil)
}

// withAHole loses shard 1 but for node a's store, which has a hole. It returns a salvage, and its combination with a backup.
func withAHole(t *testing.T) (c *chronicle, left, best *desk) {
	c = newChronicle(t, controlOnA)
	monday, left := c.newDesk(), c.newDesk()
	monday.backUp(false)
	c.stopWithShortLogs()
	c.a.rotInStore(inRecord(c.verdicts[17].Receipt))
	c.b.data, c.c.data = c.empty(), c.empty()
	each(c.servers(), (*server).start)
	c.RunFor(time.Minute)
	holed := left.salvage(1).Parts[0]
	best, b := left.combined(monday)
	must.Equal(t, len(holed.Holes) == 1 && len(b.Parts[0].Holes) == 0 && b.Parts[0].Log.LastIndex == holed.Log.LastIndex, true)
	return c, left, best
}

func TestAnInterruptedLossGoesOnOnlyFromItsOwnSource(t *testing.T) {
	c, left, best := withAHole(t)
	token := left.planLossOf(1).Token()
	must.Equal(t, best.planLossOf(1).ConfirmedBy(token), false)
	left.beginLossOf(1)
	must.Fail(t, best.acceptLossOf(1), "from another backup")
	must.Equal(t, left.planLossOf(1).ConfirmedBy(token), true)
	must.Do(best.acceptLossOf(2)) // This is what the refusal advises.
	c.lacksExactly(nil)
}

func TestAReplicaStartsANewEpochOnlyFromTheSeedThatTheMapNames(t *testing.T) {
	c, left, best := withAHole(t)
	left.beginLossOf(1)
	c.b.restore(best.seeded(1, 2))
	c.RunFor(patience)
	must.Equal(t, slices.ContainsFunc(c.nodes, func(s *server) bool { return s.replica().GetJoined() }), false)
	must.Do(left.acceptLossOf(1))
	missing := left.planLossOf(1).Census.Missing
	c.c.kill()
	c.a.restart()
	c.RunFor(patience)
	must.Equal(t, c.lacksExactly(missing) > 0, true)
}

func TestATokenDoesNotGiveUpADiskThatHasReturnedSinceItsPlan(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	c.fill(2, 3)
	each([]*server{c.b, c.c}, (*server).kill)
	token := d.planLossOf(1).Token()
	c.RunFor(time.Minute)
	must.Equal(t, d.planLossOf(1).ConfirmedBy(token), true)
	c.b.start()
	c.RunFor(patience)
	must.Equal(t, d.planLossOf(1).ConfirmedBy(token), false)
}

func TestTheTokenOfAHaltedShardStaysGoodWhileItsLogGrows(t *testing.T) {
	for _, sourceAhead := range []bool{false, true} {
		c := newCluster(t, controlOnA)
		k, d := c.connected(), c.newDesk()
		d.backUp(false)
		restoreAll := c.saveForFalseWord()
		if c.ends(k.put("lost"), "v2"); sourceAhead {
			c.fill(3, 60)
			d = c.newDesk()
			d.backUp(false)
		}
		restoreAll()
		c.c.kill() // The others have all that it has, so its return changes nothing.
		_, err := k.head()
		must.Fail(t, err, "rolled back")
		shown := d.planLossOf(1)
		c.c.start()
		c.RunFor(time.Minute)
		again := d.planLossOf(1)
		must.Equal(t, again.Promised > shown.Promised && again.ConfirmedBy(shown.Token()), true)
	}
}

func TestAnAdminIsSparedOnlyTheLossesThatItsOwnPlansHaveShown(t *testing.T) {
	alice, bob := pki.Identity{Role: pki.Admin, Name: "alice"}, pki.Identity{Role: pki.Admin, Name: "bob"}
	for _, second := range []pki.Identity{alice, bob} {
		c := newCluster(t, inUpperHalf, controlOnA, tellingNames)
		c.fill(1, 1)
		d := c.newDesk()
		d.backUp(false)
		c.fill(2, 2)
		each([]*server{c.b, c.c}, (*server).kill)
		d.admin = alice
		must.Do(d.acceptLossOf(1))
		c.isServed(alice)
		d.admin = second
		must.Do(d.acceptLossOf(2))
		c.isTold(bob)
		told := c.send(second, c.a, &pb.Request{Call: &pb.Request_Acknowledge{Acknowledge: new(pb.Acknowledge)}}).wait().Acknowledged
		must.Equal(t, told.Own == told.Latest, second.Name == alice.Name)
	}
}

// Their anchors have told the plan all that they tell once they run.
func TestATokenStaysGoodWhileWipedNodesStart(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	c.fill(2, 3)
	each([]*server{c.b, c.c}, (*server).kill)
	shown := d.planLossOf(1)
	must.Equal(t, shown.Promised > shown.Part.Log.LastIndex, true)
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.RunFor(patience)
	must.Equal(t, d.planLossOf(1).ConfirmedBy(shown.Token()), true)
}

func TestATokenDoesNotGiveUpWhatWasCommittedSinceItsPlan(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	token := d.planLossOf(1).Token()
	each([]*server{c.b, c.c}, (*server).start)
	c.fill(2, 2)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Equal(t, d.planLossOf(1).ConfirmedBy(token), false)
}
