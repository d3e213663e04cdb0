package ledgerlock

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOpenResolvesManyIntentsInAFewRoundTrips(t *testing.T) {
	play(t, func(s *stage) {
		const intents = 1500
		c := s.client()
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
		p := c.Pipeline(PipelineLimits{})
		for range intents {
			s.is(p.Put(s.within(time.Second), object, nil, func(Verdict, error) {}), nil)
		}
		p.Wait()
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if request.GetResolve() != nil {
				s.sleep(300 * time.Millisecond)
			}
			return decide()
		}
		session, err := c.Open(s.within(5*time.Second), object)
		s.is(err, nil)
		s.equal("settled", len(session.Settled()), intents)
	})
}

func TestCloseEndsAWriteThatWaitsForTheStateDirectory(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		must.Get(s.app.Dir(disk).Lock())
		var err error
		s.app.Go(func() { _, err = c.Put(s.within(time.Hour), object, []byte("a")) })
		s.sleep(time.Second)
		began := s.Now()
		s.is(c.Close(), nil)
		s.equal("it took under a second", s.Now()-began < time.Second, true)
		s.sleep(time.Millisecond)
		s.is(err, ErrClientClosed)
	})
}

func TestEveryCallOfAClosedClientSaysSo(t *testing.T) {
	play(t, func(s *stage) {
		used, unused := s.client(), s.client()
		id := s.put(used, "a").ID
		for _, c := range []*Client{used, unused} {
			s.is(c.Close(), nil)
			_, err := c.Put(s.ctx, object, nil, WithID(id))
			s.is(err, ErrClientClosed)
			_, err = c.Resolve(s.ctx, object, id)
			s.is(err, ErrClientClosed)
			_, err = c.InDoubt(s.ctx, object, nil)
			s.is(err, ErrClientClosed)
			_, err = c.Get(s.ctx, object)
			s.is(err, ErrClientClosed)
		}
	})
}
