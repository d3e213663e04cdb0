package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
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
	outdated := newShell(t, filepath.Join(safe, "admin.toml"))
	outdated.run(failed, restore...).says("CA has been replaced")
	outdated.run(failed, append(restore, "--use-replaced-ca")...).says("still run", "node-1", "node-2", "node-3")
}

// The nodes have lost their power. With their anchors they would serve again when it returns.
func TestARestoreFindsTheAnchorsOfNodesThatAreOff(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backup := c.admin(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	check(t, c.Stop("node-1"))
	restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", c.Path("node-1/root-keys")}
	admin.run(failed, restore...).says("It will retire anchor-1, anchor-2, anchor-3 for good")
	c.each([]string{"anchor-1", "anchor-2", "anchor-3"}, c.Stop)
	admin.run(failed, restore...).says("add --confirm", oldClusterIsOff)
}

func TestARestoreFindsAnAnchorThatHasMovedSinceTheBackup(t *testing.T) {
	t.Parallel()
	ports := must(topology.ReservePorts(2))
	defer ports.Release()
	c := start(t, local.Options{Nodes: 1})
	admin, backup := c.admin(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	check(t, c.Stop("anchor-2"))
	c.resize(ok, "anchor", "replace", "anchor-2", "--address", ports.Addresses[0])
	check(t, c.restart("anchor-2"))
	eventually(t, "the anchor listens at its new address", func() bool {
		return bytes.Contains(must(os.ReadFile(c.LogPath("anchor-2"))), []byte("address="+ports.Addresses[0]))
	})
	c.each([]string{"node-1", "anchor-1", "anchor-3"}, c.Stop)
	restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", c.Path("node-1/root-keys")}
	admin.run(failed, restore...).says("retire anchor-2 for good")

	c.loseRecord()
	restore = append(restore, recordIsLost)
	admin.run(failed, restore...).says("add --confirm")
	known := filepath.Join(t.TempDir(), "topology.toml")
	check(t, os.WriteFile(known, fmt.Appendf(nil, "development = true\n[[node]]\naddress = %q\n[[anchor]]\naddress = %q\n", ports.Addresses[1], ports.Addresses[0]), 0o600))
	admin.run(failed, append(restore, "--topology", known)...).says("retire anchor-2 for good")
}

// Neither the backup nor the profile has the anchors' new addresses, and no command of the admin's has changed the map.
func TestARestoreFindsAnchorsThatWereMovedOffline(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backup := c.admin(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	restore := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", c.Path("node-1/root-keys")}
	c.move()
	check(t, c.Stop("node-1"))
	admin.run(failed, restore...).says("retire anchor-1, anchor-2, anchor-3 for good")
	check(t, c.Restart("node-1"))
	c.flawless()

	// A status tells an admin whose profile was changed by hand.
	check(t, os.RemoveAll(c.Path("ca.register")))
	admin.run(failed, restore...).says("stop node-1 for good")
	admin.run(ok, "status")
	check(t, c.Stop("node-1"))
	admin.run(failed, restore...).says("retire anchor-1, anchor-2, anchor-3 for good")
}
