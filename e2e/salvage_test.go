package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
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

// onReadOnlyDisk returns a wrapper that runs a command with dir mounted read-only.
func onReadOnlyDisk(t *testing.T, dir string) []string {
	t.Helper()
	wrapper := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"`, dir}
	if out, err := exec.Command(wrapper[0], append(wrapper[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("a read-only disk needs Linux's user and mount namespaces: %v %s", err, out)
	}
	return wrapper
}

func TestASalvageReadsAStoreThatIsAsideOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	admin, wrapper := c.admin(), onReadOnlyDisk(t, c.DataDir("node-1"))
	writer, last := c.client(), uint64(0)
	for i := range 5 {
		last = must(writer.Put(patient(t), fmt.Sprint("site/", i), []byte("kept"))).Receipt.Index
	}
	c.awaitStored("node-1", last)
	c.each(c.Nodes(), c.Kill)
	store := filepath.Join(c.DataDir("node-1"), "store", "shard-1")
	check(t, os.Rename(store, store+".damaged"))
	c.each(must(filepath.Glob(filepath.Join(c.DataDir("node-1"), "log", "*.log"))), os.Remove) // so that nothing else has the objects

	check(t, c.Restart("node-1", wrapper...))
	eventually(t, "status names the disk", func() bool { return admin.run(failed, "status").said("read-only") })
	var report struct {
		Parts []struct{ Objects int }
	}
	check(t, json.Unmarshal([]byte(admin.run(ok, "backup", "create", t.TempDir(), "--salvage", "--json").stdout.String()), &report))
	if p := report.Parts[0]; p.Objects != 5 {
		t.Errorf("%+v, want 5 objects", p)
	}

	check(t, c.Kill("node-1"))
	for _, manifests := range []string{"MANIFEST-*", "manifest-copy-*"} {
		c.each(must(filepath.Glob(filepath.Join(store+".damaged", manifests))), os.Remove)
	}
	check(t, c.Restart("node-1", wrapper...))
	if salvage := admin.run(ok, "backup", "create", t.TempDir(), "--salvage"); salvage.says("NOT READ", "node-1's store that is aside", "incomplete").said("intact") {
		t.Errorf("it passes for whole: %s", salvage)
	}
}
