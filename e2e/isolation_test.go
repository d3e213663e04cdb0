package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAStoreThatDoesNotOpenStopsNoOtherShard(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, client, objects := c.admin(), c.client(), map[uint32]string{}
	for i := 0; len(objects) < 2; i++ {
		name := fmt.Sprint("site/", i)
		objects[must(client.Put(patient(t), name, []byte("kept"))).Receipt.Shard] = name
	}
	check(t, c.Stop("node-1"))
	store, away := filepath.Join(c.DataDir("node-1"), "store", "shard-2"), c.Path("away")
	check(t, os.Rename(store, away))
	check(t, os.WriteFile(store, nil, 0o600))
	check(t, c.Restart("node-1"))

	admin.put(objects[1], "served")
	eventually(t, "status names the failure", func() bool { return admin.run(failed, "status").said("failed, and will be tried again") })
	admin.run(ok, "backup", "create", t.TempDir(), "--shard", "1")

	check(t, c.Pause("node-1")) // so that it does not find the place empty
	check(t, os.Remove(store))
	check(t, os.Rename(away, store))
	check(t, c.Resume("node-1"))
	check(t, c.WaitHealthy(patient(t)))
	admin.holds(objects[2], "kept")
}
