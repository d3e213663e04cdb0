package ledgerlock

import (
	"strconv"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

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
