package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	history "github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// install replaces the command at a path, as an operator does. Processes that are running keep the old one.
func install(t *testing.T, binary, path string) {
	check(t, os.Symlink(binary, path+".new"))
	check(t, os.Rename(path+".new", path))
}

// This follows the steps of docs/upgrading.md on a cluster that the previous release made and runs, and goes back once before it finishes.
// That release's clients, agent and command line are in use before, during and after the upgrade, and keys rotate throughout.
func TestUpgradeFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	released, releasedLoad := buildPreviousRelease(t)
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	oldAdmin := newShell(t, filepath.Join(dir, profile.AdminFile)).using(released)
	oldAdmin.run(ok, "init", "--dir", dir, "--rotate-every", "5s")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	oldAdmin.run(ok, "status", "--wait", patience.String(), "--strict")

	record := filepath.Join(t.TempDir(), "record")
	stdin, endLoad := io.Pipe()
	loadShell := oldAdmin.using(releasedLoad)
	loadShell.stdin, loadShell.limit = stdin, bulkPatience
	oldClients := loadShell.spawn(oldAdmin.profile, record, t.TempDir()).willSay("running")
	defer endLoad.Close()
	newClients := c.startLoad()
	newClients.rotateEvery = 5 * time.Second

	profile := filepath.Join(t.TempDir(), "site.toml")
	oldAdmin.run(ok, "enroll", "site", "--write", "site/", "--out", profile)
	site := c.appliance("site/config")
	site.binary, site.profile = released, profile
	agent := site.agent("")
	var applied []string
	inService := func() {
		t.Helper()
		version := strconv.Itoa(len(applied) + 1)
		oldAdmin.with("v"+version).run(ok, "commit", site.object, "-", "--timeout", patience.String())
		applied = append(applied, fmt.Sprintf("%s=v%[1]s", version))
		site.ran(strings.Join(applied, " "))
		newClients.progress()
	}
	inService()

	backup := filepath.Join(t.TempDir(), "before-upgrade")
	oldAdmin.run(ok, "backup", "create", backup)
	current := must(local.Binary())
	newAdmin := oldAdmin.using(current)
	readStores := func() { // The load makes them grow throughout.
		t.Helper()
		reader := newAdmin
		reader.limit = bulkPatience
		reader.run(ok, "status", "--wait", bulkPatience.String(), "--strict")
	}
	roll := func(binary string, machines ...string) {
		t.Helper()
		install(t, binary, installed)
		for _, name := range machines {
			check(t, c.Stop(name))
			check(t, c.Restart(name))
			newAdmin.run(ok, "status", "--wait", patience.String(), "--strict", "--quick")
			if slices.Contains(c.Nodes(), name) { // A rotation is an entry in every log, which both builds must apply alike.
				readStores()
				oldAdmin.run(ok, "keys", "rotate", "--timeout", patience.String())
			}
			inService()
		}
	}
	anchors, nodes := c.Anchors(), c.Nodes()
	roll(current, slices.Concat(anchors, nodes)...)
	newAdmin.run(ok, "keys", "rotate", "--timeout", patience.String())
	newAdmin.enroll("meanwhile", "--write", "meanwhile/").commits("meanwhile/config")
	newAdmin.run(ok, "revoke", "meanwhile", "--timeout", patience.String())
	later := filepath.Join(t.TempDir(), "before-going-back")
	newAdmin.run(ok, "backup", "create", later) // For that, this build writes checkpoints, which the previous release must then read.

	roll(released, slices.Concat(nodes, anchors)...)
	oldAdmin.run(ok, "revocations").says("meanwhile")
	oldAdmin.run(ok, "backup", "verify", later)
	oldAdmin.run(ok, "audit", "site/config").says("sound")

	roll(current, slices.Concat(anchors[1:], nodes[1:])...)
	newAdmin.run(failed, "finish-upgrade", "--timeout", patience.String()).says("upgrade " + anchors[0] + ", " + nodes[0])
	roll(current, anchors[0], nodes[0])
	unfinished := must(c.SaveData("node-3"))
	newAdmin.run(ok, "finish-upgrade", "--timeout", patience.String())
	inService()
	newAdmin.run(ok, "backup", "verify", backup)
	oldAdmin.run(failed, "revoke", "site").says("upgrade the ledgerlock command")

	check(t, endLoad.Close())
	oldClients.exits(ok)
	newClients.finish(3 * len(c.Machines())) // A call that a restart holds up may meet two rotations.
	agent.terminate()
	report := must(history.Files([]string{record}, history.Options{Bound: patience}))
	if t.Log(report); report.Err() != nil {
		t.Error(report.Err())
	}

	// Replicas that had applied an entry differently would disagree, so each node is left out in turn.
	want := oldAdmin.run(ok, "list", "--json").stdout.String()
	for _, name := range c.Nodes() {
		check(t, c.Stop(name))
		if got := newAdmin.run(ok, "list", "--json", "--timeout", patience.String()).stdout.String(); sortedLines(got) != sortedLines(want) {
			t.Errorf("without %s the heads are\n%s\nand with it\n%s", name, got, want)
		}
		check(t, c.Restart(name))
		newAdmin.run(ok, "status", "--wait", patience.String(), "--strict", "--quick")
		readStores()
	}
	check(t, c.Panics())
	for _, name := range c.Machines() {
		if line := regexp.MustCompile(`.*(behind its anchored promise|damaged|wiped|level=ERROR).*`).FindString(c.Log(name)); line != "" {
			t.Errorf("%s did not open its own disk: %s", name, line)
		}
	}

	// The previous release now refuses a node's disk. On a disk from before, it is shut out.
	check(t, c.Stop("node-3"))
	oldAdmin.run(failed, "serve", c.Path("node-3")).says("uses feature level 5")
	check(t, c.RestoreData("node-3", unfinished))
	install(t, released, installed)
	check(t, c.Restart("node-3"))
	eventually(t, "it stops", func() bool { return !c.Running("node-3") && strings.Contains(c.Log("node-3"), "upgrade this node") })
	oldAdmin.with("last").run(ok, "commit", site.object, "-", "--timeout", patience.String())

	// An anchor that is put back is named.
	check(t, c.Stop(anchors[0]))
	check(t, c.Restart(anchors[0]))
	eventually(t, "the status names the anchor", func() bool {
		return slices.Contains(must(c.client().Admin().Status(patient(t))).Faults(), anchors[0]+": upgrade it: its release has feature level 4, and the cluster uses level 5")
	})
}

