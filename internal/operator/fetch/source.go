package fetch

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// LinkReader opens an object. It may call for its link more than once.
type LinkReader interface {
	Open(ctx context.Context, link func() (string, error)) (io.ReadCloser, error)
}

// source is the restore's as a node sees it. Each call waits for the command's answer, for as long as the command is away.
type source struct {
	rt    host.Runtime
	links LinkReader
	// news is notified of each question.
	news host.Signal

	mu   sync.Mutex
	open []*question
}

type question struct {
	*pb.FetchQuestion
	answered host.Signal
	answer   *pb.FetchAnswer
}

func (s *source) ask(ctx context.Context, asked *pb.FetchQuestion) (*pb.FetchAnswer, error) {
	asked.Id = host.Random() // An answer to an earlier job then fits no question.
	q := &question{FetchQuestion: asked, answered: s.rt.NewSignal()}
	s.mu.Lock()
	s.open = append(s.open, q)
	s.mu.Unlock()
	s.news.Notify()
	if !q.answered.Wait(ctx, host.Forever) {
		s.take(asked.Id)
		return nil, context.Cause(ctx)
	}
	return q.answer, nil
}

// take removes an open question, and returns it or nil.
func (s *source) take(id uint64) (found *question) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.open, func(q *question) bool { return q.Id == id }); i >= 0 {
		found = s.open[i]
		s.open = slices.Delete(s.open, i, i+1)
	}
	return found
}

func (s *source) answer(answers []*pb.FetchAnswer) {
	for _, a := range answers {
		if q := s.take(a.Id); q != nil {
			q.answer = a
			q.answered.Notify()
		}
	}
}

func (s *source) questions() (all []*pb.FetchQuestion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, q := range s.open {
		all = append(all, q.FetchQuestion)
	}
	return all
}

func (s *source) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.links.Open(ctx, func() (string, error) {
		a, err := s.ask(ctx, &pb.FetchQuestion{Name: name})
		return a.GetLink(), err
	})
}

func (s *source) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		for after := after; ; {
			page, err := s.ask(ctx, &pb.FetchQuestion{Name: prefix, List: true, After: after})
			if err != nil {
				yield(blob.Object{}, err)
				return
			}
			for _, object := range page.Objects {
				if after = object.Name; !yield(blob.Object{Name: object.Name, Size: object.Size}, nil) {
					return
				}
			}
			if len(page.Objects) < listPage {
				return
			}
		}
	}
}

func (*source) Create(context.Context, string, func(io.Writer) error) error {
	return errors.ErrUnsupported
}
func (*source) Delete(context.Context, string) error { return errors.ErrUnsupported }
func (*source) MayBeDeleted(string) bool             { return false }
func (*source) String() string                       { return "the source" }
