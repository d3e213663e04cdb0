package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// All machines go back at once, so none can repair itself from a peer that still runs this build.
func TestThePreviousReleaseOpensWhatThisBuildHasWritten(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	oldAdmin := newShell(t, filepath.Join(dir, profile.AdminFile)).using(released)
	oldAdmin.run(ok, "init", "--dir", dir)
	install(t, must(local.Binary()), installed)
	c := launchBinary(t, dir, installed)
	c.admin().resume() // Nothing shows that an earlier release's folders are no copies.
	oldAdmin.run(ok, "status", "--wait", patience.String(), "--strict")

	const versions = 40 // The store then has milestones.
	writer := c.client()
	contents := func(version int) []byte { return bytes.Repeat([]byte(fmt.Sprint(version, " ")), 1000) }
	for version := 1; version <= versions; version++ {
		for _, object := range []string{"a", "b", "c"} {
			must(writer.Put(patient(t), object, contents(version)))
		}
	}
	eventually(t, "every store has had a checkpoint", func() bool {
		stores := must(filepath.Glob(filepath.Join(dir, "node-*", folder.DataDir, "store", "shard-*")))
		return len(stores) > 0 && !slices.ContainsFunc(stores, func(store string) bool { return must(filepath.Glob(filepath.Join(store, "*.sst"))) == nil })
	})
	oldAdmin.run(ok, "keys", "rotate", "--timeout", patience.String())
	want := oldAdmin.run(ok, "list", "--json").stdout.String()

	for _, name := range append(c.Nodes(), c.Anchors()...) {
		check(t, c.Stop(name))
	}
	install(t, released, installed)
	for _, name := range c.Machines() {
		check(t, c.Restart(name))
	}
	oldAdmin.run(ok, "status", "--wait", patience.String(), "--strict")
	if got := oldAdmin.run(ok, "list", "--json").stdout.String(); sortedLines(got) != sortedLines(want) {
		t.Errorf("the heads are\n%s\nand were\n%s", got, want)
	}
	for _, version := range []int{1, 16, 17, versions} {
		if got := oldAdmin.run(ok, "get", "b", "--version", fmt.Sprint(version)).stdout.String(); got != string(contents(version)) {
			t.Errorf("version %d has other contents", version)
		}
	}
	oldAdmin.with("next").run(ok, "commit", "b", "-", "--timeout", patience.String())
	check(t, c.Panics())
	for _, name := range c.Machines() {
		if line := regexp.MustCompile(`.*(behind its anchored promise|damaged|wiped|level=ERROR).*`).FindString(c.Log(name)); line != "" {
			t.Errorf("%s did not open its own disk: %s", name, line)
		}
	}
}
