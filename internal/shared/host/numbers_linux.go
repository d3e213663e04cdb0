package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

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
// The high bits of the offset are the hash of one of the path's names, and the low ones are twice the tag, since the system joins locks that touch.
// Such a lock keeps nobody from anything.
const tagOffsetBits = tagBits + 1

// ownTags has this process's tags, which share one file however many directories it has.
var ownTags struct {
	mu     sync.Mutex
	root   *os.File      // This is open while there are any.
	counts map[int64]int // These are keyed by offset.
}

// firstTags returns the offset of tag 0 for each name by which another process may know the path.
// Those are the path as it is spelled, the path without links, and its entry in its parent, which a bind mount shares too.
func (d osDir) firstTags() (offsets []int64) {
	names := d.spellings()
	if len(names) == 0 {
		return nil
	}
	path := names[0]
	var parent unix.Stat_t
	if unix.Stat(filepath.Dir(path), &parent) == nil {
		names = append(names, fmt.Sprint(parent.Dev, parent.Ino, "/"+filepath.Base(path)))
	}
	for _, name := range names {
		offsets = append(offsets, int64(hashOf(name)<<(tagOffsetBits+2)>>2))
	}
	return offsets
}

func openRoot() (*os.File, error) {
	fd, err := unix.Open("/", unix.O_RDONLY|unix.O_CLOEXEC, 0) // os.Open would try to poll it, in four more system calls.
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "/"), nil
}

func (d osDir) TagPath(tag uint32) io.Closer {
	firsts := d.firstTags()
	if len(firsts) == 0 {
		return nil
	}
	ownTags.mu.Lock()
	defer ownTags.mu.Unlock()
	if ownTags.root == nil {
		root, err := openRoot()
		if err != nil {
			return nil
		}
		ownTags.root, ownTags.counts = root, map[int64]int{}
	}
	var held heldTag
	for _, first := range firsts {
		offset := first + 2*int64(tag)
		held = append(held, offset)
		ownTags.counts[offset]++
		if (osFile{ownTags.root}).lockBytes(offset, 1, false) != nil {
			_ = held.release() // The caller gets no tag either way.
			return nil
		}
	}
	return held
}

// heldTag has the offsets of a tag. It must be closed only once.
type heldTag []int64

func (t heldTag) Close() error {
	ownTags.mu.Lock()
	defer ownTags.mu.Unlock()
	return t.release()
}

func (t heldTag) release() (err error) {
	root := ownTags.root
	for _, offset := range t {
		ownTags.counts[offset]--
		if ownTags.counts[offset] == 0 {
			delete(ownTags.counts, offset)
			// Closing would not be enough, while a child that has yet to run its program has the file too.
			err = errors.Join(err, osFile{root}.unlockBytes(offset, 1))
		}
	}
	if len(ownTags.counts) > 0 {
		return err
	}
	ownTags.root = nil
	return errors.Join(err, root.Close())
}

func (d osDir) PathTags() (tags []uint32) {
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
			tags = append(tags, uint32(lock.Start%(1<<tagOffsetBits)/2))
			search(from, lock.Start)
			search(lock.Start+1, end)
		}
	}
	for _, first := range d.firstTags() {
		search(first, first+1<<tagOffsetBits)
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}
