package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/hosting"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// progressBound is how long anything may take once there is no fault. The longest time-out in the
// system, for a transfer on a connection that died silently, is 40 election time-outs, or 15 s on a slow clock.
const progressBound = 30 * time.Second

// startOperator runs all that follows the storm.
func (s *sim) startOperator() *machine.Process {
	return s.startAsAdmin("operator", func(c *caller) {
		if !s.recover(c) || !s.liftQuotas(c) {
			return
		}
		if s.Chance(0.25) && s.flawless(c) {
			s.outliveBrokenLink(c)
		}
		if s.awaitCommands(c) && s.settle(c) && s.checkAccessLog(c) && s.checkFactory(c) && s.giveUpRoots(c) && s.Chance(0.05) {
			s.rollBackEverything(c)
		}
	})
}

// recover waits for the cluster to be healthy. Where the design lets replicas stay out, because no log within
// reach need hold their promises, it returns their good disks, one at a time.
func (s *sim) recover(c *caller) bool {
	for returned := 0; returned <= 2*len(s.nodes)*len(s.current.Shards); returned++ {
		var first, status *admin.Status
		var p *program
		var good *data
		c.within(progressBound+s.reshapeBound(), func(ctx context.Context) {
			for start := s.Now(); ctx.Err() == nil; host.Sleep(ctx, c.process, s.election) {
				if latest, err := c.Status(ctx); err == nil {
					first, status = cmp.Or(first, latest), latest
					s.recovered = status.Healthy() && s.namesWrongClocks(status) && s.reshaped() && s.caughtUp(first, status)
					if p, good = s.diskToReturn(c, status); s.recovered || p != nil && s.Now()-start > 6*s.election {
						return
					}
				}
			}
		})
		if p == nil {
			if !s.recovered {
				s.failf("the cluster has not recovered %v after the faults stopped: %+v, with the map {%v}", progressBound+s.reshapeBound(), cmp.Or(status, new(admin.Status)).Shards, s.current)
			}
			return s.recovered
		}
		s.note("good disks returned", "on", p)
		s.kill(p)
		s.strikeDisk(p, func() { p.data = good })
		s.start(p)
	}
	s.failf("returning good disks does not end the refusal")
	return false
}

// caughtUp reports whether every replica has applied all that any of its peers had before.
func (s *sim) caughtUp(before, now *admin.Status) bool {
	byApplied := func(a, b admin.ReplicaStatus) int { return cmp.Compare(a.Applied, b.Applied) }
	for _, shard := range before.Shards {
		if l := s.logs[shard.ID]; (s.givenUp[shard.ID] || l != nil && l.cancelled) && s.current.Shard(shard.ID) == nil {
			continue
		}
		if later := replicasOf(now, shard.ID); later == nil || slices.MinFunc(later, byApplied).Applied < slices.MaxFunc(shard.Replicas, byApplied).Applied {
			return false
		}
	}
	return true
}

func replicasOf(status *admin.Status, shard uint32) []admin.ReplicaStatus {
	if i := slices.IndexFunc(status.Shards, func(s admin.ShardStatus) bool { return s.ID == shard }); i >= 0 {
		return status.Shards[i].Replicas
	}
	return nil
}

// unknownToPeers reports whether no node of a shard has saved a map that has one of its new replicas.
func (s *sim) unknownToPeers(c *caller, info *pb.ShardInfo, newcomer *pb.Member) bool {
	return !slices.ContainsFunc(info.Members, func(peer *pb.Member) bool {
		if s.nodes[peer.Node-1] == s.dead {
			return false
		}
		saved, err := hosting.LoadMap(c.process.Dir(s.nodes[peer.Node-1].programs[0].data.disk.Copy()))
		s.must(err)
		return slices.ContainsFunc(pb.ByID(saved.GetShards(), info.Id).GetMembers(), func(m *pb.Member) bool { return m.Replica == newcomer.Replica })
	})
}

// diskToReturn returns nil while any replica that is out has no excuse for it.
func (s *sim) diskToReturn(c *caller, status *admin.Status) (needy *program, good *data) {
	for _, info := range s.current.Shards {
		var intact []*pb.Promise // of replicas that have joined since they started, and can be copied
		var out []*program
		for _, member := range info.Members {
			if s.nodes[member.Node-1] == s.dead {
				return nil, nil // no other disk is damaged
			}
			p := s.nodes[member.Node-1].programs[0]
			notJoined := func(r admin.ReplicaStatus) bool { return r.Node == p.Name && !r.Joined }
			joined := func(r admin.ReplicaStatus) bool { return r.Node == p.Name && r.Joined }
			switch promise := p.anchoredPromise(info.Id); {
			case !info.Settled() && (promise.GetReplica() != member.Replica || promise.Stamp == nil): // it is new, and waits for the others
			case info.Loss != nil && (promise == nil || promise.Stamp.GetIncarnation() == 0): // or for the admin's backup
			case promise.GetReplica() != member.Replica:
				return nil, nil
			case member.Joining && !status.Shards[0].Serving && s.unknownToPeers(c, info, member): // so none can ask it for its log
			case !p.rotted && promise.Stamp.GetIncarnation() == p.incarnation.number:
				intact = append(intact, promise)
			case member.Joining && !slices.ContainsFunc(replicasOf(status, info.Id), notJoined):
				// While the control group is out, a status may go by an older map, which lacks a new replica.
			case !slices.ContainsFunc(replicasOf(status, info.Id), joined):
				out = append(out, p)
			}
		}
		for _, p := range out {
			promise := p.anchoredPromise(info.Id)
			holdsIt := func(peer *pb.Promise) bool {
				return peer.LastTerm == promise.LastTerm && peer.LastIndex >= promise.LastIndex ||
					peer.LastTerm > promise.LastTerm && peer.LastTerm >= promise.Term
			}
			if !p.damaged || 2*len(intact) > len(info.Members) && info.Settled() || slices.ContainsFunc(intact, holdsIt) {
				return nil, nil
			}
			if disk := s.goodDisk(p.member, promise); needy == nil && disk != nil && disk != p.data {
				needy, good = p, disk
			}
		}
	}
	return needy, good
}

