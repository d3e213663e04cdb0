package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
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

// lockName is the object that keeps other writers away from a Place in a Store. A writer that is killed leaves it behind.
const lockName = "lock"

// InStore returns as a Place the objects under a prefix, which is empty or ends with a slash. The context bounds all its calls.
func InStore(ctx context.Context, s Store, prefix string) Place {
	return &storePlace{ctx: ctx, store: s, prefix: prefix}
}

type storePlace struct {
	ctx    context.Context
	store  Store
	prefix string
	// written has the names that were created through this value. It replaces no others.
	written sync.Map
	// spoiled is set once a deletion may arrive late. The lock then stays, since no later backup would be safe here either.
	spoiled atomic.Bool
}

func (p *storePlace) Read(name string) (io.ReadCloser, error) {
	return p.store.Open(p.ctx, p.prefix+name)
}

func (p *storePlace) Write(name string, fill func(io.Writer) error) error {
	if _, own := p.written.Load(name); own {
		return p.replace(name, fill)
	}
	if p.store.MayBeDeleted(p.prefix + name) {
		return fmt.Errorf("a request to delete %s/%s went unanswered, and could still remove it from a finished backup: use another place", p, name)
	}
	err := p.store.Create(p.ctx, p.prefix+name, fill)
	if err == nil {
		p.written.Store(name, true)
	}
	return err
}

// replace goes by way of a second object, since fill may fail, or read the first. Only an unfinished backup's files are replaced.
func (p *storePlace) replace(name string, fill func(io.Writer) error) error {
	next := name + ".tmp"
	if err := p.Write(next, fill); err != nil {
		return err
	}
	from, err := p.Read(next)
	if err != nil {
		return err
	}
	defer from.Close()
	if err := p.Remove(name); err != nil {
		return err
	}
	err = p.Write(name, func(to io.Writer) error {
		_, err := io.Copy(to, from)
		return err
	})
	return errors.Join(err, p.Remove(next))
}

// Remove outlasts the context, so that an interrupted backup can clean up.
func (p *storePlace) Remove(name string) error {
	p.written.Delete(name)
	err := p.store.Delete(context.WithoutCancel(p.ctx), p.prefix+name)
	if p.store.MayBeDeleted(p.prefix + name) {
		p.spoiled.Store(true)
	}
	return err
}

func (p *storePlace) List() (names []string, _ error) {
	for object, err := range p.store.List(p.ctx, p.prefix, "") {
		if err != nil {
			return nil, err
		}
		if name := strings.TrimPrefix(object.Name, p.prefix); name != lockName {
			names = append(names, name)
		}
	}
	return names, nil
}

func (p *storePlace) Lock() (io.Closer, error) {
	err := Put(p.ctx, p.store, p.prefix+lockName, nil)
	if errors.Is(err, fs.ErrExist) {
		err = host.ErrLocked
	}
	return storeLock{p}, err
}

type storeLock struct{ place *storePlace }

func (l storeLock) Close() error {
	if l.place.spoiled.Load() {
		return nil
	}
	return l.place.Remove(lockName)
}

func (p *storePlace) String() string {
	return strings.TrimSuffix(p.store.String()+"/"+p.prefix, "/")
}
