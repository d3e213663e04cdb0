package ledgerlock

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The stage's nodes turn a provisional request back as leaders of the first release do: it is invalid, and gets no keys.
// Package scenario has the same cases on real nodes.

// idleThroughARotation returns a client that has committed once, and has then heard of a rotation.
func (s *stage) idleThroughARotation(c *Client) Head {
	head := s.put(c, "a").Receipt.Head()
	s.rotate(false)
	s.sleep(time.Second)
	s.calls()
	return head
}

func TestProvisionalRequestOutlastsARotationOnAnOlderLeader(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		head := s.idleThroughARotation(c)
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			s.script = nil
			s.rotate(false)
			return decide()
		})
		v := s.expect(Committed)(c.Commit(s.ctx, object, head, []byte("b")))
		s.equal("calls", s.calls(), "[Commit Prepare Commit]")
		s.equal("key generation, attempt and earlier", []any{v.Receipt.KeyGeneration, v.Receipt.Attempt, v.Earlier}, "[3 0 false]")
	})
}

func TestProvisionalIntentThatAnOlderLeaderTurnsBackGetsItsTrueVerdict(t *testing.T) {
	for arrives, want := range map[bool]Outcome{true: Committed, false: Closed} {
		play(t, func(s *stage) {
			disk := s.NewDisk("state")
			c := s.clientOn(disk)
			s.idleThroughARotation(c)
			id := s.doubt(c, "b", arrives)
			s.is(c.Close(), nil)
			s.rotate(false)
			s.expect(want)(s.clientOn(disk).Put(s.ctx, object, []byte("b"), WithID(id)))
		})
	}
}
