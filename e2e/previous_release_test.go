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

const (
	// previousRelease is the commit that a rolling upgrade starts from.
	previousRelease = "bdfd0c5a"
	// level1Release is the last one with feature level 1.
	level1Release = "a6a137e1"
)

// releaseDir holds those releases' source and programs. TestMain makes it and removes it.
var releaseDir string

var errNoHistory = errors.New("this test needs a clone with the history back to " + level1Release)

var releaseBuilds = map[string]func() error{
	previousRelease: sync.OnceValue(func() error { return compileRelease(previousRelease) }),
	level1Release:   sync.OnceValue(func() error { return compileRelease(level1Release) }),
}

func buildPreviousRelease(t *testing.T) (command, load string) {
	return buildRelease(t, previousRelease)
}

// buildRelease builds a release from the repository's history, once for all tests. It returns its command, and a load made of its clients.
func buildRelease(t *testing.T, commit string) (command, load string) {
	long(t) // It compiles every dependency again.
	err := releaseBuilds[commit]()
	if errors.Is(err, errNoHistory) {
		t.Skip(err)
	}
	check(t, err)
	return filepath.Join(releaseDir, commit, "bin", "ledgerlock"), filepath.Join(releaseDir, commit, "bin", "upgradeload")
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
