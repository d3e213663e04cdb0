package sim

import (
	"context"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// startRationing, in one run of six, keeps setting quotas that the appliances soon reach.
// The checker then sees whether a refusal is ever taken for a verdict, or hides one.
func (s *sim) startRationing(seed uint64) {
	if seed%6 != 5 {
		return
	}
	limit := func() int64 { return int64(pick(s, 0, 1, 2, 20) * (s.maxContents + 1000)) }
	s.rationer = s.startAsAdmin("rationer", func(c *caller) {
		for host.Sleep(c.process.Context(), c.process, s.elections(0.5, 6)) && !s.calm {
			c.within(s.elections(2, 15), func(ctx context.Context) {
				quota := admin.Quota{Live: limit(), Growth: limit()}
				_, err := c.library.Admin().SetQuota(ctx, "", func(q *admin.Quota) { *q = quota })
				s.note("quotas asked for", "quota", quota, "error", err)
			})
		}
		_ = s.setNoLimits(c) // If the cluster needs the operator's help first, the operator does it again.
	})
}

func (s *sim) setNoLimits(c *caller) (err error) {
	c.within(progressBound, func(ctx context.Context) {
		_, err = c.library.Admin().SetQuota(ctx, "", func(q *admin.Quota) { *q = admin.Quota{Live: admin.NoLimit, Growth: admin.NoLimit} })
	})
	return err
}

// liftQuotas lets every call end in a verdict again. It changes the map, so none of the rationer's requests can take effect after it.
func (s *sim) liftQuotas(c *caller) bool {
	if s.rationer == nil {
		return true
	}
	for s.rationer.Alive() {
		host.Sleep(c.process.Context(), c.process, s.election)
	}
	err := s.setNoLimits(c)
	if err != nil {
		s.failf("lifting the quotas: %w", err)
	}
	return err == nil
}

func (s *sim) countTurnsAndQuotas(at scene, reply *pb.Reply) {
	switch role := at.other.Role; {
	case role == pki.Node:
	case reply.Turn:
		s.counts["answers in a turn"]++
	case reply.Status == pb.Reply_OVER_QUOTA && (role != pki.Client || s.rationer == nil):
		s.failf("%s has told %s that it is over a quota: %s", at.actor, at.other.Identity, reply.Detail)
	case reply.Status == pb.Reply_OVER_QUOTA:
		s.counts["commits over a quota"]++
	}
}
