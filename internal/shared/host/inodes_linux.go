package host

import "golang.org/x/sys/unix"

// Inodes returns how many files a directory's file system can hold, and how many more. Both are 0 if it has no known limit.
func Inodes(dir string) (total, free int64) {
	var info unix.Statfs_t
	if unix.Statfs(dir, &info) != nil || int64(info.Files) <= 0 {
		return 0, 0
	}
	return int64(info.Files), int64(info.Ffree)
}
