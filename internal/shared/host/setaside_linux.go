package host

import "golang.org/x/sys/unix"

// SetAside asks the file system to keep space for a file of this machine to grow into, without changing its size.
// It is only a precaution, so a file system that is full, or that can't do this, is no error.
func SetAside(f File, size int64) {
	if file, ok := f.(osFile); ok {
		_ = uninterrupted(func() error { return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) })
	}
}

// noCopyOnWrite is FS_NOCOW_FL.
const noCopyOnWrite = 0x00800000

// KeepInPlace asks the file system to write over a file's blocks, so that a write up to a size needs no free space.
// It may replace the file's contents by zeros. Like SetAside, it is only a precaution.
//
// Btrfs copies on each write unless the file has a flag, which only an empty file can be given. Even then, a short file needs space.
func KeepInPlace(f File, size int64) {
	file, ok := f.(osFile)
	var system unix.Statfs_t
	if !ok || unix.Fstatfs(int(file.Fd()), &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return
	}
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	if length, _ := file.Size(); err == nil && (flags&noCopyOnWrite == 0 || length < size) && file.Truncate(0) == nil {
		_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite))
		_ = uninterrupted(func() error { return unix.Fallocate(int(file.Fd()), 0, 0, size) })
	}
}
