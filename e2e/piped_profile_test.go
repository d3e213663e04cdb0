package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

func TestCommandsTakeAProfileThroughAPipe(t *testing.T) {
	t.Parallel()
	c, home, ports := start(t, local.Options{Nodes: 1}), t.TempDir(), must(topology.ReservePorts(1))
	defer ports.Release()
	piped := c.admin()
	piped.wrapper = []string{
		"/bin/sh", "-c", `cd "$1" && export LEDGERLOCK_CA_KEY="$2" && shift 2 && cat "$0" | "$@" --profile /dev/fd/0`, piped.profile, home, c.Path("ca.key"),
	}

	piped.run(ok, "enroll", "gone", "--read", "gone/", "--out", c.Path("gone.toml")).says("the keys can't be noted in ca.register")
	piped.run(ok, "retention", "--history", "30d")
	piped.run(ok, "revoke", "gone").says("Revoked")
	piped.run(ok, "shard", "list")

	keys := filepath.Join(c.Path("node-1"), "root-keys")
	piped.run(failed, "restore", "--from", t.TempDir(), "--dir", t.TempDir(), "--root-keys", keys).says("not a plain file")
	add := []string{"node", "add", "--address", ports.Addresses[0], "--root-keys", keys}
	for _, args := range [][]string{add, {"anchor", "add", "b"}, {"anchor", "replace", "anchor-1"}} {
		piped.run(failed, args...).says("give --dir")
	}
	piped.run(ok, append(add, "--dir", t.TempDir())...).says("node-2", "add the new addresses")
	if left := must(os.ReadDir(home)); len(left) > 0 {
		t.Errorf("the commands left %v in their working directory", left)
	}
}
