package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// oldClusterIsOff is the flag for a restore that can retire no anchor.
const oldClusterIsOff = "--old-cluster-is-off"

const recordIsLost = "--record-is-lost"

// restoreArgs takes a backup, and returns the command that restores it into a new directory, which is its last word.
func (c cluster) restoreArgs() []string {
	backup := c.t.TempDir()
	c.admin().run(ok, "backup", "create", backup)
	return []string{"restore", "--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--dir", c.t.TempDir()}
}

// planRestore gathers the evidence for a restore of a backup, in this process.
func (c cluster) planRestore(admin *profile.Profile, from string, o deploy.RestoreOptions) *deploy.Restore {
	rescuer := must(deploy.Rescuer(admin, patience, func(string) {}))
	c.t.Cleanup(rescuer.Close)
	o.RootKeysPath = c.Path("node-1/root-keys")
	return must(deploy.PlanRestore(patient(c.t), admin, rescuer, rescue.BackupIn(backup.InDir(folder.ReadOnly(from))), o))
}

// hasEnded requires that resume refuses a cluster of three anchors, and that too few of those are warm for it to serve without.
func (c cluster) hasEnded() {
	c.t.Helper()
	c.allAnswer()
	if refused := c.admin().run(failed, "resume").says("a restore replaced this cluster"); strings.Count(refused.stdout.String(), " warm ") > 1 {
		c.t.Fatalf("it can still serve: %s", refused)
	}
}

// loseRecord destroys the admins' record.
func (c cluster) loseRecord() { check(c.t, os.RemoveAll(c.Path(adminrecord.DevelopmentDir))) }

func TestARestoreEndsTheOldCluster(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(cluster, string) error{
		"retired": nil, "switched off": cluster.PowerOff, "only stopped": cluster.Stop,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Production: true})
			admin := c.admin()
			admin.put("object", "kept")
			swap, restore := c.snapshot(c.Anchors()...), c.restoreArgs()
			dir := restore[len(restore)-1]
			admin.run(failed, restore...).says("stop node-1, node-2, node-3 for good")
			c.each(c.Nodes(), c.Kill)
			confirmed := append(restore, "--confirm", admin.token(restore...))
			if stop == nil {
				check(t, c.Kill("anchor-3"))
				admin.run(failed, restore...).says("It will retire anchor-1, anchor-2")
			} else {
				c.each(c.Anchors()[1:], func(name string) error { return stop(c, name) })
				admin.run(failed, confirmed...).says("start anchor-2, anchor-3", oldClusterIsOff)
				admin.run(failed, restore...).says("add --confirm", oldClusterIsOff)
				check(t, stop(c, "anchor-1"))
				confirmed = append(confirmed, oldClusterIsOff)
			}
			admin.run(ok, confirmed...)
			restored := launch(t, dir)
			witness := restored.admin()
			v := witness.put("new", "committed")

			// The original gives no second verdict, and the restored cluster's proof halts none of its shards.
			c.each(c.Machines(), c.restart)
			c.answersNothing("new", v.ID)
			c.hasEnded()

			// Snapshots from before the retirement don't bring it back, even once the record is lost.
			c.each(c.Machines(), c.PowerOff)
			swap()
			c.each(c.Machines(), c.restart)
			c.answersNothing("new", v.ID)
			c.allAnswer()
			admin.run(failed, "resume").says("a restore replaced this cluster")
			c.loseRecord()
			witness.profile = c.Path("admin.toml")
			witness.run(failed, "resume").says("proof of the later epoch")
			restored.admin().holds("new", "committed")
		})
	}
}

// safeCopy copies what a restore needs of the admin's directory, and returns the profile's path.
func (c cluster) safeCopy() string {
	safe := c.t.TempDir()
	if _, err := os.Stat(c.Path(profile.RegisterDir)); err == nil {
		check(c.t, local.CopyDir(c.Path(profile.RegisterDir), filepath.Join(safe, profile.RegisterDir)))
	}
	for _, name := range []string{profile.AdminFile, "ca.key", "ca.pem"} {
		check(c.t, os.WriteFile(filepath.Join(safe, name), read(c.Path(name)), 0o600))
	}
	return filepath.Join(safe, profile.AdminFile)
}

