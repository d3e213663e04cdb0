package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// asAdmin runs a step of a story to its end.
func (s *sim) asAdmin(limit time.Duration, step func(context.Context, *caller)) {
	writer := s.startAsAdmin("writer", func(c *caller) { c.within(limit, func(ctx context.Context) { step(ctx, c) }) })
	s.RunUntil(time.Hour, func() bool { return !writer.Alive() })
}

func TestTheStatusNamesASlowLeaderWhichGivesWay(t *testing.T) {
	for name, slow := range map[string]slowdown{"slow disk": slowDisk, "capped IOPS": capSyncs, "slow network": slowNetwork, "starved": starve} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *sim) {
				// Most shapes have machines that are quick enough to be compared with, but not all.
				s.Latency, s.SlowChance = min(s.Latency, s.election/100), 0
				for _, p := range s.programs(pki.Node, pki.Anchor) {
					p.data.disk.SyncTime = min(s.syncTime, s.election/100)
				}
				leader := s.nodes[0].programs[0]
				s.until(time.Hour, slow(leader, s.election))
				s.asAdmin(progressBound, func(ctx context.Context, c *caller) {
					leads := func(shard admin.ShardStatus) bool { return !shard.Serving || shard.Leader == leader.Name }
					for ; ctx.Err() == nil; host.Sleep(ctx, c.process, s.election/2) {
						status, err := c.Status(ctx)
						if err != nil || slices.ContainsFunc(status.Shards, leads) {
							continue
						}
						if named := status.SlowMachines(); len(named) == 1 && strings.HasPrefix(named[0], leader.Name) {
							s.mustCommit(ctx, c, s.names[0])
							return
						}
					}
					s.failf("the slow node still leads, or the status does not name it alone")
				})
			})
		})
	}
}

func TestShardsElectALeaderWhenAllAreSlow(t *testing.T) {
	tell(t, func(s *sim) {
		for _, p := range s.programs(pki.Node) {
			s.until(time.Hour, slowDisk(p, 2*s.election))
			s.until(time.Hour, starve(p, s.election/2))
		}
		s.RunFor(10 * s.election)
		s.until(time.Hour, s.nodes[0].programs[0].process.Pause())
		s.asAdmin(200*s.election, func(ctx context.Context, c *caller) {
			for ; ctx.Err() == nil; host.Sleep(ctx, c.process, s.election) {
				status, err := c.Status(ctx)
				if err == nil && !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return !shard.Serving }) {
					return
				}
			}
			s.failf("the status never shows every shard serving")
		})
	})
}
