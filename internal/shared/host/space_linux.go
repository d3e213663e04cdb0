package host

import "golang.org/x/sys/unix"

// SpaceOf measures the file system that holds a directory. It returns the zero value if that fails.
func SpaceOf(dir string) Space {
	var info unix.Statfs_t
	if unix.Statfs(dir, &info) != nil {
		return Space{}
	}
	return spaceIn(&info)
}

// spaceIn counts blocks in fragments, as Linux does. Bsize is only the best size for a transfer.
func spaceIn(info *unix.Statfs_t) Space {
	unit := uint64(info.Frsize)
	s := Space{Bytes: int64(info.Blocks * unit), FreeBytes: int64(info.Bavail * unit)}
	if total, free := int64(info.Files), int64(info.Ffree); total > 0 && free >= 0 { // CephFS has -1 free inodes, and btrfs 0 in all.
		s.Inodes, s.FreeInodes = total, free
	}
	return s
}
