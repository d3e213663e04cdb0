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
	history "github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

// release is a commit that was released, and the folder that has its fault tests.
type release struct{ commit, faults string }

var (
	// firstRelease defines version 1 of every format.
	firstRelease = release{"9e0e394", "internal/faults"}
	// secondRelease defines feature level 1 and disk format 101.
	secondRelease = release{"85b3449", "internal/testing/faults"}
)

func buildFirstRelease(t *testing.T) (command, load string) { return firstRelease.build(t) }

// build builds a release from the repository's history. It returns its command, and a load made of its clients.
func (r release) build(t *testing.T) (command, load string) {
	source, bin := t.TempDir(), t.TempDir()
	archive := filepath.Join(t.TempDir(), "source.tar")
	if out, err := exec.Command("git", "-C", "..", "archive", "--output", archive, r.commit).CombinedOutput(); err != nil {
		t.Skipf("this test needs a clone with the history back to %s: %v: %s", r.commit, err, out)
	}
	tar(t, "-xf", archive, "-C", source)
	check(t, os.CopyFS(filepath.Join(source, r.faults), os.DirFS("testdata/upgradeload/internal/faults")))
	check(t, os.Mkdir(filepath.Join(source, "cmd/upgradeload"), 0o700))
	main := strings.Replace(textOf("testdata/upgradeload/cmd/upgradeload/main.go"), firstRelease.faults, r.faults, 1)
	check(t, os.WriteFile(filepath.Join(source, "cmd/upgradeload/main.go"), []byte(main), 0o600))
	// With -trimpath, Go's build cache serves every run, wherever its source was unpacked.
	build := exec.Command("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", bin, "./cmd/ledgerlock", "./cmd/upgradeload")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v: %s", r.commit, err, out)
	}
	return filepath.Join(bin, "ledgerlock"), filepath.Join(bin, "upgradeload")
}

// install replaces the command at a path, as an operator does. Processes that are running keep the old one.
func install(t *testing.T, binary, path string) {
	check(t, os.Symlink(binary, path+".new"))
	check(t, os.Rename(path+".new", path))
}

func TestUpgradeFromTheFirstRelease(t *testing.T)  { upgradeFrom(t, firstRelease) }
func TestUpgradeFromTheSecondRelease(t *testing.T) { upgradeFrom(t, secondRelease) }

// upgradeFrom follows the steps of docs/upgrading.md on a cluster that a release made and runs.
// That release's clients, agent and command line are in use before, during and after the upgrade, and keys rotate throughout.
func upgradeFrom(t *testing.T, old release) {
	t.Parallel()
	released, releasedLoad := old.build(t)
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	oldAdmin := newShell(t, filepath.Join(dir, profile.AdminFile)).using(released)
	oldAdmin.run(ok, "init", "--dir", dir, "--rotate-every", "5s")
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	oldAdmin.run(ok, "status", "--wait", patience.String(), "--strict")

	record := filepath.Join(t.TempDir(), "record")
	stdin, endLoad := io.Pipe()
	loadShell := oldAdmin.using(releasedLoad)
	loadShell.stdin = stdin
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
	install(t, must(local.Binary()), installed)
	newAdmin := oldAdmin.using(installed)
	for _, name := range slices.Concat(c.Anchors(), c.Nodes()) {
		check(t, c.Stop(name))
		check(t, c.Restart(name))
		newAdmin.run(ok, "status", "--wait", patience.String(), "--strict")
		// A rotation is an entry in every log, which both builds must apply alike.
		oldAdmin.run(ok, "keys", "rotate", "--timeout", patience.String())
		inService()
	}
	newAdmin.run(ok, "backup", "verify", backup)

	check(t, endLoad.Close())
	oldClients.exits(ok)
	newClients.finish(len(c.Machines())) // A call that a restart holds up may meet two rotations.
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
		newAdmin.run(ok, "status", "--wait", patience.String(), "--strict")
	}
	check(t, c.Panics())
	for _, name := range c.Machines() {
		if line := regexp.MustCompile(`.*(behind its anchored promise|damaged|wiped|level=ERROR).*`).FindString(c.Log(name)); line != "" {
			t.Errorf("%s did not open its own disk: %s", name, line)
		}
	}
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
