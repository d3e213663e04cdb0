package pebblefs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Another program may take the last of the disk at any moment, and Pebble ends the process if it then can't write its manifest.
// So a store's writes wait for room, as the log's do. A compaction gives up instead, since its own tables may be what fills the disk.
// A system such as NFS may drop any bytes that have not been synced, and reports that only once, at whichever write or sync comes next.
// So after either has found no room, all of those bytes are written again.

const (
	noRoomPause = 50 * time.Millisecond
	// compactionPause comes before a compaction gives up, since Pebble tries it again at once.
	compactionPause = time.Second
)

var ErrPutOff = errors.New("a compaction is put off")

// WaitingForRoom returns a file system for stores whose writes outlast a full disk. Sleep returns false once they should fail.
func WaitingForRoom(files vfs.FS, sleep func(time.Duration) bool) vfs.FS {
	return waitingFS{files, sleep, &newNames{paths: map[string]uint64{}}}
}

type waitingFS struct {
	vfs.FS
	sleep func(time.Duration) bool
	names *newNames
}

func (fs waitingFS) retry(write func() error) error {
	for {
		if err := write(); !host.NoRoom(err) || !fs.sleep(noRoomPause) {
			return err
		}
	}
}

func (fs waitingFS) putOff(write func() error) error {
	err := write()
	if host.NoRoom(err) {
		fs.sleep(compactionPause)
		return fmt.Errorf("%w: %w", ErrPutOff, err)
	}
	return err
}

func (fs waitingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := waitingFile{try: fs.retry}
	if category == CompactionCategory {
		f.try = fs.putOff
	}
	err := f.try(func() (err error) {
		f.File, err = fs.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	fs.names.add(name)
	if category == CompactionCategory {
		return compactedFile{f}, nil
	}
	return &rewritingFile{waitingFile: f}, nil
}

func (fs waitingFS) Rename(from, to string) error {
	fs.names.forget(from)
	return fs.makeName(to, func() error { return fs.FS.Rename(from, to) })
}

func (fs waitingFS) Link(from, to string) error {
	return fs.makeName(to, func() error { return fs.FS.Link(from, to) })
}

func (fs waitingFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.makeName(dir, func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs waitingFS) Lock(name string) (lock io.Closer, err error) {
	err = fs.retry(func() (err error) {
		lock, err = fs.FS.Lock(name)
		return err
	})
	return lock, err
}

func (fs waitingFS) Unwrap() vfs.FS { return fs.FS }

type waitingFile struct {
	vfs.File
	try func(write func() error) error
}

// compactedFile is a table of a compaction, which a full disk at any write or sync puts off.
type compactedFile struct{ waitingFile }

func (f compactedFile) Write(b []byte) (n int, err error) {
	err = f.try(func() (err error) {
		n, err = f.File.Write(b)
		return err
	})
	return max(n, 0), err
}

func (f compactedFile) Sync() error     { return f.try(f.File.Sync) }
func (f compactedFile) SyncData() error { return f.try(f.File.SyncData) }

func (f compactedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.try(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

// rewritingFile keeps what it has written until a sync has succeeded.
type rewritingFile struct {
	waitingFile
	synced   int64
	unsynced [][]byte
}

func (f *rewritingFile) Write(b []byte) (int, error) {
	kept := bytes.Clone(b) // A write may change its buffer.
	written := 0
	write := func(rest []byte) error {
		n, err := f.File.Write(rest)
		n = max(n, 0)
		f.unsynced = append(f.unsynced, kept[written:written+n])
		written += n
		return err
	}
	err := f.recoverFrom(write(b), func() error { return write(bytes.Clone(kept[written:])) })
	return written, err
}

// recoverFrom takes the outcome of a write or a sync. If that found no room, it writes the unsynced bytes again, and then repeats the call.
func (f *rewritingFile) recoverFrom(err error, repeat func() error) error {
	if !host.NoRoom(err) {
		return err
	}
	return f.try(func() error {
		if _, err := f.WriteAt(bytes.Join(f.unsynced, nil), f.synced); err != nil {
			return err
		}
		return repeat()
	})
}

func (f *rewritingFile) Sync() error     { return f.finishSync(f.File.Sync()) }
func (f *rewritingFile) SyncData() error { return f.finishSync(f.File.SyncData()) }

func (f *rewritingFile) SyncTo(length int64) (fullSync bool, err error) {
	if fullSync, err = f.File.SyncTo(length); !fullSync && !host.NoRoom(err) {
		return false, err
	}
	err = f.finishSync(err)
	return err == nil, err
}

// finishSync takes the outcome of a sync.
func (f *rewritingFile) finishSync(err error) error {
	if err := f.recoverFrom(err, f.File.Sync); err != nil {
		return err
	}
	for _, b := range f.unsynced {
		f.synced += int64(len(b))
	}
	f.unsynced = nil
	return nil
}
