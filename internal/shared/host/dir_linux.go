package host

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func (f osFile) Sync() error {
	if err := uninterrupted(func() error { return unix.Fdatasync(int(f.Fd())) }); err != nil {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) makeDirect(size int64) error {
	// Both are for speed alone, and some file systems have neither.
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
	if err := uninterrupted(func() error { return unix.Fallocate(int(f.Fd()), 0, 0, size) }); !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return f.Truncate(size)
}

// Alignment is what the file's device asks of direct writes, or 0 if the kernel doesn't say.
func (f osFile) Alignment() int {
	var info unix.Statx_t
	_ = unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &info)
	return int(info.Dio_offset_align)
}

// uninterrupted repeats a system call that a signal has cut short, as package os does. The Go runtime sends many.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// adviseHuge is for speed alone. The buffer holds zeros, and any small pages under it have to go first.
func adviseHuge(b []byte) {
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(b, unix.MADV_DONTNEED)
}
