package e2e

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// adminLog returns who did what, for some authors.
func (s shell) adminLog(authors ...string) string {
	var events []string
	for line := range strings.Lines(s.run(ok, "log", "--admin", "--json").stdout.String()) {
		var e struct{ Author, Action string }
		if check(s.t, json.Unmarshal([]byte(line), &e)); slices.Contains(authors, e.Author) && e.Action != "resumed" {
			events = append(events, e.Author+" "+e.Action)
		}
	}
	return strings.Join(events, ", ")
}

func TestTheAdminLogSaysWhoDidWhatAndOutlivesARestore(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, profile, backup := c.admin(), filepath.Join(t.TempDir(), "profile"), t.TempDir()
	admin.run(ok, "enroll", "alice", "--role", "admin", "--out", profile)
	alice := newShell(t, profile)
	following := alice.spawn("log", "--admin", "--follow").willSay("admin  enrolled  alice")
	c.follower("a/").run(failed, "log", "--admin").says("denied")
	alice.run(ok, "revoke", "follower")
	alice.run(ok, "revoke", "follower")
	alice.run(ok, "retention", "--history", "30d")
	alice.run(ok, "quota", "--live", "1GiB")
	alice.run(ok, "shard", "split", "1")
	following.willSay("alice  split_shard  1").terminate().says("history=30d", "live_bytes=1073741824")
	admin.run(ok, "backup", "create", backup)
	admin.run(ok, "keys", "rotate") // Only the first admin's copy has this.
	c.each(c.Machines(), c.Kill)

	restored := admin.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	const want = "admin enrolled, admin enrolled, alice revoked, alice set_retention, alice set_quota, alice split_shard, admin rotated_keys, admin restored"
	if got := restored.admin().adminLog("admin", "alice"); !strings.HasPrefix(got, want) {
		t.Errorf("the log has: %s", got)
	}
}
