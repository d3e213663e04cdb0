package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func TestADiskWithoutInodesIsAFullDisk(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	disks, sh := c.moveNodesToSmallDisks("600m,nr_inodes=600"), c.admin()
	id := sh.newID()
	sh.with("one").run(ok, "commit", "a", "-", "--id", id)
	for _, d := range disks {
		check(t, os.Mkdir(d.path("litter"), 0o700))
		var err error
		for i := 0; err == nil; i++ {
			err = os.WriteFile(d.path(fmt.Sprint("litter/", i)), nil, 0o600)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	eventually(t, "every node is short of inodes", func() bool {
		status, err := newClient(t, c.AdminProfile()).Admin().Status(patient(t))
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return !strings.Contains(n.Problem, "inodes free") })
	})
	c.servesAllButCommits(id)
	for _, d := range disks {
		check(t, os.RemoveAll(d.path("litter")))
	}
	sh.with("two").run(ok, "commit", "a", "-", "--timeout", patience.String())
	check(t, c.Crashed())
}

func TestANodeWhoseDiskIsNotMountedDoesNotStart(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	d := c.moveToSmallDisk("node-1", "64m")
	check(t, c.WaitHealthy(patient(t)))
	check(t, c.Stop("node-1"))
	check(t, os.Remove(filepath.Join(c.DataDir("node-1"), folder.MarkerFile))) // This was left under the mount.
	c.admin().run(failed, "serve", c.Path("node-1")).says("mount that disk")
	d.restart()
	check(t, c.WaitHealthy(patient(t)))
}
