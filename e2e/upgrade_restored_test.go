package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// Release 0.3 keeps taking a restored cluster's date until its first write. This one takes it once more, and keeps it.
func TestUpgradeARestoredClusterThatHasTakenNoWrite(t *testing.T) {
	long(t)
	t.Parallel()
	released, _ := buildRelease(t, level1Release)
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
	c.each(slices.Concat(c.Nodes(), c.Anchors()), c.Stop)
	install(t, must(local.Binary()), installed)
	c.each(c.Machines(), c.restart)
	admin.resume()
	admin.run(ok, "status", "--wait", patience.String(), "--strict")
	admin.holds("config", "kept")
	id := admin.newID()
	admin.run(ok, "finish-upgrade", "--timeout", patience.String())
	admin.run(unknown, "lookup", "config", lost.ID).says("too old")
	admin.with("new").run(ok, "commit", "config", "-", "--id", id)
	c.each(c.Machines(), c.Kill)

	// Folders that have never run start under this release too, with a date past what the other restore has decided.
	late := launchWaiting(t, unstarted).admin()
	late.resume()
	late.holds("config", "kept")
	late.run(unknown, "resolve", "config", id).says("too old")
}
