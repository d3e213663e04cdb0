package e2e

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestAConfirmedRestoreRefusesAClientWhoseRevocationWasLost(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1}), t.TempDir()
	admin := c.admin()
	stolen, alice := admin.enroll("a1", "--write", "a1/"), admin.enroll("alice", "--role", "admin")
	admin.run(ok, "backup", "create", backup)
	alice.run(ok, "revoke", "a1")
	c.each(c.Machines(), c.Kill)

	restored := admin.restoredAsItIs("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")
	restored.confirmAccess()
	var broken error
	if stolen.at(restored).spawn("acknowledge", "--timeout", "2m").code() == ok {
		broken = errors.New("the restored cluster serves the revoked client")
	}
	known.Issue(t, "confirmed-restore-lacks-a-change", broken)
}
