package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// The previous release keeps taking a restored cluster's date until its first write. This one takes it once more, and keeps it.
func TestUpgradeARestoredClusterThatHasTakenNoWrite(t *testing.T) {
	long(t)
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	dir, backup, installed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	old := newShell(t, filepath.Join(dir, profile.AdminFile)).using(released)
	old.run(ok, "init", "--dir", dir)
	original := launchBinary(t, dir, released)
	old.put("config", "kept")
	old.run(ok, "backup", "create", backup)
	lost := old.put("config", "lost")
	original.each(original.Machines(), original.Kill)
	restore := func() string {
		args := []string{"restore", "--from", backup, "--root-keys", original.Path("node-1/root-keys"), "--dir", t.TempDir()}
		old.run(ok, append(args, "--confirm", old.token(args...))...)
		return args[len(args)-1]
	}
	unstarted := restore()

	install(t, released, installed)
	c := launchBinary(t, restore(), installed)
	admin := c.admin()
	admin.run(ok, "status", "--wait", patience.String(), "--strict")
	install(t, must(local.Binary()), installed)
	var id string
	for _, name := range slices.Concat(c.Anchors(), c.Nodes()) {
		check(t, c.Stop(name))
		check(t, c.Restart(name))
		admin.run(ok, "status", "--wait", patience.String(), "--strict")
		if admin.holds("config", "kept"); name == c.Nodes()[1] {
			id = admin.newID()
		}
	}
	admin.run(ok, "finish-upgrade", "--timeout", patience.String())
	admin.run(unknown, "lookup", "config", lost.ID).says("too old")
	admin.with("new").run(ok, "commit", "config", "-", "--id", id)
	c.each(c.Machines(), c.Kill)

	// Folders that have never run start under this release too, with a date past what the other restore has decided.
	late := launch(t, unstarted).admin()
	late.holds("config", "kept")
	late.run(unknown, "resolve", "config", id).says("too old")
}
