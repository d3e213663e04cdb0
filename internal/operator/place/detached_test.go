package place

import (
	"context"
	"errors"
	"io"
	"iter"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// hungMount is a directory whose calls wait for its server, whatever their contexts say. Only the file "opens" can be opened.
type hungMount struct {
	tree
	server chan struct{}
}

func (m hungMount) wait() error {
	<-m.server
	return io.ErrUnexpectedEOF
}

func (m hungMount) Read([]byte) (int, error)                                    { return 0, m.wait() }
func (m hungMount) Create(context.Context, string, func(io.Writer) error) error { return m.wait() }
func (m hungMount) Delete(context.Context, string) error                        { return m.wait() }

func (m hungMount) Open(_ context.Context, name string) (io.ReadCloser, error) {
	if name == "opens" {
		return io.NopCloser(m), nil
	}
	return nil, m.wait()
}

func (m hungMount) List(context.Context, string, string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) { yield(blob.Object{}, m.wait()) }
}

func TestEveryCallOfADirectoryThatHangsEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		mount := hungMount{server: make(chan struct{})}
		defer close(mount.server)
		s := timedStore{detach(mount), time.Second}
		timedOut := func(err error) {
			t.Helper()
			must.Equal(t, errors.Is(err, context.DeadlineExceeded) || errors.As(err, new(link.Timeout)), true)
		}
		_, err := s.Open(t.Context(), "hangs")
		timedOut(err)
		_, err = io.ReadAll(must.Get(s.Open(t.Context(), "opens")))
		timedOut(err)
		err = nil
		for _, err = range s.List(t.Context(), "", "") {
		}
		timedOut(err)
		timedOut(s.Delete(t.Context(), "old"))
		must.Equal(t, s.MayBeDeleted("old"), true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		timedOut(blob.Put(ctx, s, "new", []byte("data")))
	})
}
