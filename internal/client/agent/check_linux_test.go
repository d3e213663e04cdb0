package agent

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestWhatRootLeavesStopsNoCheckOrChangeOfTheUser(t *testing.T) {
	const user = 4711
	home := must.Get(os.MkdirTemp("/tmp", "ledgerlock-home-")) // The user must be able to enter the directories above.
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	a := offline(t, "")
	t.Chdir(home)
	a.target = must.Get(findTarget("config"))
	must.Do(errors.Join(os.WriteFile("config", nil, 0o600), os.Chown("config", user, user)))
	must.Get(a.target.read(io.Discard))
	must.Do(os.MkdirAll(filepath.Join(a.target.checkFolder(), "cache", "entry"), 0o700))
	tree := must.Get(findTarget("tree"))
	tree.isDir = true
	must.Do(errors.Join(os.MkdirAll("tree/roots/entry", 0o755), os.Chown("tree", user, -1)))
	must.Do(os.Mkdir("closed", 0o700))

	runtime.LockOSThread() // Only this thread is the user's.
	defer runtime.UnlockOSThread()
	become := func(id uintptr) {
		_, _, failure := syscall.RawSyscall(syscall.SYS_SETRESUID, ^uintptr(0), id, ^uintptr(0))
		must.Equal(t, failure, 0)
	}
	become(user)
	defer become(0)
	must.Do(must.Get(a.target.emptyCheckFolder()).Close())
	must.Do(os.MkdirAll(a.target.checkFolder()+"/read-only/entry", 0o700))
	must.Do(os.Chmod(a.target.checkFolder()+"/read-only", 0o500))
	must.Do(must.Get(a.target.emptyCheckFolder()).Close())
	must.Equal(t, len(must.Get(os.ReadDir(a.target.checkFolder()))), 0)
	a.target.access = nil
	staged := must.Get(a.stage(nil)).staged
	must.Equal(t, must.Get(os.Readlink(filepath.Dir(staged)+"/closed")), home+"/closed") // A check under sudo finds its files.
	for _, text := range []string{"one", "two"} {
		must.Do(tree.replace(bundleOf(text), func(string) {}))
		must.Equal(t, string(must.Get(readTree("tree"))), string(bundleOf(text)))
	}
}

func (d *driver) mustMount(t *testing.T) {
	if d.prepareForChecks(); !d.mayMount {
		t.Skip("this user may not mount")
	}
}

func TestTheCheckSeesTheNewFileAtTheRealPath(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		d, all := withNeighbours(t)
		d.mustMount(t)
		before := all()
		if isNew {
			must.Do(os.Rename(d.File, d.File+"~"))
		}
		d.Check = fmt.Sprintf(`cd '%s'; test "$(cat beside conf.d/*.conf out confi?)" = abcN && : >config`, filepath.Dir(d.File))
		must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
		must.Equal(t, exists(d.File), !isNew)
		if isNew {
			must.Do(os.Rename(d.File+"~", d.File))
		}
		must.Equal(t, all(), before)
	}
}

func TestWhatTheCopyLacksIsLent(t *testing.T) {
	d, all := withNeighbours(t)
	d.mustMount(t)
	dir := filepath.Dir(d.File)
	must.Do(errors.Join(os.WriteFile(dir+"/large", []byte("L"), 0o600), os.Truncate(dir+"/large", maxNeighbourBytes+1)))
	for i := range maxNeighbours {
		must.Do(os.Link(dir+"/beside", fmt.Sprint(dir, "/conf.d/", i)))
	}
	before := all()
	d.Check = `cd "$(dirname "$1")"; test "$(head -c 1 large; cat conf.d/*.conf conf.d/4999 conf.d/relative)" = LbaN && ! rm conf.d/below.conf && : >>large`
	must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	must.Equal(t, all(), before)
}

func TestARepairStopsACheckOverTheRealPathAndWaitsForItsNextRun(t *testing.T) {
	d, runs := offlineDir(t), t.TempDir()+"/runs"
	d.mustMount(t)
	// Each run makes the real directory drift, through a descriptor from outside its view, and then judges the real path.
	real := must.Get(os.Open(filepath.Dir(d.File)))
	defer real.Close()
	d.Check = fmt.Sprintf(`printf x >>'%s'; : >/proc/%d/fd/%d/config/stray; sleep 2.5; printf y >>'%[1]s'; : >'%[4]s/by-check'; ! grep broken '%[4]s/main'`,
		runs, os.Getpid(), real.Fd(), d.File)
	d.state.checks = true
	d.give(t, 2, string(bundleOf("broken")))
	must.Equal(t, d.state.admission.candidate.failedStep, stepCheck)
	must.Equal(t, string(must.Get(os.ReadFile(runs))), "xxy")
	must.Equal(t, string(must.Get(readTree(d.File))), string(bundleOf("old")))
}

func TestACheckMayRunAsTheFilesOwnerAndReadsNoMoreThanThatMay(t *testing.T) {
	const user = 4711
	home := must.Get(os.MkdirTemp("/tmp", "ledgerlock-home-")) // The user must be able to enter the directories above.
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	d, closed := offline(t, ""), t.TempDir()
	d.target = must.Get(findTarget(home + "/config"))
	for _, name := range []string{"config", "beside"} {
		must.Do(errors.Join(os.WriteFile(home+"/"+name, nil, 0o600), os.Chown(home+"/"+name, user, user)))
	}
	must.Do(errors.Join(os.WriteFile(home+"/roots", nil, 0o600), os.Chmod(closed, 0o700), os.WriteFile(closed+"/key", nil, 0o644), os.Symlink(closed+"/key", home+"/key")))
	must.Get(d.target.read(io.Discard))
	cmd := shell(`cd "$(dirname "$1")" && cat "$1" beside && ! cat roots && ! cat key`, "sh", must.Get(d.stage([]byte("new"))).staged)
	cmd.SysProcAttr.Credential, cmd.Dir = &syscall.Credential{Uid: user, Gid: user}, home
	must.Equal(t, string(must.Get(cmd.Output())), "new")
}
