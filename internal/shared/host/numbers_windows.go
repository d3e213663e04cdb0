package host

import (
	"errors"

	"golang.org/x/sys/windows"
)

func (f osFile) lockBytes(offset, length int64, exclusive bool) error {
	flags := uint32(windows.LOCKFILE_FAIL_IMMEDIATELY)
	if exclusive {
		flags |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	err := windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, uint32(length), uint32(length>>32), at(offset))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

func (f osFile) unlockBytes(offset, length int64) error {
	return windows.UnlockFileEx(windows.Handle(f.Fd()), 0, uint32(length), uint32(length>>32), at(offset))
}

// hasLockedBytes tries for a shared lock, since Windows has no way to ask.
func (f osFile) hasLockedBytes(offset, length int64) (bool, error) {
	err := f.lockBytes(offset, length, false)
	if err == nil {
		return false, f.unlockBytes(offset, length)
	}
	if errors.Is(err, ErrLocked) {
		return true, nil
	}
	return false, err
}

func at(offset int64) *windows.Overlapped {
	return &windows.Overlapped{Offset: uint32(offset), OffsetHigh: uint32(offset >> 32)}
}
