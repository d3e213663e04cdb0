package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func TestNodeRepairsItselfUnderLoad(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(c cluster, saved string) error{
		"restored": func(c cluster, saved string) error { return c.RestoreData("node-1", saved) },
		"wiped":    func(c cluster, _ string) error { return c.Wipe("node-1") },
		"missing":  func(c cluster, _ string) error { return os.RemoveAll(c.DataDir("node-1")) },
		"corrupt": func(c cluster, _ string) error {
			return filepath.WalkDir(c.DataDir("node-1"), func(path string, entry os.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				return os.WriteFile(path, []byte(strings.Repeat("garbage ", 1000)), 0o600)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{})
			load := c.startLoad()
			saved := must(c.SaveData("node-1"))
			// With node-2 away, node-1 is needed for every commit, so its saved copy lacks promises.
			check(t, c.Kill("node-2"))
			load.progress()
			check(t, c.Restart("node-2"))
			check(t, c.WaitHealthy(patient(t)))

			check(t, c.Kill("node-1"))
			check(t, damage(c, saved))
			logged := len(c.Log("node-1"))
			check(t, c.Restart("node-1"))
			load.progress()
			check(t, c.WaitHealthy(patient(t)))
			if !strings.Contains(c.Log("node-1")[logged:], "adopted a log") {
				t.Error("the node joined without a repair")
			}
			if at := strings.Index(c.Log("node-1"), "its disk is behind"); at < logged {
				t.Errorf("the node must warn of its disk after the damage, and only then:\n%s", c.Log("node-1"))
			}

			// The repaired node is needed for every majority from here on.
			check(t, c.Kill("node-3"))
			load.progress()
			load.finish(0)
		})
	}
}

func TestEveryNodeRestoredRefusesUntilGoodDisksReturn(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	load := c.startLoad()
	killAndSave := func() map[string]string {
		c.each(c.Nodes(), c.Kill)
		saved := map[string]string{}
		for _, name := range c.Nodes() {
			saved[name] = must(c.SaveData(name))
		}
		return saved
	}
	putBack := func(saved map[string]string, names []string) {
		c.each(names, c.Kill)
		c.each(names, func(name string) error { return c.RestoreData(name, saved[name]) })
		c.each(names, c.restart)
	}
	old := killAndSave()
	c.each(c.Nodes(), c.restart)
	load.progress()
	check(t, c.WaitHealthy(patient(t)))
	load.stop()
	good := killAndSave()

	putBack(old, c.Nodes())
	// This client has no proof of anything, so the refusal is the cluster's own.
	sh, object := c.admin(), load.writers[0].object
	eventually(t, "status names the stale replicas", func() bool { return sh.run(failed, "status").said("stale") })
	refused := []*command{
		c.admin().spawn("get", object, "--timeout", "3s"),
		c.admin().spawn("log", object, "--timeout", "3s"),
		c.admin().spawn("resolve", object, load.writers[0].committed[len(load.writers[0].committed)-1].ID.String(), "--timeout", "3s"),
		c.admin().with("x").spawn("commit", "another", "-", "--timeout", "3s"),
	}
	for _, cmd := range refused {
		if code := cmd.code(); code != failed && code != unknown {
			t.Errorf("a rolled-back cluster answered with exit code %d: %s", code, cmd)
		}
	}
	sh.run(failed, "status")

	putBack(good, c.Nodes()[:2])
	sh.run(ok, "status", "--wait", patience.String())
	load.finish(0)
	sh.with("after").run(ok, "commit", object, "-")
}

func TestClusterComesBackAfterEveryProcessIsKilled(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	load := c.startLoad()
	for range 2 {
		c.each(c.Machines(), c.Kill)
		c.each(c.Machines(), c.restart)
		load.progress()
		check(t, c.WaitHealthy(patient(t)))
	}
	load.finish(0)
}

func TestRestoredClientLearnsWhatCommitted(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh, restored := c.admin(), c.admin()
	sh.with("one").run(ok, "commit", "a", "-")
	check(t, local.CopyDir(sh.state, restored.state))
	forgotten := sh.with("two").run(ok, "commit", "a", "-", "--json").verdict("committed")

	if v := restored.run(ok, "reconcile", "a", "--json").verdict("committed"); v.ID != forgotten.ID || v.Receipt.Version != 2 {
		t.Fatalf("reconcile reported %+v, want %+v", v, forgotten)
	}
	if again := restored.run(ok, "reconcile", "a", "--json").verdicts(); len(again) != 0 {
		t.Fatalf("a second reconcile reported %+v", again)
	}
}

