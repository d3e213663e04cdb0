package sim

import (
	"context"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Every appliance uses datagrams, and a recorder keeps replaying them while a guest is revoked. The watcher judges every answer.
func TestDatagramsThatComeAgainOrFromTheRevoked(t *testing.T) {
	tell(t, func(s *sim) {
		g := s.startGuest(0)
		g.revoking = true
		s.startAsAdmin("officer", func(c *caller) {
			host.Sleep(c.process.Context(), c.process, 10*s.election)
			c.within(progressBound, func(ctx context.Context) { g.revoked = c.library.Admin().Revoke(ctx, g.Name) == nil })
		})
		events := []string{"proofs sent by datagram", "datagrams that came again after their answer", "datagrams that were not authentic"}
		isMissing := func(event string) bool { return s.counts[event] == 0 }
		// The recorder's choices are random, so it goes on for longer if they have left an event out.
		for round := 0; round < 60 || round < 600 && slices.ContainsFunc(events, isMissing); round++ {
			appliance := pick(s, s.appliances...).programs[0]
			s.replayDatagrams(appliance, scene{})
			pick(s, s.repeat, s.trespass, s.remap)(appliance, scene{})
			s.RunFor(s.election / 2)
		}
		for _, event := range events {
			if isMissing(event) {
				s.failf("there were no %s", event)
			}
		}
	}, func(s *sim) { s.firstLevel, s.withoutUDP, s.minContents, s.maxContents = pb.Level, 0, 0, 2000 })
}
