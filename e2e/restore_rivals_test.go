package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// copyAfterKilledRestore copies the admin's directory as a restore leaves it that is killed once it has retired the anchors.
func (c cluster) copyAfterKilledRestore() string {
	admin := c.AdminProfile()
	must(lineage.File{Dir: filepath.Dir(admin.Path), CA: admin.Credentials.CA}.Change(patient(c.t), func(l *lineage.Lineage) error {
		l.Begun = append(l.Begun, "killed")
		return nil
	}))
	rescuer := must(deploy.Rescuer(admin, func(string) {}))
	defer rescuer.Close()
	check(c.t, rescuer.Retire(patient(c.t), rescuer.FindOld(patient(c.t), must(folder.Read(c.Path("node-1"))).Map), "it was replaced by the restore killed"))
	return c.safeCopy()
}

func TestOfTwoRestoresThatOverlapOneFails(t *testing.T) {
	t.Parallel()
	for _, scene := range []string{"one directory", "no anchors", "two directories"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{})
			restore, rival, dir := c.restoreArgs(), c.admin(), t.TempDir()
			c.each(c.Nodes(), c.Kill)
			confirmed := append(restore, "--confirm", rival.token(restore...))
			slower := c.AdminProfile()
			switch scene {
			case "no anchors":
				c.each(c.Anchors(), c.PowerOff)
				confirmed = append(confirmed, oldClusterIsOff)
			case "two directories":
				slower = must(profile.Load(c.safeCopy()))
			}
			rescuer, ports := must(deploy.Rescuer(slower, func(string) {})), must(topology.ReservePorts(6))
			defer rescuer.Close()
			defer ports.Release()
			source := rescue.BackupIn(backup.InDir(folder.ReadOnly(restore[2])))
			r := must(deploy.PrepareRestore(patient(t), slower, source, deploy.RestoreOptions{Dir: dir, RootKeysPath: c.Path("node-1/root-keys")}))
			defer r.Close()
			r.OldClusterIsOff = true // The word covers no cluster that is made after it.
			check(t, r.FindOld(patient(t), rescuer, nil))

			rival.run(ok, confirmed...)
			if err := r.Write(patient(t), topology.Loopback(ports.Addresses, 3)); err == nil || !strings.Contains(err.Error(), "has made another cluster meanwhile") {
				t.Fatalf("the slower restore gives %v", err)
			}
			if _, err := os.Stat(filepath.Join(dir, profile.AdminFile)); err == nil {
				t.Error("it has left a cluster")
			}
		})
	}
}

func TestARestoreNoticesAnotherFromACopyThatKnowsTheSameKilledOne(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	safe, confirmed := newShell(t, c.copyAfterKilledRestore()), append(restore, "--confirm", c.admin().token(restore...))
	c.admin().run(ok, confirmed...)
	c.each(c.Anchors(), c.Kill)
	c.each(c.Anchors(), c.restart)
	confirmed = append(confirmed, "--dir", t.TempDir())
	eventually(t, "the anchors answer", func() bool { return safe.run(failed, confirmed...).said("the cluster that the restore") })
}

func TestAnchorsThatWerePutBackDoNotProveThatThereIsNoOtherSet(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	restore := c.restoreArgs()
	swap := c.snapshot(c.Anchors()...)
	c.each(c.Machines(), c.PowerOff)
	swap()
	c.each(c.Anchors(), c.restart)
	confirmed := append(restore, "--confirm", c.admin().token(restore...))
	eventually(t, "the anchors answer", func() bool { return c.admin().run(failed, confirmed...).said("may have forgotten") })
	c.admin().run(ok, append(confirmed, oldClusterIsOff)...)
}

func TestARestoreNoticesAnotherThoughTheOldAnchorsAreGone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := c.restoreArgs(), newShell(t, c.safeCopy())
	c.each(c.Machines(), c.PowerOff)
	confirmed := append(restore, "--confirm", c.admin().token(restore...), oldClusterIsOff)
	c.admin().run(ok, confirmed...)
	second := t.TempDir()
	safe.run(ok, append(confirmed, "--dir", second)...)
	one, other := launch(t, restore[len(restore)-1]).admin().put("new", "one"), launch(t, second).admin().put("new", "other")
	known.Issue(t, "restore-overlooks-another", fmt.Errorf("both %s and %s have committed version 1", one.ID, other.ID))
}