// settle lets the appliances finish, ends every UNKNOWN, reads every chain, and runs the checker.
func (s *sim) settle(c *caller) bool {
	s.log.Info("the cluster has recovered")
	s.history.Record(check.Event{Op: check.Calm, Start: int64(s.Now()), End: check.Forever})
	busy := func(p *program) bool { return !p.finished }
	for end := s.Now() + 2*progressBound; slices.ContainsFunc(s.programs(pki.Client), busy); host.Sleep(context.Background(), c.process, s.election) {
		if s.Now() > end {
			s.failf("a call never ends, with no fault: %v", slices.DeleteFunc(s.programs(pki.Client), func(p *program) bool { return !busy(p) }))
		}
	}
	var err error
	tasks := host.NewGroup(c.process)
	c.within(progressBound, func(ctx context.Context) {
		for i := 0; s.losing && i < len(s.names); i++ { // the auditor's name is told too
			_, err := c.Head(ctx, s.names[i])
			s.acknowledge(c, err)
		}
		for _, open := range s.history.Unsettled() {
			tasks.Go(func() { _, _ = c.Resolve(ctx, open.Object, open.ID) }) // the checker sees any that fails
		}
		tasks.Wait()
	})
	s.unblockWatches(c)
	audited := ledgerlock.Version(3)
	if s.readsAll {
		audited = math.MaxUint64
	}
	for _, object := range s.names {
		failure := s.auditReturningDisks(c, object, func() (failure error) {
			c.within(2*progressBound, func(ctx context.Context) {
				_, failure = c.Get(ctx, object) // no retention drops a head's contents
				if failure == nil || errors.Is(failure, ledgerlock.ErrNotFound) {
					failure = c.Audit(ctx, object, audited)
					s.checkFinalChain(ctx, c, object)
				}
			})
			return failure
		})
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("the audit of %s: %w", object, failure))
		}
	}
	s.finishRecords(c)
	s.finishArchive(c)
	for inspector := s.compareStores(); inspector.Alive(); {
		host.Sleep(context.Background(), c.process, s.election/10)
	}
	report := s.history.Check(check.Options{Bound: progressBound})
	s.log.Info("checked", "report", report)
	s.counts["versions"] += report.Versions
	for outcome, n := range report.Outcomes {
		s.counts["calls: "+outcome.String()] += n
	}
	if err = errors.Join(report.Err(), err); err != nil {
		s.Fail(err)
	}
	return err == nil
}

// rollBackEverything restores every node and every anchor at once, in a way that no anchor can tell or that an admin overrules.
// A client with a newer proof must expose it, and the shard must then stay halted for everyone.
func (s *sim) rollBackEverything(c *caller) {
	s.note("fault: restore of every node and anchor")
	servers, object := s.programs(pki.Node, pki.Anchor), pick(s, s.names...)
	restart := func(change func(int, *program)) {
		for i, p := range servers {
			s.kill(p)
			change(i, p)
			s.startAfter(p, s.elections(0.01, 1))
		}
	}
	snapshots := make([]*data, len(servers))
	restart(func(i int, p *program) { snapshots[i] = p.data.copy() })
	c.within(progressBound, func(ctx context.Context) { s.mustCommit(ctx, c, object) })
	s.blind = true
	restart(func(i int, p *program) { p.data = snapshots[i]; p.machine.Reboot() })

	stranger := s.newCaller(c.process, s.appliances[0].credentials, s.NewDisk("empty"))
	s.refuseRestored(stranger, object)
	if s.Chance(0.5) { // the chain forks, and is as long as before
		stranger.within(progressBound, func(ctx context.Context) { s.mustCommit(ctx, stranger, object) })
	}
	for _, asker := range []*caller{c, stranger} {
		asker.within(progressBound, func(ctx context.Context) {
			if head, err := asker.Head(ctx, object); !errors.Is(err, ledgerlock.ErrRolledBack) {
				s.failf("a rolled-back shard answered %v, %v", head, err)
			}
		})
		if restart(func(int, *program) {}); !s.anchorsRemember {
			s.overruleAnchors(asker)
		}
	}
}
