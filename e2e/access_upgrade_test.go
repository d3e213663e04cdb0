package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// Revocations from feature level 1 outlast the upgrade. That level's release has also begun to replace the CA, and so has listed no clients.
func TestAccessOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	released, _ := buildRelease(t, level1Release)
	dir, installed, backup := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock"), t.TempDir()
	admin := newShell(t, filepath.Join(dir, profile.AdminFile))
	oldAdmin := admin.using(released)
	oldAdmin.run(ok, "init", "--dir", dir)
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	oldAdmin.run(ok, "status", "--wait", patience.String(), "--strict")
	holders := map[string]shell{}
	for _, name := range []string{"before", "by-old", "by-new", "after", "honest"} {
		holders[name] = newShell(t, filepath.Join(t.TempDir(), "profile.toml"))
		oldAdmin.run(ok, "enroll", name, "--write", name+"/", "--out", holders[name].profile)
	}
	oldAdmin.run(ok, "keys", "ca", "rotate")
	var revoked []string
	revoke := func(by shell, name string) {
		t.Helper()
		by.run(ok, "revoke", name)
		revoked = append(revoked, name)
		for _, address := range c.AdminProfile().Addresses {
			for _, name := range revoked {
				p := must(profile.Load(holders[name].profile))
				p.Addresses = []string{address}
				newShell(t, file(t, p.Marshal())).isRevoked(name + "/x")
			}
		}
		holders["honest"].commits("honest/x")
	}
	revoke(oldAdmin, "before")
	oldAdmin.run(ok, "backup", "create", backup)
	for _, args := range [][]string{
		{"backup", "follow", t.TempDir()}, {"watch", "--prefix", "honest/"}, {"log", "--admin"}, {"token", "list"}, {"issuer", "status"},
	} {
		admin.run(failed, args...).says("finish-upgrade")
	}
	revoke(admin, "by-new")
	admin.enroll("meanwhile", "--write", "meanwhile/")
	revoke(oldAdmin, "by-old")
	listed := oldAdmin.run(ok, "clients", "--json").says("meanwhile").stdout.String()

	c.each(slices.Concat(c.Nodes(), c.Anchors()), c.Stop)
	install(t, must(local.Binary()), installed)
	c.each(c.Machines(), c.restart)
	admin.resume()
	admin.run(ok, "status", "--wait", patience.String(), "--strict")
	admin.run(ok, "finish-upgrade", "--timeout", patience.String())
	if now := admin.run(ok, "clients", "--json").stdout.String(); now != listed {
		t.Errorf("the register was\n%s\nand is\n%s", listed, now)
	}
	revoke(admin, "after")
	admin.run(ok, "quota", "--live", "5MiB")

	// The backup has no access log, and the admin's copy has all that followed it.
	c.each(c.Nodes(), c.Kill)
	restored := admin.restoredAsItIs("--from", backup, "--root-keys", c.Path("node-1/root-keys")).admin()
	restored.run(ok, "revocations").says(revoked...)
	restored.run(ok, "quota").says("5.0 MiB")
	restored.run(ok, "clients", "--confirm", "0").says("needs no confirmation")
}
