package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/local"
)

func TestASalvageCountsWhatIsOnlyInALogAndSaysWhyItHasNone(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, saved := c.admin(), map[string]string{}
	for i := range 12 { // a disk may not know that the last are committed
		admin.put(fmt.Sprint("site/", i%3), "x")
	}
	c.each(c.Nodes(), c.Kill)
	for _, name := range c.Nodes() {
		saved[name] = must(c.SaveData(name))
	}
	c.each(c.Nodes(), c.restart)
	check(t, c.WaitHealthy(patient(t)))
	admin.put("site/0", "lost")
	c.each(c.Nodes(), c.Kill)
	c.each(c.Nodes(), func(name string) error { return c.RestoreData(name, saved[name]) })
	c.each(c.Nodes(), c.restart)
	eventually(t, "status names the stale replicas", func() bool { return admin.run(failed, "status").said("stale") })

	var report struct {
		Parts []struct {
			Objects, Receipts int
			LoggedObjects     int `json:"logged_objects"`
			LoggedCommits     int `json:"logged_commits"`
		}
	}
	salvage := func() {
		t.Helper()
		report.Parts = nil
		check(t, json.Unmarshal([]byte(admin.run(ok, "backup", "create", t.TempDir(), "--salvage", "--json").stdout.String()), &report))
		if p := report.Parts[0]; p.Objects+p.LoggedObjects != 3 || p.Receipts+p.LoggedCommits < 3 || p.Receipts+p.LoggedCommits > 12 {
			t.Errorf("%+v, want 3 objects and up to 12 versions", p)
		}
	}
	salvage()

	c.each(c.Machines(), c.Kill)
	check(t, c.Restart("node-1"))
	salvage() // with no anchor

	check(t, c.Kill("node-1"))
	check(t, c.Wipe("node-1"))
	check(t, c.Restart("node-1"))
	refused := admin.run(failed, "backup", "create", t.TempDir(), "--salvage", "--timeout", patience.String())
	if refused.says("no replica", "node-1: it waits for its node's anchors", "node-2: unreachable").said("timed out") {
		t.Errorf("it waited: %s", refused)
	}
}

func TestASeedIsRefusedToAUserWhoseFilesTheNodeCouldNotRead(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a directory away")
	}
	c := start(t, local.Options{Nodes: 1})
	admin, backup, data := c.admin(), t.TempDir(), c.DataDir("node-1")
	admin.run(ok, "backup", "create", backup)
	check(t, c.Kill("node-1"))
	check(t, c.Wipe("node-1"))
	for _, given := range []string{c.Path("node-1"), data} {
		const service = 65532
		check(t, os.Chown(given, service, service))
		admin.run(failed, "backup", "seed", backup, c.Path("node-1")).says("as the user that owns")
		check(t, os.Chown(given, 0, 0))
		if left := must(filepath.Glob(filepath.Join(data, "*"))); len(left) > 0 {
			t.Errorf("it left %v", left)
		}
	}
}
