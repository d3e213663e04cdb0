package agent

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestWhatRootsCheckLeavesStopsNoCheckOfTheUser(t *testing.T) {
	const user = 4711
	home := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	a := offline(t, "")
	a.records.close()
	t.Chdir(home) // The user may not enter the directories above.
	a.records = must.Get(openRecords("state", &a.target))

	t.Run("the folder is the user's", func(t *testing.T) {
		a.Check = `test "$(stat -c %u "$(dirname "$1")")" = 4711`
		must.Equal(t, a.runCheck(Version{}, []byte("two")), nil)
	})
	t.Run("it holds a folder of root's", func(t *testing.T) {
		must.Do(os.MkdirAll(filepath.Join(a.records.path, "check", "cache", "entry"), 0o700))
		runtime.LockOSThread() // Only this thread has the user's rights to files.
		defer runtime.UnlockOSThread()
		must.Do(syscall.Setfsuid(user))
		defer func() { must.Do(syscall.Setfsuid(0)) }()
		a.Check = `grep -qx two "$1"`
		must.Equal(t, a.runCheck(Version{}, []byte("two")), nil)
	})
}
