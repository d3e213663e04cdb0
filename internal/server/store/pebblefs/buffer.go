package pebblefs

import (
	"bufio"
	"errors"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble writes a table one block at a time, and each write costs the kernel more than its bytes do.
// Larger blocks would make each look-up read more, so the writes are gathered instead.

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// bufferedFS gathers the writes to new tables. Nobody reads a table before it has been synced and closed.
type bufferedFS struct{ vfs.FS }

func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && fs.PathBase(name) != Incoming {
		return f, err
	}
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(f)
	return &bufferedFile{File: f, buffer: buffer}, nil
}

func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer // This is nil once the file is closed.
	// closed is then what every other call returns.
	closed error
}

func (f *bufferedFile) Write(b []byte) (int, error) {
	if f.buffer == nil {
		return 0, f.closed
	}
	return f.buffer.Write(b)
}

func (f *bufferedFile) Sync() error     { return f.flushAnd(f.File.Sync) }
func (f *bufferedFile) SyncData() error { return f.flushAnd(f.File.SyncData) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.flushAnd(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

// flushAnd closes a file that can't be synced. Pebble deletes such a table, but leaves it open, so a full disk would not get its space back.
func (f *bufferedFile) flushAnd(sync func() error) error {
	if f.buffer == nil {
		return f.closed
	}
	err := f.buffer.Flush()
	if err == nil {
		err = sync()
	}
	if err != nil {
		_ = f.close(err) // The first failure is the one that counts.
	}
	return err
}

func (f *bufferedFile) Close() error {
	if f.buffer == nil {
		return f.closed
	}
	flushed := f.buffer.Flush()
	return errors.Join(flushed, f.close(os.ErrClosed))
}

func (f *bufferedFile) close(cause error) error {
	f.buffer.Reset(nil)
	tableBuffers.Put(f.buffer)
	f.buffer, f.closed = nil, cause
	return f.File.Close()
}

// Incoming is a file that Pebble has yet to take over. One that a crash leaves is replaced by the next.
const Incoming = "incoming.tmp"
