package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestNamedAdminDoesAllButIssue(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, alice := c.admin(), newShell(t, c.Path("alice.toml")) // even beside the CA's key
	admin.run(ok, "enroll", "alice", "--role", "admin", "--out", alice.profile)
	bob, a1 := admin.enroll("bob", "--role", "admin"), admin.enroll("a1", "--write", "a1/")
	alice.commits("a1/config")
	for _, args := range [][]string{
		{"status"}, {"keys", "rotate"}, {"shard", "split", "1"}, {"list", ""}, {"backup", "create", filepath.Join(t.TempDir(), "backup")}, {"revoke", "a1"},
	} {
		alice.run(ok, args...)
	}
	a1.isRevoked("a1/config")
	alice.cannotEnroll("alice2", "--role", "admin").says("can't issue")
	alice.run(failed, "renew", alice.profile).says("can't issue")
	alice.run(failed, "revoke", "alice").says("another admin")

	open := newClient(t, must(ledgerlock.LoadProfile(alice.profile)))
	must(open.Admin().Status(patient(t)))
	check(t, c.Kill("node-3"))
	bob.run(ok, "revoke", "alice").says("Revoked the admin alice")
	check(t, c.Restart("node-3"))
	if _, err := open.Admin().Status(patient(t)); !errors.Is(err, ledgerlock.ErrDenied) {
		t.Errorf("a revoked admin's open client got %v", err)
	}
	for _, args := range [][]string{
		{"status"}, {"get", "a1/config"}, {"keys", "rotate"}, {"backup", "create", filepath.Join(t.TempDir(), "backup")}, {"revoke", "bob"},
	} {
		alice.run(failed, args...).says("has been revoked")
	}
}

func TestOperatorCanOnlyLook(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	admin.commits("a")
	olga := admin.enroll("olga", "--role", "operator")
	olga.run(ok, "status")
	olga.run(ok, "keys", "status")
	olga.run(ok, "shard", "list").says("node-1")
	page := olga.spawn("page")
	eventually(t, "the page is served", func() bool { return page.said("http://") })
	for _, args := range [][]string{
		{"get", "a"}, {"list", ""}, {"keys", "rotate"}, {"keys", "root", "status"}, {"shard", "split", "1"}, {"revoke", "x"}, {"revocations"}, {"clients"},
		{"backup", "create", filepath.Join(t.TempDir(), "backup")},
	} {
		olga.run(failed, args...).says("permission denied")
	}
	olga.cannotEnroll("x", "--write", "").says("can't issue")
	admin.run(ok, "revoke", "olga").says("Revoked the operator olga")
	olga.run(failed, "status").says("has been revoked")
	olga.run(failed, "shard", "list").says("has been revoked")
}

func TestOnlyIssuingNeedsTheCAKey(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, away := c.admin(), filepath.Join(t.TempDir(), "key")
	admin.enroll("a2", "--write", "a2/")
	check(t, os.Rename(c.Path(profile.CAKeyFile), away))
	for _, args := range [][]string{
		{"status"}, {"keys", "rotate"}, {"shard", "split", "1"}, {"revoke", "a2"}, {"clients"}, {"backup", "create", filepath.Join(t.TempDir(), "backup")},
	} {
		admin.run(ok, args...)
	}
	admin.cannotEnroll("a1", "--write", "a1/").says("needs the CA's key", profile.CAKeyVariable)
	admin.wrapper = []string{"env", profile.CAKeyVariable + "=" + away}
	admin.enroll("a1", "--write", "a1/").commits("a1/config")
}

func TestProfileThatHoldsTheCAKeyWorksAndCanBeSplit(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	old := *c.AdminProfile()
	old.CAKey = must(old.Issuer()).Key
	admin := newShell(t, file(t, old.Marshal()))
	admin.enroll("a1", "--write", "a1/").commits("a1/config")

	keyFile := filepath.Join(filepath.Dir(admin.profile), profile.CAKeyFile)
	check(t, os.WriteFile(keyFile, profile.KeyPEM(old.Credentials.Key), 0o600))
	admin.run(failed, "keys", "ca", "split").says("is not this cluster's key")
	check(t, os.Remove(keyFile))
	admin.run(ok, "keys", "ca", "split")
	if key := profile.KeyPEM(old.CAKey); bytes.Contains(read(admin.profile), key) || !bytes.Equal(read(keyFile), key) {
		t.Error("the key has not moved")
	}
	admin.enroll("a2", "--write", "a2/").commits("a2/config")
}
