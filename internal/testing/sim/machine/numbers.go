package machine

import (
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// lockFile has a directory's numbered locks. It moves with the directory, and is never copied.
type lockFile struct {
	id      uint64
	holders map[numberLock]*Process
}

type numberLock struct {
	beside string
	number uint64
}

func (d *Disk) lockFile() *lockFile {
	if d.locks == nil {
		d.world.lockFiles++
		d.locks = &lockFile{id: d.world.lockFiles, holders: map[numberLock]*Process{}}
	}
	return d.locks
}

func (d dir) LockNumber(beside string, n uint64) (io.Closer, error) {
	if locked, _ := d.IsNumberLocked(beside, n); locked {
		return nil, fmt.Errorf("%s: %w", d, host.ErrLocked)
	}
	held := heldNumber{d.disk.lockFile(), numberLock{beside, n}, d.process}
	held.file.holders[held.lock] = d.process
	return held, nil
}

func (d dir) IsNumberLocked(beside string, n uint64) (bool, error) {
	holder := d.disk.lockFile().holders[numberLock{beside, n}]
	return holder != nil && !holder.dead, nil
}

func (d dir) IsAnyNumberLocked(beside string, first, last uint64) (bool, error) {
	for l, holder := range d.disk.lockFile().holders {
		if l.beside == beside && first <= l.number && l.number <= last && !holder.dead {
			return true, nil
		}
	}
	return false, nil
}

func (d dir) Identity(string) uint64 {
	if d.disk.identity == 0 && !d.disk.Full {
		d.disk.identity = host.Random() | 1
	}
	return d.disk.identity
}

func (d dir) LockFileID(string) uint64 { return d.disk.lockFile().id }

type heldNumber struct {
	file   *lockFile
	lock   numberLock
	holder *Process
}

func (h heldNumber) Close() error {
	if h.file.holders[h.lock] == h.holder {
		delete(h.file.holders, h.lock)
	}
	return nil
}

// pathTag stays with a Disk when its directory is replaced or exchanged.
type pathTag struct {
	dir
	tag uint32
}

func (d dir) TagPath(tag uint32) io.Closer {
	t := &pathTag{d, tag}
	d.disk.tags = append(d.disk.tags, t)
	return t
}

func (t *pathTag) Close() error {
	t.disk.tags = slices.DeleteFunc(t.disk.tags, func(other *pathTag) bool { return other == t || other.process.dead })
	return nil
}

func (d dir) PathTags() (tags []uint32) {
	for _, t := range d.disk.tags {
		if !t.process.dead && !slices.Contains(tags, t.tag) {
			tags = append(tags, t.tag)
		}
	}
	return tags
}
