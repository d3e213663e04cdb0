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
	if f.inAmpleMemory(size) {
		return f.Truncate(size)
	}
	if err := uninterrupted(func() error { return unix.Fallocate(int(f.Fd()), 0, 0, size) }); !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return f.Truncate(size)
}

// inAmpleMemory reports whether the file is on a tmpfs with room for many of some size. Setting space aside there
// allocates every page at once, which would stop the log for 14 ms at each segment. Its writes allocate them bit by bit instead.
func (f osFile) inAmpleMemory(size int64) bool {
	const many, least = 64, 2 << 30
	var system unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &system) == nil && system.Type == unix.TMPFS_MAGIC &&
		system.Bavail*uint64(system.Bsize) >= uint64(max(many*size, least))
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
