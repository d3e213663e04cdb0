package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func (s shell) hasShards(want int) {
	s.t.Helper()
	if list := s.run(ok, "shard", "list", "--wait", "--json"); strings.Count(list.stdout.String(), `"id"`)-1 != want {
		s.t.Fatalf("want %d shards: %s", want, list)
	}
}

func TestASplitThatIsRepeatedSplitsOnce(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.redirected(`>"$0"`, "/dev/full").run(failed, "shard", "split", "2")
	admin.run(ok, "shard", "split", "2")
	admin.hasShards(3)
	admin.run(ok, "shard", "split", "2")
	admin.hasShards(4)
}

func TestAddingNodesAgainWritesTheFolderThatWasCutShort(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	status, ports := must(c.client().Admin().Status(patient(t))), must(topology.ReservePorts(2))
	defer ports.Release()
	text := "development = true\n"
	for _, address := range append([]string{status.Nodes[0].Address}, ports.Addresses...) {
		text += fmt.Sprintf("[[node]]\naddress = %q\n", address)
	}
	for _, a := range status.Anchors {
		text += fmt.Sprintf("[[anchor]]\naddress = %q\n", a.Address)
	}
	add := []string{"node", "add", "--topology", file(t, []byte(text))}
	// A limit on the size of files lets the command change the map, but write no folder.
	limited := c.admin()
	limited.wrapper = []string{"/bin/sh", "-c", `ulimit -f 0; exec "$@"`, "sh"}
	limited.run(failed, add...).says("Run it again")
	c.admin().run(ok, add...)
	for _, name := range []string{"node-2", "node-3"} {
		must(os.Stat(filepath.Join(c.Path(name), "machine.toml")))
	}
	c.admin().run(failed, add...).says("no new node")
}

func TestAddingAnchorsAgainWritesTheFoldersThatWereCutShort(t *testing.T) {
	t.Parallel()
	c, ports := start(t, local.Options{Nodes: 1}), must(topology.ReservePorts(3))
	defer ports.Release()
	add := append([]string{"anchor", "add", "b"}, ports.Addresses...)
	limited := c.admin()
	limited.wrapper = []string{"/bin/sh", "-c", `ulimit -f 0; exec "$@"`, "sh"}
	limited.run(failed, add...).says("The set is in the map")
	c.admin().run(failed, "anchor", "add", "b", ports.Addresses[1], ports.Addresses[0], ports.Addresses[2]).says("never changes its size")
	c.admin().run(ok, add...)
	for i, name := range []string{"anchor-4", "anchor-5", "anchor-6"} {
		if got := must(folder.Read(c.Path(name))).Listen; got != ports.Addresses[i] {
			t.Errorf("%s listens on %q, want %s", name, got, ports.Addresses[i])
		}
	}
	// A folder that has gone to its host is not written again.
	check(t, os.RemoveAll(c.Path("anchor-4")))
	c.admin().run(failed, add...).says("never changes its size")
}

func TestANewAnchorNeverGetsARemovedOnesName(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1, Anchors: 3}).admin()
	ports := must(topology.ReservePorts(3))
	defer ports.Release()
	add := func(set string) *command {
		return admin.run(ok, append([]string{"anchor", "add", set, "--dir", t.TempDir(), "--profile", admin.profile}, ports.Addresses...)...)
	}
	add("b").says("anchor-4")
	admin.run(ok, "anchor", "remove", "anchor-4", "anchor-5", "anchor-6")
	add("c").says("anchor-7", "anchor-8", "anchor-9")
}

func TestARemovalThatOutlastsANewCAKeepsTheNewProfile(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	removal := must(deploy.NewResizer(admin.profile))
	defer removal.Close()
	admin.run(ok, "keys", "ca", "rotate")
	gone := c.AdminProfile().Addresses[0]
	check(t, removal.Forget(patient(t), gone))
	admin.run(ok, "status", "--wait", patience.String())
	if strings.Contains(textOf(admin.profile), gone) {
		t.Errorf("the profile still has %s", gone)
	}
}
