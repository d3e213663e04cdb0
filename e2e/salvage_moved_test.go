package e2e

import (
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// With the anchors gone, the control group can't record the move.
func TestASalvageReadsDisksThatHaveMovedToNewHosts(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, Shards: 1})
	admin := c.admin()
	admin.put("config", "kept")
	to, _ := c.newAddresses(c.Nodes()...)
	c.each(slices.Concat(c.Nodes(), c.Anchors()), c.Stop)
	newShell(t, "").run(ok, "move", c.Path("node-1"), c.Path("admin.toml"), "--topology", to)
	c.each(c.Nodes(), c.restart)
	if salvage := admin.run(ok, "backup", "create", t.TempDir(), "--salvage"); salvage.says("salvaged").said("EMPTY") {
		t.Errorf("it did not read the disk: %s", salvage)
	}
}
