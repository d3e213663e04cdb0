package ledgerlock

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	knownissue "github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestCrowdThatStartsAtOnceShakesHandsOnceEach(t *testing.T) {
	var broken error
	play(t, func(s *stage) {
		const clients = 100
		queue, group := &handshakeQueue{stage: s, cost: 25 * time.Millisecond}, host.NewGroup(s.app)
		s.network = queue
		for range clients {
			group.Go(func() { must.Get(s.client().NewID(s.within(time.Minute))) })
		}
		if group.Wait(); queue.handshakes != clients {
			broken = fmt.Errorf("%d handshakes for %d clients", queue.handshakes, clients)
		}
	})
	knownissue.Issue(t, "starting-crowd-dials-twice", broken)
}

// The nodes share one processor, which takes every request in its turn, pings included, and even one whose connection has closed.
// Handshakes cost nothing here.
func TestFleetAddsNoWorkToNodesThatAreOnlyBusy(t *testing.T) {
	var broken error
	play(t, func(s *stage) {
		const clients, cost = 100, 50 * time.Millisecond
		var fleet []*Client
		for i := range clients {
			fleet = append(fleet, s.client())
			s.expect(Committed)(fleet[i].Put(s.ctx, fmt.Sprint(object, i), nil))
		}
		var busyUntil time.Duration
		s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			busyUntil = max(busyUntil, s.Now()) + cost
			host.Sleep(s.ctx, s.nodes[node], busyUntil-s.Now())
			return decide()
		}
		dials, undecided, group := s.dials, 0, host.NewGroup(s.app)
		s.requests = nil
		for i, c := range fleet {
			group.Go(func() {
				if v, _ := c.Put(s.within(10*clients*cost), fmt.Sprint(object, i), nil); v.Outcome != Committed {
					undecided++
				}
			})
		}
		if group.Wait(); undecided > 0 || s.dials > dials+clients/10 {
			broken = fmt.Errorf("%d commits took %d new connections and %d requests, and %d had no verdict in ten times as long as all need",
				clients, s.dials-dials, len(s.requests), undecided)
		}
	})
	knownissue.Issue(t, "overloaded-fleet-collapses", broken)
}
