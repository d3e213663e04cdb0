package ledgerlock

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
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

func TestFleetAddsNoWorkToNodesThatAreOnlyBusy(t *testing.T) {
	var broken error
	play(t, func(s *stage) {
		if dials, _ := s.commitOnBusyNodes(); dials > busyFleet/10 {
			broken = fmt.Errorf("%d commits took %d new connections and %d requests", busyFleet, dials, len(s.requests))
		}
	})
	knownissue.Issue(t, "overloaded-fleet-collapses", broken)
}
