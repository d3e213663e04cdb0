package pebblefs

import (
	"bufio"
	"errors"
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
	return &bufferedFile{f, buffer}, nil
}

func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer // This is nil once the file is closed.
}

func (f *bufferedFile) Write(b []byte) (int, error) { return f.buffer.Write(b) }
func (f *bufferedFile) Sync() error                 { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error             { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() (err error) {
	if f.buffer != nil {
		err = f.buffer.Flush()
		f.buffer.Reset(nil)
		tableBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return errors.Join(err, f.File.Close())
}

// Incoming is a file that Pebble has yet to take over. One that a crash leaves is replaced by the next.
const Incoming = "incoming.tmp"
