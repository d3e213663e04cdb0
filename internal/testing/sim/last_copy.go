package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// lastCopyTaken counts the runs whose audit needed a disk back. A repair that drops contents would look the same, so the tests bound it.
const lastCopyTaken = "runs whose last copy of some contents was taken away"

// auditReturningDisks runs an audit of an object. A storm that has struck every replica's disk may have taken the last copy
// of some contents away, before the others had mended theirs. The operator then returns the disks that it took, one at a time,
// and the audit must pass with one of them. Damage is never excused.
func (s *sim) auditReturningDisks(c *caller, object string, audit func() error) error {
	err := audit()
	var members []*pb.Member
	for _, shard := range s.current.Shards {
		if at := proof.Locate(object); shard.Id != control.Group && shard.First <= at && at <= shard.Last {
			members = shard.Members
		}
	}
	if !errors.Is(err, ledgerlock.ErrDamaged) || slices.ContainsFunc(members, func(m *pb.Member) bool { return !s.nodes[m.Node-1].damaged }) {
		return err
	}
	s.counts[lastCopyTaken] = 1
	for _, m := range members {
		p := s.nodes[m.Node-1].programs[0]
		for _, disk := range slices.Backward(p.takenAway) {
			s.note("disks returned for their contents", "on", p)
			s.kill(p)
			p.data = disk.copy()
			s.start(p)
			if !s.recover(c) {
				return err
			}
			host.Sleep(context.Background(), c.process, progressBound) // The replicas ask each other again only now and then.
			if err = audit(); !errors.Is(err, ledgerlock.ErrDamaged) {
				return err
			}
		}
	}
	return err
}

// unblockWatches takes each watch that has been stuck on damaged contents since the faults ended. A read of that version must fail
// too, so the run counts as one that needed a disk back. The same watch must then reach the head with one of those disks.
func (s *sim) unblockWatches(c *caller) {
	for _, f := range s.blockedWatches {
		c.within(progressBound, func(ctx context.Context) {
			if _, err := c.library.GetVersion(ctx, f.object, f.at.Version+1); !errors.Is(err, ledgerlock.ErrDamaged) {
				s.failf("a watch calls version %d of %s damaged, and a read gives: %v", f.at.Version+1, f.object, err)
			}
		})
	}
	for _, f := range s.blockedWatches {
		s.counts[lastCopyTaken] = 1
		if err := s.auditReturningDisks(c, f.object, func() error { return s.watchToHead(c, f) }); err != nil {
			s.failf("a watch is stuck at version %d of %s: %w", f.at.Version, f.object, err)
		}
	}
}

func (s *sim) watchToHead(c *caller, f follower) (err error) {
	c.within(2*progressBound, func(ctx context.Context) {
		var head ledgerlock.Head
		if head, err = c.Head(ctx, f.object); err == nil {
			err = c.Watch(ctx, f.object, f.at, false, func(v ledgerlock.Value, dropped error) bool {
				s.judge(c, dropped)
				return v.Head().Version < head.Version
			})
		}
	})
	return err
}
