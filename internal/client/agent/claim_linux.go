package agent

import (
	"os"

	"golang.org/x/sys/unix"
)

// isSharedByte locks a byte of a directory, and reports whether someone else has locked just that byte too.
// A directory takes only read locks, which never exclude each other, so it locks first and then looks.
// A file system that has no such locks leaves only the lock in the state directory.
func isSharedByte(dir *os.File, at int64) bool {
	own := unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1}
	return unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &own) == nil && isLockedByte(dir, at)
}

// isLockedByte reports whether someone else has locked just that byte of a directory.
func isLockedByte(dir *os.File, at int64) bool {
	other := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	return unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &other) == nil && other.Type != unix.F_UNLCK && other.Len == 1
}
