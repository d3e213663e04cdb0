package ledgerlock

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestErrIsNilOnlyForACommit(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		committed := s.put(c, "a")
		s.is(committed.Err(), nil)
		unknown := must.Get(c.Lookup(s.ctx, object, must.Get(c.NewID(s.ctx))))
		s.is(unknown.Err(), ErrNoVerdict)
		for want, v := range map[error]Verdict{
			ErrUnknown: unknown,
			ErrClosed:  must.Get(c.Commit(s.ctx, object, Head{}, []byte("b"))),
			ErrReused:  must.Get(c.Put(s.ctx, object, []byte("b"), WithID(committed.ID))), // which has a receipt too
		} {
			for _, target := range []error{ErrUnknown, ErrClosed, ErrReused} {
				s.equal(v.String()+" is "+target.Error(), errors.Is(v.Err(), target), errors.Is(want, target))
			}
			carried, _ := errors.AsType[*VerdictError](v.Err())
			s.equal("ID", carried.Verdict.ID, v.ID)
		}
		s.is(Verdict{}.Err(), ErrUnknown)
	})
}
