package place

import (
	"context"
	"io"
	"iter"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
)

// detachedStore makes each call of a directory on a goroutine of its own, and returns once the context ends.
// No context ends a system call, and one on a network mount waits for as long as its server is down.
// A goroutine that is left behind touches nothing of its caller's.
type detachedStore struct {
	blob.Store
	// unanswered has the names whose Delete has been left behind.
	unanswered *sync.Map
}

func detach(directory blob.Store) blob.Store { return detachedStore{directory, new(sync.Map)} }

// await returns the result of a call that has been started, or the reason why the context has ended first.
func await(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s detachedStore) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	from, to := io.Pipe()
	stop := context.AfterFunc(ctx, func() { _ = from.CloseWithError(context.Cause(ctx)) })
	defer stop()
	created := make(chan error, 1)
	go func() {
		err := s.Store.Create(ctx, name, func(file io.Writer) error {
			_, err := io.Copy(file, from)
			return err
		})
		_ = from.CloseWithError(err)
		created <- err
	}()
	_ = to.CloseWithError(fill(to)) // The directory's Create then fails with that error, and makes nothing.
	return await(ctx, created)
}

func (s detachedStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	from, to := io.Pipe()
	stop := context.AfterFunc(ctx, func() { _ = to.CloseWithError(context.Cause(ctx)) })
	opened := make(chan error, 1)
	go func() {
		defer stop()
		file, err := s.Store.Open(ctx, name)
		opened <- err
		if err != nil {
			return
		}
		defer file.Close()
		_, err = io.Copy(to, file)
		_ = to.CloseWithError(err)
	}()
	if err := await(ctx, opened); err != nil {
		return nil, err
	}
	return from, nil
}

func (s detachedStore) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		objects, listed := make(chan blob.Object), make(chan error, 1)
		go func() { listed <- s.send(ctx, prefix, after, objects) }()
		for {
			select {
			case object := <-objects:
				if !yield(object, nil) {
					return
				}
			case err := <-listed:
				if err != nil {
					yield(blob.Object{}, err)
				}
				return
			case <-ctx.Done():
				yield(blob.Object{}, context.Cause(ctx))
				return
			}
		}
	}
}

// send lists the directory into a channel.
func (s detachedStore) send(ctx context.Context, prefix, after string, objects chan<- blob.Object) error {
	for object, err := range s.Store.List(ctx, prefix, after) {
		if err != nil {
			return err
		}
		select {
		case objects <- object:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s detachedStore) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, deleteLimit)
	defer cancel()
	deleted := make(chan error, 1)
	go func() { deleted <- s.Store.Delete(ctx, name) }()
	err := await(ctx, deleted)
	if ctx.Err() != nil {
		s.unanswered.Store(name, true)
	}
	return err
}

func (s detachedStore) MayBeDeleted(name string) bool {
	_, found := s.unanswered.Load(name)
	return found
}
