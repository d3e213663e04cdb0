package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func TestDataDirectoryInUseOrForeign(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh, other := c.admin(), t.TempDir()
	sh.with("one").run(ok, "commit", "a", "-")
	sh.run(ok, "init", "--dir", other)

	for _, name := range []string{"node-1", "anchor-1"} {
		sh.run(failed, "serve", c.Path(name)).says(c.DataDir(name), "in use by another process")
		check(t, c.Stop(name))
		own := must(c.SaveData(name))

		check(t, c.RestoreData(name, filepath.Join(other, name, folder.DataDir)))
		sh.run(failed, "serve", c.Path(name)).says(c.DataDir(name), "from another cluster")
		check(t, c.RestoreData(name, must(c.SaveData("node-2"))))
		sh.run(failed, "serve", c.Path(name)).says("from another machine: node-2, not " + name)

		check(t, c.RestoreData(name, own))
		path := filepath.Join(c.DataDir(name), folder.MarkerFile)
		newer := folder.Marker{Format: folder.DiskFormat + 1, Cluster: c.AdminProfile().Credentials.CA.Cluster.String(), Machine: name}
		check(t, os.WriteFile(path, newer.Bytes(), 0o600))
		sh.run(failed, "serve", c.Path(name)).says("disk format 2, and this release reads format 1")

		check(t, os.WriteFile(path, []byte("damaged"), 0o600))
		check(t, c.Restart(name))
		check(t, c.WaitHealthy(patient(t)))
	}
	sh.run(ok, "get", "a").says("one")
	sh.run(failed, "get", "a", "--profile", filepath.Join(other, "admin.toml")).says(sh.state, "belongs to cluster")
}

// onSmallDisk returns a wrapper that runs a command with an empty file system of its own at dir.
func onSmallDisk(t *testing.T, dir, options string) []string {
	t.Helper()
	wrapper := []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o ` + options + ` tmpfs "$0" && exec "$@"`, dir}
	if out, err := exec.Command(wrapper[0], append(wrapper[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("a full disk needs Linux's user and mount namespaces: %v %s", err, out)
	}
	return wrapper
}

func TestNodeWithFullDiskRunsOnAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	disk, sh, writer := c.moveToSmallDisk("node-1", "512m"), c.admin(), c.client()
	load := c.startLoad()
	check(t, c.WaitHealthy(patient(t)))

	check(t, os.WriteFile(disk.path("filler"), make([]byte, disk.free()-16<<20), 0o600))
	eventually(t, "the node says so", func() bool { return sh.run(ok, "status").said("short of disk space") })
	for range 64 { // more than it has room for, even with the space that it had set aside
		must(writer.Put(patient(t), "large", incompressible(1<<20)))
	}
	load.progress()
	check(t, os.Remove(disk.path("filler")))
	check(t, c.Kill("node-2")) // so that every commit needs it
	load.progress()
	check(t, c.Restart("node-2"))
	check(t, c.WaitHealthy(patient(t)))
	check(t, c.Crashed())
	load.finish(0)
}

func TestAWipedNodeWaitsForRoomToStart(t *testing.T) {
	t.Parallel()
	c, freed := start(t, local.Options{}), filepath.Join(t.TempDir(), "freed")
	data := c.Path("node-3/data")
	check(t, c.Kill("node-3"))
	fill := `cat /dev/zero >"$0/filler"; (until [ -e '` + freed + `' ] || ! kill -0 $$; do sleep 0.1; done; rm "$0/filler") & exec "$@"`
	check(t, c.Restart("node-3", append(onSmallDisk(t, data, "size=100m"), "sh", "-c", fill, data)...))
	eventually(t, "it waits or ends", func() bool { return strings.Contains(c.Log("node-3"), "waiting for room") || !c.Running("node-3") })
	check(t, os.WriteFile(freed, nil, 0o600))
	check(t, c.Crashed())
	check(t, c.WaitHealthy(patient(t)))
}

func TestClientWithFullDiskSendsNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh, contents := c.admin(), file(t, incompressible(1<<20))
	id := sh.newID()
	sh.wrapper = onSmallDisk(t, sh.state, "size=256k")
	sh.run(failed, "commit", "a", contents, "--id", id).says("no space left on device")
	c.admin().run(closed, "resolve", "a", id)
}

func TestInitOnFullDiskSaysSo(t *testing.T) {
	t.Parallel()
	sh, dir := newShell(t, ""), t.TempDir()
	sh.wrapper = onSmallDisk(t, dir, "size=16k")
	sh.run(failed, "init", "--dir", dir).says("no space left on device")
}
