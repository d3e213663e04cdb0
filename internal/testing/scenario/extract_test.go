package scenario

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// extract returns the contents of a version in the desk's backup, or else why it lacks them.
func (d *desk) extract(object string, version ledgerlock.Version) (contents string, err error) {
	d.Do(adminID, patience, func(p *machine.Process) {
		var found rescue.Extracted
		found, err = rescue.Extract(context.Background(), rescue.BackupIn(backup.InDir(p.Dir(d.disk))), object, version, seal.RootKeys{{1}}, func() {})
		contents = string(found.Contents)
	})
	return contents, err
}

// The log has a commit that was closed, for the same version as one that committed.
func TestExtractTakesOnlyWhatHasCommittedFromAStoreOrItsLog(t *testing.T) {
	c := newSites(t)
	c.fill(1, 2)
	c.rotate(false)
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).stopCheckpoints)
	k := c.newClient()
	fenced := k.open()
	c.newClient().open()
	c.ends(k.commit(fenced, "never committed"), "closed fenced")
	c.rotate(false)
	fenced = k.open()
	c.fill(3, 4)
	c.ends(k.commit(fenced, "never committed"), "closed fenced")
	c.recordCommits()
	each(c.servers(), (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	must.Equal(t, d.census(d.backUp(true)).LoggedCommits >= 2, true)
	for version := range ledgerlock.Version(4) {
		must.Equal(t, must.Get(d.extract(object, version+1)), fmt.Sprint("v", version+1))
	}
	must.Equal(t, must.Get(d.extract(object, 0)), "v4")
	for object, version := range map[string]ledgerlock.Version{object: 5, "absent": 0} {
		_, err := d.extract(object, version)
		must.Equal(t, errors.Is(err, rescue.ErrNotInBackup), true)
	}
}

func TestExtractTakesAHeadWhoseReceiptIsMissing(t *testing.T) {
	c := newChronicle(t)
	c.leaveOnlyA(c.all[17])
	d := c.newDesk()
	must.Equal(t, isAmong(d.census(d.backUp(true)).Missing, c.all[17]), true)
	must.Equal(t, must.Get(d.extract(site(17), 0)), site(17))
}

// Node a has damage in the contents of site 3's second version, and a retention has dropped its first. Only node b's old disk has that.
func TestAnObjectWithADamagedHeadIsReportedAndComesBackFromAnOlderDisk(t *testing.T) {
	c := newSites(t)
	older := c.b.save()
	c.putAll()
	read := readRequest()
	read.Object, read.GetRead().From, read.GetRead().Limit, read.GetRead().Contents = site(3), 2, 1, true
	piece := c.send(applianceID, c.a, read).wait().Contents[0].Transaction.Ciphertext
	c.retainContents(time.Minute)
	c.RunFor(10 * time.Minute)
	c.stopWithShortLogs()
	c.b.restore(older)
	early := c.newDesk()
	early.backUp(true)
	c.a.rotInStore(piece)
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	_, err := d.extract(site(3), 0)
	must.Equal(t, errors.Is(err, rescue.ErrNotInBackup) && d.census(b).Lost > 0, true)

	c.switchTo(c.writeFolders(d, b))
	k := c.newClient()
	_, err = begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, site(3)) }).wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrDamaged), true)
	must.Equal(t, must.Get(early.extract(site(3), 1)), site(3))
	c.ends(c.beginPut(k, 3), "v3")
}
