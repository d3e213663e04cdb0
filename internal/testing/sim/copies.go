package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// copies is how a seed restores anchors: by copying files, which they notice, or from snapshots of block devices, which they don't.
type copies struct {
	copiesFiles bool
	identified  []*data // a directory's place in this list is the identity of its files
}

func (s *sim) identify(d *data) anchor.Identify {
	if s.copiesFiles && !slices.Contains(s.identified, d) {
		s.identified = append(s.identified, d)
	}
	return func(string) (string, error) { return fmt.Sprint(slices.Index(s.identified, d)), nil }
}

// refuseRestored follows a restore of every machine. Nobody may be served.
// Then an admin gives a false word, so that only the clients' proofs are left.
func (s *sim) refuseRestored(stranger *caller, object string) {
	s.note("a cluster that was put back waits", "copies", s.copiesFiles)
	stranger.within(20*s.election, func(ctx context.Context) {
		if head, err := stranger.Head(ctx, object); err == nil {
			s.failf("a cluster that was put back answered %v", head)
		}
	})
	s.overruleAnchors(stranger)
}

// overruleAnchors attests every anchor, whatever its disk holds, until all serve.
func (s *sim) overruleAnchors(waiting *caller) {
	liar := s.startAsAdmin("liar", func(c *caller) {
		for done := false; !done; host.Sleep(context.Background(), c.process, s.election) {
			caller, listed, reports := s.inspectAnchors(c.process, s.anchors)
			done = true
			for i, report := range reports {
				_, err := caller.Attest(context.Background(), listed[i], &pb.AnchorCall_Attest{Life: report.GetId(), Budget: uint32(s.budget)})
				done = done && err == nil && report.GetLife().GetState() == pb.AnchorLifeState_LIFE_WARM
			}
		}
	})
	for liar.Alive() {
		host.Sleep(context.Background(), waiting.process, s.election/10)
	}
}
