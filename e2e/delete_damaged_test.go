package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnObjectWhoseContentsAreDamagedCanBeDeleted(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	sh := c.admin()
	sh.with(strings.Repeat("x", 1<<20)).run(ok, "commit", "a", "-", "--no-compress")
	sh.run(ok, "backup", "create", filepath.Join(t.TempDir(), "backup"))
	check(t, c.Stop("node-1"))
	check(t, filepath.Walk(c.DataDir("node-1"), func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Size() > 1<<20 { // The contents may be in the log, in a table, or in both.
			flipByte(t, path, 1<<19)
		}
		return err
	}))
	check(t, c.Restart("node-1"))
	sh.run(failed, "get", "a").says("damaged on every replica")
	sh.run(ok, "delete", "a")
	sh.run(failed, "get", "a").says("deleted")
}
