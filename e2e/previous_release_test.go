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
const previousRelease = "78c07d8e"

// releaseDir holds that release's source and programs. TestMain makes it and removes it.
var releaseDir string

var errNoHistory = errors.New("this test needs a clone with the history back to " + previousRelease)

var previousBuild = sync.OnceValue(func() error { return compileRelease(previousRelease) })

// buildPreviousRelease builds it from the repository's history, once for all tests. It returns its command, and a load made of its clients.
func buildPreviousRelease(t *testing.T) (command, load string) {
	long(t) // It compiles every dependency again.
	err := previousBuild()
	if errors.Is(err, errNoHistory) {
		t.Skip(err)
	}
	check(t, err)
	bin := filepath.Join(releaseDir, previousRelease, "bin")
	return filepath.Join(bin, "ledgerlock"), filepath.Join(bin, "upgradeload")
}

func compileRelease(commit string) error {
	source := filepath.Join(releaseDir, commit)
	archive := source + ".tar"
	if out, err := exec.Command("git", "-C", "..", "archive", "--prefix", commit+"/", "--output", archive, commit).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %w: %s", errNoHistory, err, out)
	}
	if out, err := exec.Command("tar", "-xf", archive, "-C", releaseDir).CombinedOutput(); err != nil {
		return fmt.Errorf("unpacking %s: %w: %s", commit, err, out)
	}
	if err := os.CopyFS(source, os.DirFS("testdata/upgradeload")); err != nil {
		return err
	}
	// With -trimpath, Go's build cache serves every run, wherever its source was unpacked.
	build := exec.Command("go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", "bin/", "./cmd/ledgerlock", "./cmd/upgradeload")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // Releases are built so, and their dependencies are then compiled only once.
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w: %s", commit, err, out)
	}
	return nil
}
