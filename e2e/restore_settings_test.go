package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// restored is restoredAsItIs, and then confirms the cluster's access if that is needed.
func (s shell) restored(args ...string) cluster {
	s.t.Helper()
	c := s.restoredAsItIs(args...)
	c.confirmAccess()
	return c
}

func (c cluster) confirmAccess() {
	admin := c.client().Admin()
	check(c.t, admin.ConfirmAccess(patient(c.t), must(admin.Access(patient(c.t))).Number))
}

// restoredAsItIs confirms a restore into a new directory, and starts it.
func (s shell) restoredAsItIs(args ...string) cluster {
	s.t.Helper()
	dir := s.t.TempDir()
	args = append([]string{"restore", "--dir", dir, oldClusterIsOff}, args...)
	s.run(ok, append(args, "--confirm", s.token(args...))...)
	return launch(s.t, dir)
}

func TestARestoreDoesNotGoBackOnARootKeyOrARetention(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, before, during := c.admin(), t.TempDir(), t.TempDir()
	admin.put("config", "kept")
	admin.run(ok, "retention", "--history", "30d")
	admin.run(ok, "backup", "create", before)
	old, made := read(c.Path("node-1/root-keys")), admin.run(ok, "keys", "root", "new").stdout.String()
	oldID, newID, both := strings.Fields(string(old))[2], strings.Fields(made)[2], c.Path("node-1/root-keys")
	c.each(c.Nodes(), func(name string) error { return os.WriteFile(c.Path(name+"/root-keys"), append(old, made...), 0o600) })
	change := admin.spawn("keys", "root", "use", newID)
	eventually(t, "the change has begun", func() bool { return admin.run(ok, "keys", "root", "status").said(newID + " is in use") })
	admin.run(ok, "keys", "rotate") // so that every shard has it
	admin.run(ok, "backup", "create", during)
	change.exits(ok)
	c.each(c.Machines(), c.Kill)

	// The first release's manifests name no root key.
	manifest := must(rescue.Load(backup.InDir(folder.ReadOnly(during))))
	manifest.RootKey = ""
	check(t, backup.SaveManifest(backup.InDir(must(host.OpenDir(during))), manifest, c.AdminProfile().Credentials))

	// With a copy of the profile elsewhere, the record tells which key was in use. Without that, only the backup does.
	noted := admin
	admin.profile = filepath.Join(t.TempDir(), "admin.toml")
	check(t, os.WriteFile(admin.profile, read(noted.profile), 0o600))
	admin.wrapper = []string{"env", "LEDGERLOCK_CA_KEY=" + c.Path("ca.key")}
	plan := func(from, keys string, more ...string) *command {
		return admin.run(failed, append([]string{"restore", "--dir", t.TempDir(), "--from", from, "--root-keys", keys}, more...)...)
	}
	plan(during, file(t, old)).says("lacks the root key " + newID)
	plan(before, file(t, []byte(made))).says("lacks the root key " + oldID)
	plan(before, both).says("will use the root key "+newID, "kept for 30d", "0 revocations")
	record, aside := c.Path(adminrecord.DevelopmentDir), c.Path("aside")
	check(t, os.Rename(record, aside))
	plan(before, both, recordIsLost).says("will use the root key "+oldID, "also has "+newID, "kept for 30d")
	plan(during, both, recordIsLost).says("will use the root key " + newID)
	check(t, os.Rename(aside, record))
	if cmd := plan(before, both, "--use-root-key", strings.Fields(made)[0]).says("not the ID"); cmd.said(strings.Fields(made)[0]) {
		t.Errorf("the key was shown: %s", cmd)
	}

	plan(before, both, "--use-root-key", newID).says("will use the root key " + newID)
	plan(before, file(t, old), "--profile", noted.profile).says("will use the root key "+oldID, "GIVEN UP for "+newID)

	for i, args := range [][]string{{"--from", during}, {"--from", before, "--profile", noted.profile, "--history-retention", "0"}} {
		kept := [...]string{"kept for 30d", "kept for ever"}[i]
		restored := admin.restored(append(args, "--root-keys", both)...)
		restored.admin().run(ok, "keys", "root", "status").says("Root key " + newID + " is in use")
		restored.admin().run(ok, "retention").says(kept)
		restored.admin().holds("config", "kept")
		restored.each(restored.Machines(), restored.Kill)
	}
}

