package ledgerlock

import (
	"iter"
	"strconv"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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

func TestReads(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		_, err := c.Get(s.ctx, object)
		s.is(err, ErrNotFound)
		s.equal("no history", must.Get(versions(c.History(s.ctx, object, 0))), "[]")
		const n = historyPage + 2
		for i := 1; i <= n; i++ {
			if s.put(c, strconv.Itoa(i)); i == 3 {
				s.rotate(false)
			}
		}
		s.equal("under an old key", string(must.Get(c.GetVersion(s.ctx, object, 2)).Contents), 2)
		_, err = c.GetVersion(s.ctx, object, n+1)
		s.is(err, ErrNotFound)
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			s.script, reply.Contents[0].Transaction = nil, nil
			return reply
		}
		_, err = c.GetVersion(s.ctx, object, 1)
		s.is(err, ErrDropped)
		s.equal("all", len(must.Get(versions(c.History(s.ctx, object, 0)))), n)
		s.equal("the end", must.Get(versions(c.History(s.ctx, object, n-1))), []int{n - 1, n})
		s.equal("past the end", must.Get(versions(c.History(s.ctx, object, n+1))), "[]")
	})
}

func TestReadsCheckWhatTheyAreGiven(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		for _, text := range []string{"1", "2", "3"} {
			s.put(c, text)
		}
		spoil := func(change func(*pb.Reply)) {
			s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
				reply := decide()
				change(reply)
				return reply
			}
		}
		spoil(func(r *pb.Reply) { s.restate(r, 0, func(st *proof.Statement) { st.ID[0]++ }) })
		_, err := c.Head(s.ctx, object)
		s.is(err, ErrBadProof)
		spoil(func(r *pb.Reply) { r.Contents[0].Transaction.Ciphertext[0]++ })
		_, err = c.Get(s.ctx, object)
		s.is(err, ErrBadProof)
		for version := 1; version <= 3; version++ {
			spoil(func(r *pb.Reply) { s.restate(r, version, func(st *proof.Statement) { st.Digest[0]++ }) })
			_, err = versions(c.History(s.ctx, object, 1))
			s.is(err, ErrBadProof)
		}
		spoil(func(r *pb.Reply) { r.Proofs = r.Proofs[:1] })
		_, err = versions(c.History(s.ctx, object, 1))
		s.is(err, ErrBadProof)
	})
}

func TestProofFromAnEarlierProcessExposesARollback(t *testing.T) {
	for name, ignoresSeen := range map[string]bool{"the shard notices": false, "the client notices": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.put(s.client(), "a")
				disk := s.NewDisk("state")
				reader := s.clientOn(disk)
				must.Get(reader.Get(s.ctx, object))
				s.is(reader.Close(), nil)
				s.wipe()
				s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
					if ignoresSeen {
						request.Seen = nil
					}
					return decide()
				}
				_, err := s.clientOn(disk).Head(s.ctx, object)
				s.is(err, ErrRolledBack)
				_, err = s.client().Head(s.ctx, object)
				s.is(err, ErrRolledBack)
			})
		})
	}
}
