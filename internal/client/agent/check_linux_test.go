package agent

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestWhatRootsCheckLeavesStopsNoCheckOfTheUser(t *testing.T) {
	const user = 4711
	home := must.Get(os.MkdirTemp("/tmp", "ledgerlock-home-")) // The user must be able to enter the directories above.
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	a := offline(t, "")
	a.records.close()
	a.contents[ledgerlock.Hash{2}] = []byte("two")
	t.Chdir(home)
	a.target = must.Get(findTarget("config"))
	must.Do(errors.Join(os.WriteFile("config", nil, 0o600), os.Chown("config", user, user)))
	must.Get(a.target.read(io.Discard))
	a.records = must.Get(openRecords("state", "cluster", "config", &a.target))

	t.Run("the folder is the user's", func(t *testing.T) {
		a.Check = `test "$(stat -c %u state/agent/*/check)" = 4711`
		must.Equal(t, a.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	})
	t.Run("it holds a folder of root's", func(t *testing.T) {
		must.Do(os.MkdirAll(filepath.Join(a.records.path, "check", "cache", "entry"), 0o700))
		runtime.LockOSThread() // Only this thread has the user's rights to files.
		defer runtime.UnlockOSThread()
		must.Do(syscall.Setfsuid(user))
		defer func() { must.Do(syscall.Setfsuid(0)) }()
		a.Check = `grep -qx two "$1"`
		must.Equal(t, a.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	})
}