func TestARestoreKeepsLaterQuotasAndLongerRetentions(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, early, late := c.admin(), t.TempDir(), t.TempDir()
	alice := admin.enroll("alice", "--role", "admin")
	admin.run(ok, "retention", "--history", "30d", "--contents", "20d")
	admin.run(ok, "quota", "lifted", "--live", "5MiB")
	admin.run(ok, "backup", "create", early)
	admin.run(ok, "quota", "lifted", "--live", "default")
	admin.run(ok, "quota", "limited", "--live", "7MiB")
	admin.run(ok, "retention", "--history", "90d", "--contents", "1d")
	alice.run(ok, "quota", "limited", "--live", "9MiB") // The first admin learns of this only from the record.
	alice.run(ok, "backup", "create", late)
	c.each(c.Machines(), c.Kill)

	restored := admin.restored("--from", early, "--root-keys", c.Path("node-1/root-keys"))
	restored.admin().run(ok, "retention").says("kept for 90d, and replaced contents for 20d")
	if quotas := restored.admin().run(ok, "quota").says("limited", "9.0 MiB"); quotas.said("lifted") {
		t.Errorf("a quota that was taken away is back: %s", quotas)
	}
	restored.each(restored.Machines(), restored.Kill)
	admin.restored("--from", late, "--root-keys", c.Path("node-1/root-keys")).admin().run(ok, "quota").says("9.0 MiB")
}

func TestASecondRestoreKeepsWhatTheFirstCarriedOver(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, early := c.admin(), t.TempDir()
	admin.enroll("thief", "--write", "site/")
	admin.run(ok, "retention", "--history", "30d")
	admin.run(ok, "backup", "create", early)
	admin.run(ok, "retention", "--history", "90d")
	admin.run(ok, "revoke", "thief")
	c.each(c.Machines(), c.Kill)

	args := []string{"--from", early, "--root-keys", c.Path("node-1/root-keys")}
	first := admin.restored(args...)
	first.each(first.Machines(), first.Kill)
	second := first.admin().restored(args...)
	second.admin().run(ok, "retention").says("kept for 90d")
	if shown := second.admin().run(ok, "clients", "thief").says("thief"); shown.said("  -  ") {
		t.Errorf("the thief is not revoked: %s", shown)
	}
}

func TestASecondRestoreKeepsTheRetentionThatTheFirstWasGiven(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backedUp := c.admin(), t.TempDir()
	admin.run(ok, "retention", "--history", "30d")
	admin.run(ok, "backup", "create", backedUp)
	c.each(c.Machines(), c.Kill)

	// The first restored cluster never runs, so its admin never sees its map.
	dir, from := t.TempDir(), []string{"--from", backedUp, "--root-keys", c.Path("node-1/root-keys")}
	first := append([]string{"restore", "--dir", dir, oldClusterIsOff, "--history-retention", "90d"}, from...)
	admin.run(ok, append(first, "--confirm", admin.token(first...))...)
	admin.profile = filepath.Join(dir, "admin.toml")
	admin.run(failed, append([]string{"restore", "--dir", t.TempDir()}, from...)...).says("kept for 90d")
}

func TestARestoreTakesTheTopologysSettingsButNoShorterRetention(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backedUp := c.admin(), t.TempDir()
	admin.run(ok, "retention", "--history", "30d", "--contents", "20d")
	admin.run(ok, "backup", "create", backedUp)
	c.each(c.Machines(), c.Kill)
	machines, _ := c.newAddresses("node-1", "anchor-1")
	restore := func(settings string) []string {
		topology := file(t, append([]byte("development = true\n"+settings), read(machines)...))
		return []string{"--from", backedUp, "--root-keys", c.Path("node-1/root-keys"), "--topology", topology}
	}
	for settings, kept := range map[string]string{
		"":                             "kept for 30d, and replaced contents for 20d",
		"history_retention = \"0\"\n":  "kept for ever, and replaced contents for 20d",
		"history_retention = \"9d\"\n": "kept for 30d, and replaced contents for 20d",
	} {
		admin.run(failed, append([]string{"restore", "--dir", t.TempDir()}, restore(settings)...)...).says(kept)
	}
	restored := admin.restored(restore("contents_retention = \"25d\"\nrotate_every = \"7m\"\n")...).admin()
	restored.run(ok, "retention").says("kept for 30d, and replaced contents for 25d")
	restored.run(ok, "status").says("rotates every 7m0s")
}
