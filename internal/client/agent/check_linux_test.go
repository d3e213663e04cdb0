package agent

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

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
	for _, text := range []string{"one", "two"} {
		must.Do(tree.replace(bundleOf(text), func(string) {}))
		must.Equal(t, string(must.Get(readTree("tree"))), string(bundleOf(text)))
	}
}
