package place

import (
	"context"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
)

// OpenWithTimeout is Open for a command that gives up on a read or a list once the place has left it waiting for so long.
// A connection that is silent for half of that is replaced, so that one alone fails nothing.
func OpenWithTimeout(where string, timeout time.Duration) (blob.Store, error) {
	return openTimed(where, timeout, min(timeout/2, maxSilence))
}

// OpenForUploads is OpenWithTimeout for a command that writes. It replaces no connection early, since a bucket is silent while it stores an upload.
func OpenForUploads(where string, timeout time.Duration) (blob.Store, error) {
	return openTimed(where, timeout, maxSilence)
}

// OpenShared is OpenForUploads for a place that several users write. In a directory, each object gets that directory's permissions.
func OpenShared(where string, timeout time.Duration) (blob.Store, error) {
	if !IsBucket(where) {
		return timedStore{detach(sharedTree{tree(where)}), timeout}, nil
	}
	return OpenForUploads(where, timeout)
}

func openTimed(where string, timeout, silenceLimit time.Duration) (blob.Store, error) {
	if !IsBucket(where) {
		return timedStore{detach(tree(where)), timeout}, nil
	}
	service, err := configuredService()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", where, err)
	}
	service.silenceLimit = silenceLimit
	store, err := service.Open(where)
	if err != nil {
		return nil, err
	}
	return timedStore{store, timeout}, nil
}

// timedStore bounds each wait of a reader. The time that the reader itself takes does not count.
type timedStore struct {
	blob.Store
	timeout time.Duration
}

// waiter ends the context of one read or list when one of its waits has lasted too long.
type waiter struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

// newWaiter begins the first wait.
func (s timedStore) newWaiter(ctx context.Context) waiter {
	ctx, cancel := context.WithCancelCause(ctx)
	expire := func() { cancel(link.Timeoutf("%s has not answered in %s", s, s.timeout)) }
	return waiter{ctx, cancel, time.AfterFunc(s.timeout, expire), s.timeout}
}

func (w waiter) begin() { w.timer.Reset(w.timeout) }

// end takes the result of a wait, and returns the reason if it was cut short.
func (w waiter) end(err error) error {
	if w.timer.Stop(); err != nil && w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

func (s timedStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	w := s.newWaiter(ctx)
	file, err := s.Store.Open(w.ctx, name)
	if err = w.end(err); err != nil {
		w.cancel(nil)
		return nil, err
	}
	return timedFile{file, w}, nil
}

type timedFile struct {
	file io.ReadCloser
	waiter
}

func (f timedFile) Read(b []byte) (int, error) {
	f.begin()
	n, err := f.file.Read(b)
	return n, f.end(err)
}

func (f timedFile) Close() error {
	defer f.cancel(nil)
	return f.file.Close()
}

func (s timedStore) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		w := s.newWaiter(ctx)
		defer w.cancel(nil)
		defer w.timer.Stop()
		for object, err := range s.Store.List(w.ctx, prefix, after) {
			if !yield(object, w.end(err)) {
				return
			}
			w.begin()
		}
	}
}
