package e2e

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// The change is never seen to end, and the profile that makes it is not the one that restores.
func TestEveryRestoreFollowsAChangeOfRootKeyThatWasInterrupted(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, backup, colleague := c.admin(), t.TempDir(), c.admin()
	admin.run(ok, "backup", "create", backup)
	old, made := read(c.Path("node-1/root-keys")), admin.run(ok, "keys", "root", "new").stdout.String()
	oldID, newID, both := strings.Fields(string(old))[2], strings.Fields(made)[2], file(t, append(old, made...))
	colleague.profile = c.Path("colleague.toml")
	check(t, os.WriteFile(colleague.profile, read(admin.profile), 0o600))
	for _, node := range c.Nodes() {
		check(t, os.WriteFile(c.Path(node+"/root-keys"), append(old, made...), 0o600))
	}
	change := colleague.spawn("keys", "root", "use", newID) // It takes seconds, since it waits for each replica's next checkpoint.
	eventually(t, "the change has been asked for", func() bool {
		s := c.recordAt(c.Path("record"))
		return s.AskedRootKey == newID || bytes.Contains(slices.Concat(s.Log...), []byte(newID))
	})
	check(t, change.Signal(syscall.SIGKILL))
	c.each(c.Machines(), c.Kill)

	lacking := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", file(t, old)}
	admin.run(failed, append(lacking, "--confirm", admin.token(append(lacking, "--use-root-key", oldID)...))...).says("lacks the later root key", newID)

	for range 2 {
		restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", both, oldClusterIsOff}
		admin.run(failed, restore...).says("will use the root key " + newID)
		admin.run(ok, append(restore, "--confirm", admin.token(restore...))...)
		admin.profile = restore[4] + "/admin.toml"
	}
}
