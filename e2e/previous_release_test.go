package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// previousRelease is the commit that a rolling upgrade starts from.
const previousRelease = "a6a137e1"

// releaseDir holds that release's source and programs. TestMain makes it and removes it.
var releaseDir string

var errNoHistory = errors.New("this test needs a clone with the history back to " + previousRelease)

// buildPreviousRelease builds it from the repository's history, once for all tests. It returns its command, and a load made of its clients.
func buildPreviousRelease(t *testing.T) (command, load string) {
	long(t) // It compiles every dependency again.
	err := builtPreviousRelease()
	if errors.Is(err, errNoHistory) {
		t.Skip(err)
	}
	check(t, err)
	return filepath.Join(releaseDir, "bin", "ledgerlock"), filepath.Join(releaseDir, "bin", "upgradeload")
}

var builtPreviousRelease = sync.OnceValue(func() error {
	archive := filepath.Join(releaseDir, "source.tar")
	if out, err := exec.Command("git", "-C", "..", "archive", "--output", archive, previousRelease).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %w: %s", errNoHistory, err, out)
	}
	if out, err := exec.Command("tar", "-xf", archive, "-C", releaseDir).CombinedOutput(); err != nil {
		return fmt.Errorf("unpacking %s: %w: %s", previousRelease, err, out)
	}
	if err := os.CopyFS(releaseDir, os.DirFS("testdata/upgradeload")); err != nil {
		return err
	}
	// With -trimpath, Go's build cache serves every run, wherever its source was unpacked.
	build := exec.Command("go", "build", "-C", releaseDir, "-trimpath", "-buildvcs=false", "-o", "bin/", "./cmd/ledgerlock", "./cmd/upgradeload")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // Releases are built so, and their dependencies are then compiled only once.
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w: %s", previousRelease, err, out)
	}
	return nil
})
