package e2e

import (
	"encoding/json"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// A request is logged each time that it arrives, and a slow cluster gets many of them twice.
func TestASalvageCountsNoRetryAsAVersion(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	admin := c.admin()
	id := admin.newID()
	for range 5 {
		admin.with("x").run(ok, "commit", "a", "-", "--id", id)
	}
	admin.put("a", "y")
	admin.holds("a", "y") // The entry of this read tells the disk that all before it are committed.
	c.each(c.Machines(), c.Kill)
	check(t, c.Restart("node-1"))

	var report struct {
		Parts []struct {
			Receipts      int
			LoggedCommits int `json:"logged_commits"`
		}
	}
	check(t, json.Unmarshal([]byte(admin.run(ok, "backup", "create", t.TempDir(), "--salvage", "--json").stdout.String()), &report))
	if p := report.Parts[0]; p.Receipts+p.LoggedCommits != 2 {
		t.Errorf("%+v, want 2 versions", p)
	}
}
