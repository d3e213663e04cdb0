package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestARefusedSplitDoesNotSwallowALaterOne(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1, ElectionTimeout: 2 * time.Second}) // A node that is slower than that to report its room is taken to have some.
	disk, admin := c.moveToSmallDisk("node-1", "128m"), c.admin()
	check(t, c.WaitHealthy(patient(t)))
	short := func() bool {
		status := admin.spawn("status")
		return status.code() == failed && status.said("short of disk space")
	}
	check(t, os.WriteFile(disk.path("filler"), make([]byte, disk.free()-24<<20), 0o600))
	eventually(t, "the node is short of space", short)
	admin.run(failed, "shard", "split", "2").says("too little disk space")
	check(t, os.Remove(disk.path("filler")))
	admin.run(ok, "status", "--wait", patience.String())
	c.resize(ok, "shard", "split", "--to", "4")
	admin.run(ok, "shard", "split", "2")
	admin.hasShards(5)
}
