package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestARestoreFindsOldNodesUnderAnotherCA(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, backup, safe := c.admin(), t.TempDir(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	for _, name := range []string{"admin.toml", "ca.key"} {
		check(t, os.WriteFile(filepath.Join(safe, name), read(c.Path(name)), 0o600))
	}
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "retire")
	restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", c.Path("node-1/root-keys")}
	newShell(t, filepath.Join(safe, "admin.toml")).run(failed, restore...).says("still run", "node-1", "node-2", "node-3")
}

// The nodes have lost their power. With their anchors they would serve again when it returns.
func TestARestoreFindsTheAnchorsOfNodesThatAreOff(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backup := c.admin(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	check(t, c.Stop("node-1"))
	restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", c.Path("node-1/root-keys")}
	admin.run(failed, restore...).says("still run", "stop anchor-1, anchor-2, anchor-3 for good")
	c.each([]string{"anchor-1", "anchor-2", "anchor-3"}, c.Stop)
	admin.run(failed, restore...).says("add --confirm")
}