func TestALaterRestoreTellsOfWhatAnEarlierOneHasServed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, backup := c.admin(), t.TempDir()
	admin.put("config", "kept")
	admin.run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.Kill)
	restore := func() string {
		args := []string{"restore", "--from", backup, "--dir", t.TempDir(), "--root-keys", filepath.Join(c.Path("node-1"), "root-keys")}
		admin.run(ok, append(args, oldClusterIsOff, "--confirm", admin.token(args...))...)
		return args[4]
	}
	earlier := launch(t, restore())
	admin.profile = earlier.Path("admin.toml")
	lost := admin.put("config", "lost")
	earlier.each(earlier.Machines(), earlier.Kill)

	started := launch(t, restore())
	if slices.ContainsFunc(started.Machines(), func(name string) bool { return slices.Contains(earlier.Machines(), name) }) {
		t.Errorf("%v could pass for one of %v", started.Machines(), earlier.Machines())
	}
	admin.profile = started.Path("admin.toml")
	admin.learnsOfLoss("config", lost)

	// Its own backup seeds a wiped node, which has to learn the cluster's date first.
	own, node := t.TempDir(), started.Nodes()[0]
	admin.run(ok, "backup", "create", own)
	check(t, errors.Join(started.Kill(node), started.Wipe(node)))
	admin.run(failed, "backup", "seed", backup, started.Path(node)).says("not a node of the cluster")
	admin.run(ok, "backup", "seed", own, started.Path(node))
	check(t, errors.Join(started.restart(node), started.WaitHealthy(patient(t))))
	if strings.Contains(started.Log(node), "from another cluster") {
		t.Errorf("the seed was refused:\n%s", started.Log(node))
	}
	admin.run(ok, "audit")
}

func TestOneTopologyFileServesThroughAReplacementAndARestore(t *testing.T) {
	t.Parallel()
	ports := must(topology.ReservePorts(8))
	defer ports.Release()
	c, backup := startZoned(t, ports.Addresses), t.TempDir()
	c.admin().run(ok, "backup", "create", backup)
	grown := zoned(t, ports.Addresses[:7])
	c.resize(ok, "node", "add", "--topology", grown).says("node-4")
	check(t, c.Adopt())
	c.resize(ok, "node", "remove", "node-1", "--folder-destroyed")
	c.resize(failed, "node", "add", "--topology", grown).says("skipping the node at "+ports.Addresses[3], "no new node")

	// The backup has never heard of node-4.
	c.each([]string{"node-1", "node-2", "node-3"}, c.Kill)
	admin, dir := newShell(t, c.Path("admin.toml")), t.TempDir()
	restore := []string{"restore", "--from", backup, "--dir", dir, "--root-keys", c.Path("node-1/root-keys"), "--topology", grown}
	admin.run(failed, restore...).says("still run", "stop node-4 for good")
	c.each(append(c.Anchors(), "node-4"), c.Kill)

	// Mistakes show before anything is confirmed.
	admin.run(failed, append(restore, "--dir", c.Path(""))...).says("exists already")
	admin.run(failed, append(restore, "--topology", file(t, nil))...).says("no [[node]]")
	admin.run(failed, restore[:7]...).says("development cluster on loopback")
	admin.run(failed, restore...).says("It will be at " + ports.Addresses[3])
	admin.run(ok, append(restore, oldClusterIsOff, "--confirm", admin.token(restore...))...)

	restored := launch(t, dir)
	restored.resize(failed, "node", "remove", "node-2").says("did you mean node-2-")
	restored.resize(failed, "anchor", "replace", "anchor-2").says("did you mean anchor-2-")
	restored.resize(ok, "node", "add", "--topology", zoned(t, ports.Addresses)).says("is at " + ports.Addresses[7])
}

// Two restores of one backup would otherwise give them the same names.
func TestMachinesThatAreAddedAfterARestoreGetItsTag(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, backup, dir := c.admin(), t.TempDir(), t.TempDir()
	admin.run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.Kill)
	restore := []string{"restore", "--from", backup, "--dir", dir, "--root-keys", c.Path("node-1/root-keys")}
	admin.run(ok, append(restore, oldClusterIsOff, "--confirm", admin.token(restore...))...)

	restored := launch(t, dir)
	tag := strings.TrimPrefix(restored.Nodes()[0], "node-1")
	restored.resize(ok, "node", "add")
	restored.resize(ok, "node", "add", "--name", "oslo")
	restored.resize(ok, "node", "add", "--name", "bonn"+tag) // as a try that was cut short advises
	restored.resize(ok, "anchor", "add", "east")
	nodes, anchors, err := folder.List(dir)
	check(t, err)
	got, want := strings.Join(slices.Concat(nodes, anchors), " "), "bonn* node-1* node-2* node-3* node-7* oslo* anchor-1* anchor-2* anchor-3* anchor-4* anchor-5* anchor-6*"
	if want = strings.ReplaceAll(want, "*", tag); got != want {
		t.Errorf("the machines are %s, want %s", got, want)
	}
}
