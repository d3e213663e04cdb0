package ledgerlock

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const busyFleet = 100

// commitOnBusyNodes has a fleet make one commit each. It returns how many connections that took, and how many commits
// had no verdict in ten times as long as all need. The nodes share one processor, which takes every request in its turn,
// pings included, and even one whose connection has closed. Handshakes cost nothing here.
func (s *stage) commitOnBusyNodes() (dials, undecided int) {
	const clients, cost = busyFleet, 50 * time.Millisecond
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
	before, group := s.dials, host.NewGroup(s.app)
	s.requests = nil
	for i, c := range fleet {
		group.Go(func() {
			if v, _ := c.Put(s.within(10*clients*cost), fmt.Sprint(object, i), nil); v.Outcome != Committed {
				undecided++
			}
		})
	}
	group.Wait()
	return s.dials - before, undecided
}

func TestFleetGetsItsVerdictsFromNodesThatAreOnlyBusy(t *testing.T) {
	play(t, func(s *stage) {
		_, undecided := s.commitOnBusyNodes()
		s.equal("commits with no verdict", undecided, 0)
	})
}
