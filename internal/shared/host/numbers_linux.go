package host

import (
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func hashOf(text string) uint64 {
	h := fnv.New64a()
	_, _ = io.WriteString(h, text) // A hash takes everything.
	return h.Sum64()
}

// LockFileID stands for the file's inode, which no other file gets while a lock keeps it open.
// A clone of the whole disk has that inode too, but another boot.
func (d osDir) LockFileID(beside string) uint64 {
	boot, err := bootID()
	var file unix.Stat_t
	if err != nil || unix.Stat(d.path(beside+".lock"), &file) != nil {
		return 0
	}
	return hashOf(fmt.Sprint(string(boot), file.Dev, file.Ino)) | 1
}

// A path's tag is a shared lock on one byte of the root directory, which is the only one on the way that nobody can move.
// The high bits of the offset are the path's hash, and the low ones are the tag. Such a lock keeps nobody from anything.
const (
	tagBits = 24
	// maxPathTags bounds the work that the locks of other programs can cause.
	maxPathTags = 64
)

// openTags returns the root directory, and the offset of the path's tag 0.
func (d osDir) openTags() (root osFile, base int64, _ error) {
	path, err := filepath.Abs(string(d))
	if err != nil {
		return root, 0, err
	}
	fd, err := unix.Open("/", unix.O_RDONLY|unix.O_CLOEXEC, 0) // os.Open would try to poll it, in four more system calls.
	if err != nil {
		return root, 0, err
	}
	return osFile{os.NewFile(uintptr(fd), "/")}, int64(hashOf(path) << (tagBits + 2) >> 2), nil
}

func (d osDir) TagPath(tag uint32) io.Closer {
	root, base, err := d.openTags()
	if err != nil {
		return nil
	}
	if root.lockBytes(base+int64(tag), 1, false) != nil {
		_ = root.Close() // It was only read.
		return nil
	}
	return root
}

func (d osDir) PathTags() (tags []uint32) {
	root, base, err := d.openTags()
	if err != nil {
		return nil
	}
	defer root.Close()
	// The system names any one lock in a range, so the search goes on at both sides of that.
	var search func(from, end int64)
	search = func(from, end int64) {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: from, Len: end - from}
		if from == end || len(tags) == maxPathTags || unix.FcntlFlock(root.Fd(), unix.F_OFD_GETLK, &lock) != nil {
			return
		}
		if lock.Type != unix.F_UNLCK && lock.Len == 1 {
			tags = append(tags, uint32(lock.Start-base))
			search(from, lock.Start)
			search(lock.Start+1, end)
		}
	}
	search(base, base+1<<tagBits)
	return tags
}
