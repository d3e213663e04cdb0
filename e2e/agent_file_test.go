package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func (a *appliance) fileHolds(want string) {
	a.t.Helper()
	eventually(a.t, "the file holds "+want, func() bool { return textOf(a.file) == want })
}

// record returns the path of the agent's only record, once that says that its version is done.
func (a *appliance) record() (path string) {
	a.t.Helper()
	eventually(a.t, "the version is done", func() bool {
		path = strings.Join(must(filepath.Glob(filepath.Join(a.state, "agent", "*", "record.json"))), " ")
		return strings.Contains(textOf(path), `"done":true`)
	})
	return path
}

// loseRecoveryFolder removes the folder that an agent leaves beside its file if it is killed during a trial. That has its record too.
func (a *appliance) loseRecoveryFolder() {
	for _, folder := range must(filepath.Glob(filepath.Join(a.disk, ".ledgerlock-*-recovery"))) {
		check(a.t, os.RemoveAll(folder))
	}
}

func TestAgentWritesTheMissingTargetOfALink(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	check(t, os.MkdirAll(filepath.Join(a.disk, "run", "app"), 0o700))
	for link, target := range map[string]string{"config": "second", "second": "app/../real", "app": "run/app", "loop": "loop"} {
		check(t, os.Symlink(target, filepath.Join(a.disk, link)))
	}
	a.commit("one")
	a.agent("").willSay("holds version 1")
	if a.ran("1=one"); textOf(filepath.Join(a.disk, "run", "real")) != "one" {
		t.Error("the links' target was not written")
	}
	a.run(failed, "agent", "config", "--file", filepath.Join(a.disk, "loop")).says("too many levels")
}

func TestAgentKeepsItsRecordWhenALinkChanges(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	deploy := func(release string) {
		check(t, os.Mkdir(filepath.Join(a.disk, release), 0o700))
		check(t, os.Symlink(release, filepath.Join(a.disk, "next")))
		check(t, os.Rename(filepath.Join(a.disk, "next"), filepath.Join(a.disk, "current")))
	}
	deploy("1")
	a.file = filepath.Join(a.disk, "current", "config")
	a.commit("one")
	agent := a.agent("")
	a.ran("1=one")
	deploy("2")
	a.ran("1=one 1=one")
	folder := filepath.Dir(a.record())
	agent.terminate()

	// Earlier releases named the folder after the link's target at their start.
	earlier := fmt.Sprintf("%.12x", sha256.Sum256([]byte(filepath.Join(a.disk, "1", "config"))))
	check(t, os.Rename(folder, filepath.Join(filepath.Dir(folder), earlier)))
	a.commit("two")
	a.agent("").willSay("was last given version 1")
	a.ran("1=one 1=one 2=two")
	deploy("3")
	a.ran("1=one 1=one 2=two 2=two")
	a.agent("").exits(failed).says("another agent")
}

func TestASecondAgentIsRefusedWhateverItsStateDirectory(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the lock")
	}
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	first := a.agent("")
	a.ran("1=one")
	second := *a
	second.shell = a.cluster.admin()
	second.agent("").willSay("another agent").exits(failed)
	beside := second
	beside.file, beside.log = a.file+"2", a.log+"2"
	beside.agent("")
	beside.ran("1=one")
	first.terminate()
	second.agent("")
	a.ran("1=one 1=one")
}
