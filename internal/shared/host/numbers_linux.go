package host

import (
	"errors"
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
// The high bits of the offset are the path's hash, and the low ones are twice the tag, since the system joins locks that touch.
// Such a lock keeps nobody from anything.
const (
	tagOffsetBits = 25
	// maxPathTags bounds the work that the locks of other programs can cause.
	maxPathTags = 64
)

// ownTags has this process's tags, which share one file however many directories it has.
var ownTags struct {
	mu     sync.Mutex
	root   *os.File      // This is open while there are any.
	counts map[int64]int // These are keyed by offset.
}

// firstTag returns the offset of the path's tag 0.
func (d osDir) firstTag() (int64, error) {
	path, err := filepath.Abs(string(d))
	return int64(hashOf(path) << (tagOffsetBits + 2) >> 2), err
}

func openRoot() (*os.File, error) {
	fd, err := unix.Open("/", unix.O_RDONLY|unix.O_CLOEXEC, 0) // os.Open would try to poll it, in four more system calls.
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "/"), nil
}

func (d osDir) TagPath(tag uint32) io.Closer {
	first, err := d.firstTag()
	if err != nil {
		return nil
	}
	ownTags.mu.Lock()
	defer ownTags.mu.Unlock()
	if ownTags.root == nil {
		ownTags.root, err = openRoot()
		ownTags.counts = map[int64]int{}
	}
	if err != nil {
		return nil
	}
	held := heldTag(first + 2*int64(tag))
	ownTags.counts[int64(held)]++
	if (osFile{ownTags.root}).lockBytes(int64(held), 1, false) != nil {
		_ = held.release() // It has no lock to keep.
		return nil
	}
	return held
}

// heldTag is an offset. It must be closed only once.
type heldTag int64

func (t heldTag) Close() error {
	ownTags.mu.Lock()
	defer ownTags.mu.Unlock()
	return t.release()
}

func (t heldTag) release() error {
	offset, root := int64(t), ownTags.root
	ownTags.counts[offset]--
	if ownTags.counts[offset] > 0 {
		return nil
	}
	delete(ownTags.counts, offset)
	// Closing would not be enough, while a child that has yet to run its program has the file too.
	err := unix.FcntlFlock(root.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: offset, Len: 1})
	if len(ownTags.counts) > 0 {
		return err
	}
	ownTags.root = nil
	return errors.Join(err, root.Close())
}

func (d osDir) PathTags() (tags []uint32) {
	first, err := d.firstTag()
	if err != nil {
		return nil
	}
	root, err := openRoot() // The file of this process's own tags would not see those.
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
			tags = append(tags, uint32((lock.Start-first)/2))
			search(from, lock.Start)
			search(lock.Start+1, end)
		}
	}
	search(first, first+1<<tagOffsetBits)
	return tags
}
