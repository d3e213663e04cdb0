package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestAFastClockAtOneRestoreGivesNoSecondVerdictAtTheNext(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	d := c.newDesk()
	b := d.backUp(false)
	first := c.writeFolders(d, b)
	ahead := must.Get(rescue.Restored(b, first.layout, machine.Epoch.Add(c.Now()+time.Hour)))
	first.layout.Settings, first.layout.Shards, first.layout.Values = ahead.Settings, ahead.Shards, ahead.Values
	c.switchTo(first)
	committed, _ := c.decide()
	second := c.writeFolders(d, b)
	c.switchTo(second)
	c.fill(2, 2)
	each(second.nodes, func(s *server) { s.Skew = 65 * time.Minute })
	c.RunFor(patience)
	for _, id := range committed {
		must.Equal(t, c.send(applianceID, c.a, resolveRequest(id)).wait().GetStatus(), pb.Reply_TOO_OLD)
	}
}

// Earlier releases dated a backup by the admin's clock.
func TestABackupThatIsDatedAheadIsRestored(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	d := c.newDesk()
	b := d.backUp(false)
	b.TakenMs += (24 * time.Hour).Milliseconds()
	c.switchTo(c.writeFolders(d, b))
	committed, k := c.decide()
	c.switchTo(c.writeFolders(d, b))
	c.hasLost(committed, k)
}

// Such a cluster could not put its floor past what the old one, or another restore, has decided.
func TestARestoredClusterWaitsWhileItsTimeIsBehindItsBackup(t *testing.T) {
	c, restore := backedUp(t)
	f := restore()
	each(f.nodes, func(s *server) { s.Skew = -time.Hour })
	c.switchTo(f)
	c.ends(c.newClient().put("v2"), "unknown")
	each(f.nodes, func(s *server) { s.Skew = 0 })
	c.RunFor(patience)
	c.fill(2, 2)
}

// The clock is too near the others to be outvoted. A date from it would lie before that of the restore which has just served.
func TestOneSlightlySlowClockGivesNoOldDate(t *testing.T) {
	for slow := range 3 {
		c, restore := backedUp(t)
		c.RunFor(time.Minute)
		earlier := restore()
		c.switchTo(restore())
		first := c.ends(c.newClient().put("v2"), "v2").Receipt
		earlier.nodes[slow].Skew = -25 * time.Second
		c.switchTo(earlier)
		must.Equal(t, c.ends(c.newClient().put("v2"), "v2").Receipt.Epoch > first.Epoch, true)
	}
}

// Every clock is a day ahead while the ID commits, and right again when the loss is accepted. A day later they would admit the ID once more.
func TestALossGivesNoSecondVerdictThoughTheClocksHaveGoneBack(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	setClocks := func(skew time.Duration) {
		each(c.servers(), func(s *server) { s.Skew = skew })
		c.RunFor(patience)
	}
	setClocks(24 * time.Hour)
	id := proof.NewID(machine.Epoch.Add(c.Now() + 24*time.Hour))
	c.ends(c.newClient().put("v2", ledgerlock.WithID(id)), "v2")
	setClocks(0)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	each([]*server{c.b, c.c}, (*server).start)
	setClocks(24 * time.Hour)
	must.Equal(t, c.send(adminID, c.a, resolveRequest(id)).wait().GetStatus(), pb.Reply_TOO_OLD)
}