func TestARestoreNoticesAnotherThatIsNewerThanItsFiles(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := c.restoreArgs(), newShell(t, c.safeCopy())
	c.each(c.Nodes(), c.Kill)
	confirmed := append(restore, "--confirm", c.admin().token(restore...))
	c.admin().run(ok, confirmed...)

	confirmed = append(confirmed, "--dir", t.TempDir())
	safe.run(failed, confirmed...).says("too few of the old anchors", oldClusterIsOff)
	c.loseRecord()
	safe.run(failed, confirmed...).says("is not there", recordIsLost)
	safe.run(failed, append(confirmed, recordIsLost)...).says("the cluster that the restore", oldClusterIsOff)
	restore = append(restore, "--dir", t.TempDir(), oldClusterIsOff, recordIsLost)
	safe.run(ok, append(restore, "--confirm", safe.token(restore...))...)
}

func TestARestoreNoticesASetOfAnchorsThatIsNewerThanItsFiles(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	restore, safe := c.restoreArgs(), c.safeCopy()
	c.resize(ok, "anchor", "add", "east")
	check(t, c.Adopt())
	c.allAnswer()
	c.resize(ok, "node", "add")
	check(t, c.Adopt())
	c.each(c.Nodes(), c.Kill)

	confirmed := append(restore, "--confirm", c.admin().token(restore...))
	record, aside := c.Path(adminrecord.DevelopmentDir), c.Path("aside")
	check(t, os.Rename(record, aside))
	newShell(t, safe).run(failed, append(confirmed, recordIsLost)...).says("a later set of anchors", oldClusterIsOff)
	check(t, os.Rename(aside, record))
	newShell(t, safe).run(failed, restore...).says("It will retire anchor-1, anchor-2, anchor-3, anchor-4, anchor-5, anchor-6")
	newShell(t, safe).run(ok, confirmed...)
}

func TestARestoreThatIsNotConfirmedRetiresNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, restore := c.admin(), c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	token := admin.token(restore...)
	admin.run(failed, append(restore, "--confirm", "yes")...)
	admin.run(failed, append(restore, "--confirm", token, "--anchors", "2")...).says("3, 5, 6 or 9")
	admin.run(ok, append(restore, "--confirm", token, "--rehearsal")...)
	c.each(c.Nodes(), c.restart)
	c.flawless()
}

// The second restore is made from the original's directory, and the first one's own directory must hear of it.
func TestASecondRestoreEndsTheFirst(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, restore := c.admin(), c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	confirmed := append(restore, "--confirm", admin.token(restore...))
	admin.run(ok, confirmed...)
	first := launch(t, restore[len(restore)-1])
	c.each(c.Anchors(), c.PowerOff)

	second := t.TempDir()
	confirmed = append(confirmed, "--dir", second)
	admin.run(failed, confirmed...).says("stop " + first.Nodes()[0])
	first.each(first.Machines(), first.Kill)
	if refused := admin.run(failed, confirmed...).says("start " + first.Anchors()[0]); refused.said("anchor-1,") {
		t.Errorf("it asks for the original, which has ended: %s", refused)
	}
	restore = append(restore, "--dir", second, oldClusterIsOff)
	admin.run(ok, append(restore, "--confirm", admin.token(restore...))...)
	v := launch(t, second).admin().put("object", "v1")

	first.each(first.Machines(), first.restart)
	first.answersNothing("object", v.ID)
	first.hasEnded()
}

func TestARestoredProductionClusterStartsOnce(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true})
	lost := c.admin()
	lost.put("object", "kept")
	taken, dir, kept, ports := c.restoreArgs()[2], t.TempDir(), t.TempDir(), must(topology.ReservePorts(6))
	defer ports.Release()
	lost.put("object", "lost")
	c.each(c.Nodes(), c.Kill)

	// No topology file puts a production cluster on one host.
	layout := topology.Loopback(ports.Addresses, 3)
	layout.Development, layout.SharesHosts = false, true
	r := c.planRestore(c.AdminProfile(), taken, deploy.RestoreOptions{Dir: dir, Topology: layout})
	check(t, r.Execute(patient(t)))
	r.Close()
	check(t, local.CopyDir(dir, kept))

	restored := launchWaiting(t, dir)
	restored.statusSays("ledgerlock resume")
	restored.allAnswer()
	lost.profile = restored.Path("admin.toml") // Its proof of the old cluster is no veto.
	lost.resume()
	restored.flawless()
	v := restored.admin().put("new", "committed")

	restored.each(restored.Machines(), restored.PowerOff)
	restored.each(restored.Machines(), func(name string) error { return restored.RestoreData(name, filepath.Join(kept, name, folder.DataDir)) })
	restored.each(restored.Machines(), restored.restart)
	restored.allAnswer()
	restored.admin().run(failed, "resume").says("has been started before")
	restored.answersNothing("new", v.ID)
}
