//go:build unix

package host

import (
	"cmp"
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// setLock is F_OFD_SETLK, whose locks belong to the open file. Package unix lacks its number for macOS.
// The other systems have only locks that belong to the process.
var setLock = cmp.Or(map[string]int{"linux": 37, "android": 37, "darwin": 90, "ios": 90}[runtime.GOOS], unix.F_SETLK)

func (f osFile) lockBytes(offset, length int64, exclusive bool) error {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: length}
	if exclusive {
		lock.Type = unix.F_WRLCK
	}
	err := unix.FcntlFlock(f.Fd(), setLock, &lock)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
		return ErrLocked
	}
	return os.NewSyscallError("fcntl", err)
}
