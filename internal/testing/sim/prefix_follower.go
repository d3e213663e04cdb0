package sim

import (
	"context"
	"errors"
	"strings"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// prefixFollower has only the right to follow. It starts afresh again and again through the storm, with nothing but its cursor's text.
type prefixFollower struct {
	check.Feed
	process *machine.Process
	cursor  []byte
}

func (s *sim) startPrefixFollower() *prefixFollower {
	f := &prefixFollower{Feed: check.Feed{Prefix: pick(s, objectPrefix, objectPrefix, s.names[0])}}
	id := pki.Identity{Role: pki.Client, Name: "follower", Follow: []string{f.Prefix}}
	f.process = s.NewMachine(id.Name).Start(id, func(p *machine.Process) {
		for host.Sleep(p.Context(), p, s.elections(0.1, pick(s, 1.0, 15))) && !s.calm {
			c := s.newCaller(p, s.issue(id), s.NewDisk(id.Name))
			c.within(s.elections(1, 30), func(ctx context.Context) {
				if err := s.followPrefix(ctx, c, f); err != nil && (ctx.Err() == nil || errors.Is(err, ledgerlock.ErrRolledBack)) && !s.losing {
					s.failf("a follower of a prefix has ended: %w", err)
				}
			})
			_ = c.library.Close() // It fails only to write hints.
		}
	})
	return f
}

func (s *sim) followPrefix(ctx context.Context, c *caller, f *prefixFollower) error {
	query := ledgerlock.FollowQuery{Prefix: f.Prefix, Once: s.calm}
	if f.cursor != nil {
		s.must(query.After.UnmarshalText(f.cursor))
	}
	for batch, err := range c.library.Follow(ctx, query) {
		if err != nil {
			return err
		}
		for _, gap := range batch.Gaps {
			if s.counts["gaps of followers: "+string(gap.Cause)]++; gap.Cause != ledgerlock.GapDropped && !s.losing {
				s.failf("a follower was told that %v, though nothing was lost", gap)
			}
		}
		s.must(f.Take(batch))
		s.counts["versions followed"] += len(batch.Changes)
		if f.cursor, err = batch.Cursor.MarshalText(); err != nil || !query.Once && s.Chance(0.02) {
			return err
		}
	}
	return nil
}

// finishPrefixFollower checks that its cursor leads to the chains that the audit has read.
func (s *sim) finishPrefixFollower(c *caller, f *prefixFollower) {
	if f == nil {
		return
	}
	for f.process.Alive() {
		host.Sleep(c.process.Context(), c.process, s.election)
	}
	c.within(2*progressBound, func(ctx context.Context) {
		s.must(s.followPrefix(ctx, c, f))
		for _, object := range s.names {
			if strings.HasPrefix(object, f.Prefix) {
				s.must(f.Compare(object, c.library.HistoryWithAuthors(ctx, object, 1)))
			}
		}
	})
}
