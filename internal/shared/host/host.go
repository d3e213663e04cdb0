// Package host is everything that the protocol needs from the machine under it: time, goroutines and files.
// The network is transport.Network. The simulator supplies its own of each, and runs one goroutine at a time.
//
// Code that runs on a Runtime keeps three rules, so that a seed replays a run exactly:
//   - It starts goroutines and waits only through the Runtime: no go statements, channels or timers of its own.
//   - It holds no mutex while it waits. Waiting is Signal.Wait, stream I/O, dialing, Sync and SyncDir.
//   - It takes randomness from crypto/rand, and never acts in the order of a map.
package host

import (
	"context"
	"errors"
	"io"
	"time"
)

// Forever is a time-out that never ends.
const Forever time.Duration = -1

// Runtime is a clock and a scheduler.
type Runtime interface {
	// Now is the wall clock. It may be wrong, and may jump.
	Now() time.Time
	// Elapsed is the monotonic time since some fixed moment.
	Elapsed() time.Duration
	// Go starts a goroutine.
	Go(fn func())
	NewSignal() Signal
}

// Signal wakes one waiting goroutine. A notification with no waiter is kept for the next one;
// several count as one.
type Signal interface {
	Notify()
	// Wait reports whether it was notified before the time-out and the end of ctx.
	Wait(ctx context.Context, timeout time.Duration) bool
}

// Notifier is the half of a Signal that wakes. Notify never waits.
type Notifier interface{ Notify() }

// Sleep waits for d, and reports whether ctx is still alive.
func Sleep(ctx context.Context, rt Runtime, d time.Duration) bool {
	rt.NewSignal().Wait(ctx, max(d, 0))
	return ctx.Err() == nil
}

// ErrLocked means that another process holds the directory.
var ErrLocked = errors.New("in use by another process")

// Dir is one directory of plain files. Nothing written is durable until the file's Sync returns,
// and no creation, rename or removal is until SyncDir returns.
// A missing file gives an error that matches fs.ErrNotExist.
type Dir interface {
	// Open opens a file for reading and writing.
	Open(name string) (File, error)
	// Create makes an empty file, in place of any with that name.
	Create(name string) (File, error)
	// CreateDirect makes a file that holds size zeros, with its space set aside, whose writes bypass the
	// page cache. They must be aligned to its WriteUnit, and come from a buffer made by Blocks.
	// It is for writing only: Open the file to read it.
	CreateDirect(name string, size int64) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// List returns the files' names, sorted.
	List() ([]string, error)
	SyncDir() error
	// Lock takes the directory for this process until the result is closed, or fails with ErrLocked.
	Lock() (io.Closer, error)
	// LockNumber is Lock for one of many locks that go with a file, which need not exist. Its numbers should be random.
	// It also fails if this process has that lock already.
	LockNumber(beside string, n uint64) (io.Closer, error)
	// IsNumberLocked reports whether anybody has that lock. It needs no right to write, and two that ask never see each other.
	IsNumberLocked(beside string, n uint64) (bool, error)
	// IsAnyNumberLocked is IsNumberLocked for the numbers from first to last.
	IsAnyNumberLocked(beside string, first, last uint64) (bool, error)
	// Identity returns a random number that goes with those locks, and so with every copy of the whole directory.
	// It is 0 if none is stored, and none can be.
	Identity(beside string) uint64
	// LockFileID returns a number that goes with those very locks: no copy has it, nor does the directory after a reboot.
	// It is 0 if the system can't tell.
	LockFileID(beside string) uint64
	// TagPath shows a tag of 24 bits to the machine's other processes, until the result is closed or this process ends.
	// The tag stays with the directory's path, whatever becomes of the directory. The result is nil if the system can't do that.
	TagPath(tag uint32) io.Closer
	// PathTags returns the tags that the directory's path has now, each once.
	PathTags() []uint32
	// String names the directory in messages.
	String() string
}

// File is an open file. After a failed WriteAt or Sync, what it holds is unknown.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
}

// ReadFile returns all of a file.
func ReadFile(dir Dir, name string) ([]byte, error) {
	f, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	data := make([]byte, size)
	_, err = f.ReadAt(data, 0)
	return data, err
}

// WriteFile replaces a file atomically and durably.
func WriteFile(dir Dir, name string, data []byte) error {
	return Replace(dir, name, name+".tmp", func(f File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
}

// Replace has fill write a temporary file, which takes the name only once it is whole and durable.
// A crash may leave the temporary file behind, until the next call with its name.
func Replace(dir Dir, name, temporary string, fill func(File) error) error {
	f, err := dir.Create(temporary)
	if err != nil {
		return err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = dir.Rename(temporary, name)
	}
	if err != nil {
		_ = dir.Remove(temporary) // The first error is the one that matters.
		return err
	}
	return dir.SyncDir()
}
