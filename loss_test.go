package ledgerlock

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/must"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// A read names version 1, and waits through a loss. Meanwhile the client got proof of a version 2, which may be gone.
func TestLateAnswerFromANewEpochHidesNoLoss(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "kept")
		var seen uint64
		s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if seen = request.Seen.GetVersion(); request.GetRead() == nil || seen != 1 {
				return decide()
			}
			s.nodes[node].NewSignal().Wait(s.ctx, 100*time.Millisecond)
			return s.restate(decide(), 0, func(state *proof.Statement) { state.Epoch, state.Head.Version = 1, 3 })
		}
		s.app.Go(func() { s.sleep(10 * time.Millisecond); s.put(c, "lost") })
		s.equal("the head", must.Get(c.Head(s.ctx, object)).Version, 3)
		_, _ = c.Head(s.within(time.Second), object)
		s.equal("the version that the next call asks about", seen, 2)
	})
}

// The control group was rolled back too, further than the new epoch could know to skip.
func TestClientTakesANewEpochsKeysEvenIfTheirGenerationIsLower(t *testing.T) {
	play(t, func(s *stage) {
		s.rotate(true)
		c := s.client()
		must.Get(c.Head(s.ctx, object))
		s.keyring = control.Rotation(nil, s.roots, false).Rotate.To
		s.wipe()
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			reply.Fence = proof.Writer{Epoch: 1}.Message()
			return reply
		}
		must.Get(c.Head(s.ctx, object))
		s.script = nil
		s.equal("the key generation", s.put(c, "a").Receipt.KeyGeneration, s.keyring.Active)
	})
}