// failAtLastStep has a restore wait for the register's lock, and puts a directory where its last rename will go.
func (c cluster) failAtLastStep(dir string, confirmed []string) {
	lock := must(host.DirAt(c.Path(profile.RegisterDir)).Lock())
	first := c.admin().spawn(confirmed...)
	eventually(c.t, "it has begun to write", func() bool { return must(filepath.Glob(filepath.Join(dir, ".*", "node-*"))) != nil })
	check(c.t, os.Mkdir(filepath.Join(dir, profile.AdminFile), 0o700))
	check(c.t, lock.Close())
	first.exits(failed).says("rename")
	check(c.t, os.Remove(filepath.Join(dir, profile.AdminFile)))
}

func TestARestoreThatFailsAtItsLastStepCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	dir, confirmed := restore[len(restore)-1], append(restore, "--confirm", c.admin().token(restore...))
	c.failAtLastStep(dir, confirmed)
	c.admin().run(failed, append(confirmed, "--history-retention", "0")...).says("was interrupted", "--confirm=")
	c.admin().run(ok, confirmed...)
	must(os.Stat(filepath.Join(dir, profile.AdminFile+".root-key")))
	launch(t, dir).admin().put("new", "one")
}

// The restore is killed while it waits to write the lineage, when the old anchors name it already.
func TestARestoreThatIsKilledBeforeItsRecordCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	dir, confirmed := restore[len(restore)-1], append(restore, "--confirm", c.admin().token(restore...))
	newRegister := must(must(host.OpenDir(filepath.Join(dir, profile.RegisterDir))).Lock())
	first, rescuer := c.admin().spawn(confirmed...), must(deploy.Rescuer(c.AdminProfile(), func(string) {}))
	defer rescuer.Close()
	retirement := func() *pb.Retirement {
		return rescuer.FindOld(patient(t), must(folder.Read(c.Path("node-1"))).Map).Anchors[0].Report.Retirement
	}
	eventually(t, "it has retired an anchor", func() bool { return retirement() != nil })
	oldRegister := must(host.DirAt(c.Path(profile.RegisterDir)).Lock())
	check(t, newRegister.Close())
	eventually(t, "that anchor names it", func() bool { return len(retirement().GetSuccessors()) > 0 })
	check(t, first.Kill())
	first.code()
	check(t, oldRegister.Close())
	c.admin().run(ok, confirmed...)
	launch(t, dir).admin().put("new", "one")
}

func TestTheWordThatTheOldClusterIsOffCoversNoRestoreThatThePlanDidNotShow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := append(c.restoreArgs(), oldClusterIsOff), newShell(t, c.safeCopy())
	c.each(c.Nodes(), c.Kill)
	token := safe.token(restore...)
	c.admin().run(ok, append(restore, "--confirm", token)...)
	restore = append(restore, "--dir", t.TempDir())
	c.admin().run(failed, append(restore, "--confirm", token)...).says("does not confirm", "ANY EARLIER RESTORE")
	safe.run(failed, append(restore, "--confirm", token)...).says("does not confirm", "ANY EARLIER RESTORE")
	safe.run(ok, append(restore, "--confirm", safe.token(restore...))...)
}

// The restore is killed while it waits to write the new register, when it has yet to write its machines' folders.
func TestARestoreThatIsKilledBeforeItsFoldersCanBeRepeated(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	dir, confirmed := restore[len(restore)-1], append(restore, "--confirm", c.admin().token(restore...))
	newRegister := must(must(host.OpenDir(filepath.Join(dir, profile.RegisterDir))).Lock())
	first := c.admin().spawn(confirmed...)
	eventually(t, "it has ended the old cluster", func() bool {
		return must(filepath.Glob(filepath.Join(dir, ".*", "node-*", "data", "log", "*access*"))) != nil
	})
	check(t, first.Kill())
	first.code()
	check(t, newRegister.Close())
	c.admin().run(ok, confirmed...)
}

func TestTheRepeatOfARestoreNoticesOneThatHasReplacedIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := c.restoreArgs(), newShell(t, c.safeCopy())
	c.each(c.Nodes(), c.Kill)
	confirmed := slices.Concat(restore, []string{"--confirm", c.admin().token(restore...)})
	c.failAtLastStep(restore[len(restore)-1], confirmed)
	rival := slices.Concat(restore, []string{"--dir", t.TempDir(), oldClusterIsOff})
	check(t, os.RemoveAll(filepath.Join(filepath.Dir(safe.profile), profile.RegisterDir))) // It would lead the rival to the first admin's directory.
	safe.run(ok, append(rival, "--confirm", safe.token(rival...))...)
	c.admin().run(failed, confirmed...).says("has made another cluster meanwhile")
	c.each(c.Anchors(), c.Kill)
	c.admin().run(failed, confirmed...).says("no other restore has followed")
}
