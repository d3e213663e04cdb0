package ledgerlock

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestResolveClosesNothingOnAMisspeltObject(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		id := s.doubt(c, "a", true)
		for range 2 { // The first time there is an intent, and the second time the receipt of the head.
			_, err := c.Resolve(s.ctx, "site/77", id)
			s.is(err, ErrNotFound)
			s.is(must.Get(c.Lookup(s.ctx, "site/77", id)).Cause, ErrNoVerdict)
			s.expect(Committed)(c.Resolve(s.ctx, object, id))
		}

		// One ID may be used on many objects.
		s.expect(Committed)(s.client().Put(s.ctx, "site/8", nil))
		s.expect(Closed)(c.Resolve(s.ctx, "site/8", id))
		s.expect(Closed)(c.Resolve(s.ctx, "site/9", must.Get(c.NewID(s.ctx))))

		// A verdict that the ID already has is told, though its object has no version.
		s.expect(Closed)(s.client().Commit(s.ctx, "site/10", Head{Version: 1}, nil, WithID(id)))
		s.equal("reason", s.expect(Closed)(c.Resolve(s.ctx, "site/10", id)).Closure.Reason, HeadMoved)
	})
}

func TestATooOldIDIsUnknownForEveryKindOfWrite(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		id := s.put(c, "a").ID
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if request.GetLookup() != nil || request.GetCommit() != nil {
				return &pb.Reply{Status: pb.Reply_TOO_OLD}
			}
			return decide()
		}
		for _, size := range []int{1, maxBlindRetry + 1} {
			s.is(s.expect(Unknown)(c.Put(s.ctx, object, make([]byte, size), WithID(id))).Cause, ErrTooOld)
			c = s.client()
		}
		next := func(Value) ([]byte, error) { return nil, ErrTooOld }
		s.is(s.expect(Unknown)(c.Update(s.ctx, object, nil, next, WithID(id))).Cause, ErrTooOld)
		_, err := c.Update(s.ctx, object, nil, next)
		s.is(err, ErrTooOld) // That is the function's own error, and no ID is in doubt.
	})
}
