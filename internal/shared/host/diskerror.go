package host

import (
	"errors"
	"slices"
	"syscall"
)

// This file is the one place that says what a file system's errors mean. The lists are in diskerror_*.go.

// NoRoom reports whether a write failed because the disk, or the user's quota on it, is full. It may succeed later.
func NoRoom(err error) bool { return isAny(err, noRoomErrors) }

// Damaged reports whether a file can't be read because of a bad sector, or because the file system's own
// checks have failed. The same error from a write says nothing about what the file holds.
func Damaged(err error) bool { return isAny(err, damageErrors) }

func isAny(err error, errnos []syscall.Errno) bool {
	return slices.ContainsFunc(errnos, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}
