package host

import "golang.org/x/sys/unix"

// SetAside asks the file system to keep space for a file of this machine to grow into, without changing its size.
// It is only a precaution, so a file system that is full, or that can't do this, is no error.
func SetAside(f File, size int64) {
	if file, ok := f.(osFile); ok {
		_ = uninterrupted(func() error { return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) })
	}
}
