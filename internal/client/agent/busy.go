//go:build unix

package agent

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// locksBytes is true where a byte of a directory can be locked. A busy agent then locks the byte after that of its claim.
// Elsewhere it takes a shared lock on the whole directory, so a hold also waits for the steps of other agents there.
var locksBytes = runtime.GOOS == "linux"

// showBusy shows that a file's agent is in a step, until end is called. The step must wait if another program's lock is in the way.
func showBusy(path string) (end func(), blocked bool) {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return func() {}, false
	}
	end = func() { _ = dir.Close() } // Nothing was written.
	if locksBytes {
		isSharedByte(dir, byteOf(path)+1)
		return end, false
	}
	return end, errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// isBusy reports whether a file's agent may be in a step.
func isBusy(path string) bool {
	if locksBytes {
		return isLocked(path, byteOf(path)+1)
	}
	lock, err := host.DirAt(filepath.Dir(path)).Lock()
	if err == nil {
		_ = lock.Close() // Nothing was written.
	}
	return errors.Is(err, host.ErrLocked)
}
