package e2e

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestClientsListsTheRegister(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	admin.enroll("site-1", "--write", "fleet/{name}/", "--read", "shared/")
	admin.enroll("site-2", "--write", "fleet/{name}/")
	alice := admin.enroll("alice", "--role", "admin", "--valid-for", "1d")
	admin.run(ok, "revoke", "site-2")
	listed := alice.run(ok, "clients", "site-", "--json").says(
		`"name":"site-1","role":"client","read":["shared/"],"write":["fleet/site-1/"]`, `"revoked":false`, `"revoked":true`)
	if listed.said("alice") {
		t.Errorf("a name outside the prefix is listed: %s", listed)
	}
	admin.run(ok, "renew", alice.profile, "--valid-for", "400d")
	admin.run(ok, "clients", "alice").says("admin", must(profile.Load(alice.profile)).Credentials.Identity.Expires.UTC().Format(time.DateOnly))
}

func TestRestoreKeepsLaterRevocations(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{}), t.TempDir()
	admin := c.admin()
	stolen, honest := admin.enroll("a1", "--write", "a1/"), admin.enroll("a2", "--write", "a2/")
	admin.run(ok, "backup", "create", backup)
	admin.run(ok, "revoke", "a1")
	readmitted := admin.enroll("a1", "--write", "a1/", "--readmit")
	c.each(c.Machines(), c.Kill)

	restored := admin.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	restored.admin().with("a1\na2\n").run(ok, "acknowledge", "--list", "-")
	stolen.at(restored).isRevoked("a1/config")
	honest.at(restored).commits("a2/config")
	readmitted.at(restored).commits("a1/config")
	restored.admin().cannotEnroll("a1", "--read", "a1/", "--readmit").says("would stay valid")
}
