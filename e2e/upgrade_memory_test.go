package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAMemoryOfThePreviousReleaseEndsOnceARunHasSkippedIt(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	dir, first := t.TempDir(), ownMemory(t)
	newShell(t, filepath.Join(dir, profile.AdminFile)).using(released).run(ok, "init", "--dir", dir)
	run := func(binary, memory string) cluster {
		c := cluster{Cluster: must(local.LaunchApart(dir, binary, memory)), t: t}
		t.Cleanup(func() { check(t, c.Close()) })
		return c
	}
	c := run(released, first)
	check(t, c.WaitHealthy(patient(t)))
	t.Cleanup(func() {
		for _, mark := range must(filepath.Glob("/dev/shm/ledgerlock-ended-" + c.AdminProfile().Credentials.CA.FileTag() + "-*")) {
			check(t, os.Remove(mark))
		}
	})
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { // The very files come back, as from a snapshot of the block device.
		check(t, os.Rename(c.DataDir(name), c.DataDir(name)+".old"))
		return local.CopyDir(c.DataDir(name)+".old", c.DataDir(name))
	})

	c = run(must(local.Binary()), ownMemory(t))
	c.admin().resume("--moved")
	v := c.admin().put("object", "v1")
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error {
		check(t, os.RemoveAll(c.DataDir(name)))
		return os.Rename(c.DataDir(name)+".old", c.DataDir(name))
	})
	run(must(local.Binary()), first).answersNothing("object", v.ID)
}
