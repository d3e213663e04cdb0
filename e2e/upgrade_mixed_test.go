package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// rollingUpgrade is a cluster that starts under the previous release.
type rollingUpgrade struct {
	cluster
	old       shell  // This is the admin, with that release's command.
	installed string // Each machine starts from this path.
}

func initWithPreviousRelease(t *testing.T) (dir string) {
	released, _ := buildPreviousRelease(t)
	dir = t.TempDir()
	newShell(t, "").using(released).run(ok, "init", "--dir", dir)
	return dir
}

func launchPreviousRelease(t *testing.T, dir string) rollingUpgrade {
	released, _ := buildPreviousRelease(t)
	installed := filepath.Join(t.TempDir(), "ledgerlock")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	old := newShell(t, c.Path(profile.AdminFile)).using(released)
	c.confirmAccess() // A restored cluster needs that.
	old.run(ok, "status", "--wait", patience.String(), "--strict")
	return rollingUpgrade{c, old, installed}
}

// upgrade restarts some machines with this build, one at a time.
func (u rollingUpgrade) upgrade(names ...string) {
	install(u.t, must(local.Binary()), u.installed)
	for _, name := range names {
		check(u.t, u.Stop(name))
		check(u.t, u.Restart(name))
		u.admin().run(ok, "status", "--wait", patience.String(), "--strict")
	}
}

func (u rollingUpgrade) finish() {
	u.admin().run(ok, "finish-upgrade", "--timeout", patience.String())
}

func TestEachReleasesCommandRevokesWhileBothRun(t *testing.T) {
	t.Parallel()
	u, backup := launchPreviousRelease(t, initWithPreviousRelease(t)), t.TempDir()
	admin, holders := u.admin(), map[string]shell{}
	for _, name := range []string{"before", "by-old", "by-new", "after", "honest"} {
		holders[name] = newShell(t, filepath.Join(t.TempDir(), "profile.toml"))
		u.old.run(ok, "enroll", name, "--write", name+"/", "--out", holders[name].profile)
	}
	u.old.run(ok, "keys", "ca", "rotate")
	var revoked []string
	revoke := func(by shell, name string) {
		t.Helper()
		by.run(ok, "revoke", name, "--timeout", patience.String())
		revoked = append(revoked, name)
		for _, address := range u.AdminProfile().Addresses {
			for _, name := range revoked {
				p := must(profile.Load(holders[name].profile))
				p.Addresses = []string{address}
				newShell(t, file(t, p.Marshal())).isRevoked(name + "/x")
			}
		}
		holders["honest"].commits("honest/x")
	}
	revoke(u.old, "before")
	u.old.run(ok, "backup", "create", backup)

	u.upgrade(slices.Concat(u.Anchors(), u.Nodes()[:1])...)
	revoke(admin, "by-new")
	admin.enroll("meanwhile", "--write", "meanwhile/")
	revoke(u.old, "by-old")
	listed := u.old.run(ok, "clients", "--json").says("meanwhile").stdout.String()

	u.upgrade(u.Nodes()[1:]...)
	u.finish()
	if now := admin.run(ok, "clients", "--json").stdout.String(); now != listed {
		t.Errorf("the register was\n%s\nand is\n%s", listed, now)
	}
	revoke(admin, "after")
	admin.run(ok, "quota", "--live", "5MiB")

	u.each(u.Nodes(), u.Kill)
	restored := admin.restoredAsItIs("--from", backup, "--root-keys", u.Path("node-1/root-keys")).admin()
	restored.run(ok, "revocations").says(revoked...)
	restored.run(ok, "quota").says("5.0 MiB")
	restored.run(ok, "clients", "--confirm", "0").says("needs no confirmation")
}

// An ID that is minted while both releases run must still commit, and a lost one must get no second verdict.
func TestARestoredClusterKeepsItsDateThroughARollingUpgrade(t *testing.T) {
	t.Parallel()
	original, backup, dir := launchPreviousRelease(t, initWithPreviousRelease(t)), t.TempDir(), t.TempDir()
	original.old.put("config", "kept")
	original.old.run(ok, "backup", "create", backup)
	lost := original.old.put("config", "lost")
	original.each(original.Machines(), original.Kill)
	restore := []string{"restore", "--from", backup, "--root-keys", original.Path("node-1/root-keys"), "--dir", dir, oldClusterIsOff}
	original.old.run(ok, append(restore, "--confirm", original.old.token(restore...))...)

	u := launchPreviousRelease(t, dir)
	admin := u.admin()
	u.upgrade(u.Anchors()...)
	var ids []string
	for _, node := range u.Nodes() {
		ids = append(ids, admin.newID())
		u.upgrade(node)
		admin.holds("config", "kept")
	}
	u.finish()
	admin.run(unknown, "resolve", "config", lost.ID).says("too old")
	for _, id := range ids {
		admin.with("new").run(ok, "commit", "config", "-", "--id", id)
	}
}

func TestBothReleasesGoOnWithOneRolloutDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	u := launchPreviousRelease(t, initWithPreviousRelease(t))
	want := map[string]string{"s/fixed": "old", "s/last": "old"}
	for i := range 2 * len(u.Nodes()) {
		want[fmt.Sprint("s/", i)] = "old"
	}
	u.commitAll(want)
	oldTeam := u.old.enroll("team", "--write", "s/").using(u.old.binary)
	team, id := newShell(t, oldTeam.profile), u.old.newID()
	change := []string{file(t, []byte("new")), "--prefix", "s/", "--id", id, "--timeout", patience.String()}
	rollout := func(more ...string) []string { return slices.Concat([]string{"rollout"}, change, more) }
	oldTeam.run(ok, append([]string{"rollouts", "plan"}, change...)...)
	u.old.put("s/fixed", "hotfix")
	want["s/fixed"] = "hotfix"

	u.upgrade(u.Anchors()...)
	for i, node := range u.Nodes() {
		u.upgrade(node)
		for j, sh := range []shell{oldTeam, team} {
			object := fmt.Sprint("s/", 2*i+j)
			sh.run(closed, rollout("--objects", names(t, object, "s/fixed"), "--json")...).
				reports(map[string]any{"committed": 1, "earlier": 0, "moved_objects": []string{"s/fixed"}})
			want[object] = "new"
		}
		u.holds(want)
	}
	u.finish()
	team.run(closed, rollout("--json")...).reports(map[string]any{"committed": 7, "earlier": 6})
	team.run(ok, "rollouts", "revert", id, "--id", team.newID()).says("7 reverted")
	oldTeam.run(closed, rollout()...)
	for object := range want {
		want[object] = "old"
	}
	want["s/fixed"] = "hotfix"
	u.holds(want)
}