// The fixture's cluster is at the level before the previous release's, so that release leaves its upgrade unfinished.
func TestANodeDoesNotStartBesideAnUnfinishedUpgrade(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	inOwnNetwork(t, func() {
		var known facts
		dir, installed := unpackFixture(t, filepath.Join(fixtures, "fifth-release.tar.gz"), &known), filepath.Join(t.TempDir(), "ledgerlock")
		admin := newShell(t, filepath.Join(dir, profile.AdminFile))
		admin.run(ok, "renew", dir, "--valid-for", "1d")
		install(t, released, installed)
		c := adopt(t, must(local.LaunchApart(dir, installed, ownMemory(t))))
		c.allAnswer()
		check(t, c.Stop("node-2"))
		data, before := filepath.Join(c.Path("node-2"), folder.DataDir), t.TempDir()
		check(t, local.CopyDir(data, before))
		admin.run(failed, "serve", c.Path("node-2")).says("upgrade to 0.6 is not finished")
		if out, err := exec.Command("diff", "-r", before, data).CombinedOutput(); err != nil {
			t.Errorf("the node has changed its disk: %v: %s", err, out)
		}
	})
}

func sortedLines(text string) string { return strings.Join(slices.Sorted(strings.Lines(text)), "") }

// launchBinary starts the machines in a directory with a command, which is looked up again at each restart.
func launchBinary(t *testing.T, dir, binary string) cluster {
	c := cluster{Cluster: must(local.Launch(dir, binary)), t: t}
	t.Cleanup(func() {
		for _, name := range c.Machines() {
			if t.Failed() {
				t.Logf("--- %s\n%s", name, c.Log(name))
			}
		}
		check(t, c.Close())
	})
	return c
}

func TestAKeyThatThePreviousReleaseHasRevokedIsRefusedOnceItsNotesAreImported(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	dir, installed, key := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock"), filepath.Join(t.TempDir(), "key.pem")
	admin := newShell(t, filepath.Join(dir, profile.AdminFile))
	oldAdmin := admin.using(released)
	request := func(name string) string {
		return file(t, []byte(admin.run(ok, "request", name, "--key-file", key).stdout.String()))
	}
	oldAdmin.run(ok, "init", "--dir", dir, "--nodes", "1", "--shards", "1")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	oldAdmin.run(ok, "status", "--wait", patience.String(), "--strict")
	oldAdmin.enroll("a1", "--request", request("a1"), "--write", "fleet/a1/")
	oldAdmin.run(ok, "revoke", "a1", "--timeout", patience.String())
	backup := t.TempDir()
	oldAdmin.run(ok, "backup", "create", backup)
	rehearsal := admin.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1", "--rehearsal")
	rehearsal.admin().cannotEnroll("a2", "--request", request("a2"), "--write", "fleet/a2/").says("needs a new key")

	install(t, must(local.Binary()), installed)
	for _, name := range slices.Concat(c.Anchors(), c.Nodes()) {
		check(t, c.Stop(name))
		check(t, c.Restart(name))
		admin.run(ok, "status", "--wait", patience.String(), "--strict", "--quick")
	}
	admin.run(ok, "finish-upgrade", "--timeout", patience.String())
	admin.cannotEnroll("a2", "--request", request("a2"), "--write", "fleet/a2/").says("needs a new key")
}
