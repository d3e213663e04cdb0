package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAConfirmedRestoreRefusesAClientThatAnotherAdminRevoked(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1}), t.TempDir()
	admin := c.admin()
	stolen, alice := admin.enroll("a1", "--write", "a1/"), admin.enroll("alice", "--role", "admin")
	admin.run(ok, "backup", "create", backup)
	alice.run(ok, "revoke", "a1")
	c.each(c.Machines(), c.Kill)

	restored := admin.restoredAsItIs("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")
	restored.confirmAccess()
	stolen.at(restored).isRevoked("a1/x")
}

func TestARestoreWithoutItsRecordNeedsTheAdminsWordAndSaysWhatIsUnknown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	client := admin.enroll("a1", "--write", "a1/")
	restore := c.restoreArgs()
	c.each(c.Nodes(), c.Kill)
	confirmed := append(restore, "--confirm", admin.token(restore...))
	c.loseRecord()
	admin.run(failed, confirmed...).says("is not there", recordIsLost)
	admin.run(failed, append(restore, recordIsLost)...).says("UNKNOWN: Without the record", "a name was revoked")
	admin.run(ok, append(confirmed, recordIsLost)...).says("UNKNOWN: Without the record", "serves only admin.toml")
	restored := launch(t, restore[len(restore)-1])
	client.at(restored).run(failed, "get", "a1/x", "--timeout", "3s").says("clients --confirm")
	restored.confirmAccess()
	restored.admin().run(ok, "revoke", "a1") // The record has been begun again.
}
