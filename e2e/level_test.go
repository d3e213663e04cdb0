package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestNamedAdminsWaitForTheLastNodeOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	released, _ := buildFirstRelease(t)
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	admin := newShell(t, filepath.Join(dir, profile.AdminFile))
	admin.using(released).run(ok, "init", "--dir", dir)
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	switchTo := func(binary string, names ...string) {
		install(t, binary, installed)
		c.each(names, c.Stop)
		c.each(names, c.restart)
	}
	healthy := func() { admin.run(ok, "status", "--wait", patience.String(), "--strict") }
	healthy()
	wide, stolen := admin.using(released).enroll("a1", "--write", "a1/"), admin.enroll("a2", "--write", "a2/")

	switchTo(must(local.Binary()), "node-1", "node-2")
	healthy()
	admin.cannotEnroll("alice", "--role", "admin").says("upgrade node-3")
	admin.run(ok, "revoke", "a2")
	stolen.isRevoked("a2/config")
	admin.run(failed, "revoke", "admin").says("holds the CA's key")

	// Nothing new has been used, so the upgrade can be undone.
	switchTo(must(local.Binary()), "node-3")
	healthy()
	switchTo(released, "node-3")
	healthy()
	admin.cannotEnroll("alice", "--role", "admin").says("upgrade node-3")
	unmarked := must(c.SaveData("node-3"))

	switchTo(must(local.Binary()), "node-3")
	healthy()
	alice := admin.enroll("alice", "--role", "admin")
	alice.commits("a1/config")
	admin.enroll("a1", "--write", "a1/x")
	eventually(t, "the first release's wider profile has ended", func() bool { return wide.spawn("get", "a1/config").code() == failed })
	admin.run(ok, "revoke", "alice") // which waits for every node to have the map

	check(t, c.Stop("node-3"))
	admin.using(released).run(failed, "serve", c.Path("node-3")).says("disk format 101")
	check(t, c.RestoreData("node-3", unmarked))
	install(t, released, installed)
	check(t, c.Restart("node-3"))
	eventually(t, "status names the node", func() bool { status := admin.spawn("status"); status.code(); return status.said("upgrade it") })
	alice.run(failed, "status")
	admin.commits("a1/config")
	switchTo(must(local.Binary()), "node-3")
	healthy()
}
