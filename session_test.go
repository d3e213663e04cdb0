package ledgerlock

import (
	"iter"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func versions(verdicts iter.Seq2[Verdict, error]) (list []Version, err error) {
	for v, err := range verdicts {
		if err != nil {
			return list, err
		}
		list = append(list, v.Receipt.Version)
	}
	return list, nil
}

func TestOpenSettlesIntents(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		committed, lost := s.doubt(c, "a", true), s.doubt(c, "b", false)
		c = s.clientOn(disk.Copy())
		session := must.Get(c.Open(s.ctx, object))
		got := session.Settled()
		s.equal("settled", []any{len(got), got[0].ID, got[0].Outcome, got[1].ID, got[1].Outcome}, []any{2, committed, Committed, lost, Closed})
		s.equal("head", session.Head(), got[0].Receipt.Head())
		s.equal("settled again", must.Get(c.Open(s.ctx, object)).Settled(), "[]")
	})
}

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

func TestSessionEndsOnlyOnProofOfALaterFence(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		first := must.Get(c.Open(s.ctx, object))
		second := must.Get(c.Open(s.ctx, object))
		closed := s.expect(Closed)(first.Commit(s.ctx, first.Head(), []byte("a")))
		s.equal("reason", closed.Closure.Reason, Fenced)
		s.calls()
		_, err := first.Commit(s.ctx, first.Head(), []byte("b"))
		s.is(err, ErrFenced)
		s.equal("requests of a fenced session", s.calls(), "[]")

		third := must.Get(c.Open(s.ctx, object))
		s.equal("generations", []any{first.Generation(), second.Generation(), third.Generation()}, "[1 2 3]")
		s.expect(Closed)(third.Commit(s.ctx, third.Head(), []byte("a"), WithID(closed.ID)))
		s.equal("reason", s.expect(Closed)(third.Commit(s.ctx, Head{Version: 5}, nil)).Closure.Reason, HeadMoved)
		v := s.expect(Committed)(third.Commit(s.ctx, third.Head(), []byte("c")))
		s.equal("head", third.Head(), v.Receipt.Head())
	})
}

func TestLostReplyToOpenMovesTheFenceOnce(t *testing.T) {
	play(t, func(s *stage) {
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			if request.GetOpen() != nil {
				s.script, reply = nil, nil
			}
			return reply
		}
		s.equal("generation", must.Get(s.client().Open(s.ctx, object)).Generation(), 1)
		s.equal("requests", s.calls(), "[Prepare Open Open]")
	})
}

func TestPreparedRequestCommitsOnceFromAnywhere(t *testing.T) {
	play(t, func(s *stage) {
		session := must.Get(s.client().Open(s.ctx, object))
		saved := must.Get(must.Get(session.Prepare(s.ctx, Head{}, []byte("a"))).MarshalBinary())
		var r Request
		for i := range saved {
			saved[i]++
			if r.UnmarshalBinary(saved) == nil || r.UnmarshalBinary(saved[:i]) == nil {
				s.Fatalf("damage at byte %d went unnoticed", i)
			}
			saved[i]--
		}
		s.is(r.UnmarshalBinary(saved), nil)
		for range 2 {
			v := s.expect(Committed)(s.client().Submit(s.ctx, &r))
			s.equal("verdict", []any{v.ID, v.Receipt.Version, v.Matches([]byte("a"))}, []any{r.ID(), 1, true})
		}
	})
}

func TestMissedSinceGoesByWhatTheApplicationHasApplied(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		one, two := s.put(c, "1").Receipt.Head(), s.put(c, "2").Receipt.Head()
		s.doubt(c, "3", true)
		session := must.Get(c.Open(s.ctx, object))
		for applied, want := range map[Head]string{{}: "[1 2 3]", one: "[2 3]", {Version: 2}: "[3]", session.Head(): "[]"} {
			for range 2 {
				s.equal("missed", must.Get(versions(session.MissedSince(s.ctx, applied))), want)
			}
		}
		for _, lost := range []Head{{Version: 4}, {Version: 3, Hash: two.Hash}, {Version: 1, Hash: two.Hash}} {
			got, err := versions(session.MissedSince(s.ctx, lost))
			s.is(err, ErrNotFound)
			s.equal("versions after a head that is not in the chain", got, "[]")
		}
	})
}

func TestMissedSinceShowsAReceiptThatAProgramFailedToApplyBeforeItClosed(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		applied := s.put(c, "1").Receipt.Head()
		s.put(c, "never applied")
		s.is(c.Close(), nil)
		session := must.Get(s.clientOn(disk).Open(s.ctx, object))
		s.equal("missed", must.Get(versions(session.MissedSince(s.ctx, applied))), "[2]")
	})
}

// commandOn returns a client as the ledgerlock command sets it up.
func (s *stage) commandOn(disk *machine.Disk) *Client {
	return s.clientWith(nil, func(c *setup.Client) { c.Dir, c.OnState = s.app.Dir(disk), (*intent.Directory).UseForCommand })
}

func TestAReleasedIntentIsDroppedThoughAnotherProcessKeepsTheLock(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.commandOn(disk)
		c.state.Hold()
		s.put(c, "a")
		s.sleep(time.Second)
		inDoubt := func(contents string) int {
			return len(must.Get(s.commandOn(disk.Copy()).InDoubt(s.ctx, object, []byte(contents))))
		}
		s.equal("in doubt while held", []int{inDoubt("a"), inDoubt("b")}, "[1 0]")

		lock := must.Get(s.app.Dir(disk).Lock())
		s.app.Go(func() {
			s.sleep(5 * time.Second)
			s.is(lock.Close(), nil)
		})
		c.state.Release()
		s.is(c.Close(), nil)
		s.equal("in doubt after its release", inDoubt("a"), 0)
	})
}
