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

// getLock is F_OFD_GETLK, in the same way.
var getLock = cmp.Or(map[string]int{"linux": 36, "android": 36, "darwin": 92, "ios": 92}[runtime.GOOS], unix.F_GETLK)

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

func (f osFile) unlockBytes(offset, length int64) error {
	return os.NewSyscallError("fcntl", unix.FcntlFlock(f.Fd(), setLock, &unix.Flock_t{Type: unix.F_UNLCK, Start: offset, Len: length}))
}

// hasLockedBytes looks for an exclusive lock. It takes no lock itself, which would get in the way of one that is about to be taken.
func (f osFile) hasLockedBytes(offset, length int64) (bool, error) {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: length}
	if err := unix.FcntlFlock(f.Fd(), getLock, &lock); err != nil {
		return false, os.NewSyscallError("fcntl", err)
	}
	return lock.Type != unix.F_UNLCK, nil
}
