package host

import "golang.org/x/sys/unix"

// FreeSpace returns the bytes that an ordinary user may still write to a directory's disk, if that is known.
func FreeSpace(dir Dir) (bytes int64, known bool) {
	var info unix.Statfs_t
	d, onThisMachine := dir.(osDir)
	if !onThisMachine || unix.Statfs(string(d), &info) != nil {
		return 0, false
	}
	return int64(info.Bavail * uint64(info.Bsize)), info.Blocks > 0
}
