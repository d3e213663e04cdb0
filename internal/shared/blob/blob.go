// Package blob describes the stores that lie outside the cluster, and hold backups, archives and the admins' record.
package blob

import (
	"context"
	"errors"
	"io"
	"iter"
)

// Store holds objects that are created whole and never changed: a tree of directories, or a prefix in a bucket.
// A name is a path with slashes, of which no element starts with a dot. Any goroutine may use a Store.
// Any call may fail for a while, so a caller that must outlast an outage tries again.
type Store interface {
	// Create makes an object, which has its name only once it is whole and durable. It calls fill at most once, and holds a bounded part of the bytes.
	// It fails with fs.ErrExist if any other call has made the object, and makes nothing if fill fails.
	// After any other error the object may exist, or may yet appear.
	Create(ctx context.Context, name string, fill func(io.Writer) error) error
	// Open reads an object, or fails with fs.ErrNotExist.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List yields the objects at any depth whose names start with a prefix and come after a name, in the order of their bytes.
	// It has all that were created before the call and are not deleted. An error is the last that it yields.
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]
	// Delete removes an object. It succeeds if there is none.
	Delete(ctx context.Context, name string) error
	// MayBeDeleted reports whether a request of an earlier Delete may still be on its way, and so would remove a new object of that name.
	MayBeDeleted(name string) bool
	// String names the store in messages.
	String() string
}

// Object is one of a Store's.
type Object struct {
	Name string
	Size int64
}

// Put creates an object with the given bytes.
func Put(ctx context.Context, s Store, name string, data []byte) error {
	return PastConflicts(func() error {
		return s.Create(ctx, name, func(w io.Writer) error {
			_, err := w.Write(data)
			return err
		})
	})
}

// ErrConflict means that a passing conflict has ended an upload whose bytes the store no longer has. It has made no object.
var ErrConflict = errors.New("the upload has to be begun again")

// PastConflicts does some work again, a few times, while it fails with ErrConflict. The work must leave nothing behind when it fails.
func PastConflicts(work func() error) (err error) {
	for range 3 {
		if err = work(); !errors.Is(err, ErrConflict) {
			break
		}
	}
	return err
}

// syncEvery is in bytes. A log on the same disk would wait for a whole file that was synced at once.
const syncEvery = 4 << 20

// syncable is a file of the real machine or of a simulated one.
type syncable interface {
	io.WriterAt
	Sync() error
}

// Syncing returns a writer that fills a new file, and syncs it now and then.
func Syncing(file syncable) io.Writer { return &syncingWriter{file: file} }

type syncingWriter struct {
	file syncable
	size int64
}

func (w *syncingWriter) Write(b []byte) (int, error) {
	n, err := w.file.WriteAt(b, w.size)
	if w.size += int64(n); err == nil && w.size/syncEvery > (w.size-int64(n))/syncEvery {
		err = w.file.Sync()
	}
	return n, err
}
