package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Store and Object are where a backup or an archive is kept.
type (
	Store  = blob.Store
	Object = blob.Object
)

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
	err := blob.Put(p.ctx, p.store, p.prefix+lockName, nil)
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
