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
const previousRelease = "3826729f"

// releaseBeforeRecord is the last one without the admins' record. Tests have it store what no fixture has.
const releaseBeforeRecord = "78c07d8e"

// releaseDir holds those releases' sources and programs. TestMain makes it and removes it.
var releaseDir string

var errNoHistory = errors.New("this test needs a clone with the history back to " + releaseBeforeRecord)

var releaseBuilds = map[string]func() error{
	previousRelease:     sync.OnceValue(func() error { return compileRelease(previousRelease) }),
	releaseBeforeRecord: sync.OnceValue(func() error { return compileRelease(releaseBeforeRecord) }),
}

func buildPreviousRelease(t *testing.T) (command, load string) {
	return buildRelease(t, previousRelease)
}

// buildRelease builds one from the repository's history, once for all tests. It returns its command, and a load made of its clients.
func buildRelease(t *testing.T, commit string) (command, load string) {
	long(t) // It compiles every dependency again.
	err := releaseBuilds[commit]()
	if errors.Is(err, errNoHistory) {
		t.Skip(err)
	}
	check(t, err)
	bin := filepath.Join(releaseDir, commit, "bin")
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
