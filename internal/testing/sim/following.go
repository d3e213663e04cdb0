package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// follower is an application that watches one object through the storm. The checker sees every version that it is shown.
type follower struct {
	object   string
	at       ledgerlock.Head
	contents []byte // These are that version's, or nil.
	// damaged is set while its last watch has ended on the next version's damaged contents.
	damaged bool
}

// startFollowers starts some, or none. The result requires them to hear of one more commit, and ends them.
func (s *sim) startFollowers(c *caller) (finish func()) {
	ctx, stop := context.WithCancel(c.process.Context())
	var followers []*follower
	for n := pick(s, 0, 0, 1, 1, 3); n > 0 && !s.losing; n-- {
		f := &follower{object: pick(s, s.names...)}
		f.at = pick(s, ledgerlock.Head{}, s.heads[f.object], ledgerlock.Head{Version: s.heads[f.object].Version})
		followers = append(followers, f)
		c.process.Go(func() { s.follow(ctx, c, f) })
	}
	return func() {
		defer stop()
		for _, f := range followers {
			c.within(progressBound, func(ctx context.Context) { s.mustCommit(ctx, c, f.object) })
			c.within(progressBound, func(ctx context.Context) {
				head, err := c.Head(ctx, f.object)
				for err == nil && f.at.Version < head.Version && host.Sleep(ctx, c.process, s.election) {
				}
				switch {
				case f.at.Version >= head.Version || c.process.Context().Err() != nil:
				case f.damaged:
					s.blockedWatches = append(s.blockedWatches, *f)
				default:
					s.failf("a watch on %s is stuck at version %d of %s, whose head is %d", c.process.Machine.Name, f.at.Version, f.object, head.Version)
				}
			})
		}
	}
}

// follow is sometimes slow, and sometimes withdraws its watch and makes another.
func (s *sim) follow(alive context.Context, c *caller, f *follower) {
	skips, heartbeat := s.Chance(0.25), ledgerlock.WithHeartbeat(pick(s, time.Second, 4*time.Second))
	options := pick(s, []ledgerlock.WatchOption{heartbeat}, []ledgerlock.WatchOption{heartbeat, ledgerlock.WithAuthors()})
	for alive.Err() == nil {
		ctx, withdraw := context.WithCancel(alive)
		if lifetime := s.patience(); !s.calm {
			c.process.Go(func() { host.Sleep(ctx, c.process, lifetime); withdraw() })
		}
		err := c.Watch(ctx, f.object, f.at, skips, func(v ledgerlock.Value, dropped error) bool {
			s.judge(c, dropped)
			f.at, f.contents, f.damaged = v.Head(), v.Contents, false
			s.counts["versions watched"]++
			return s.calm || s.Chance(0.9) || host.Sleep(ctx, c.process, s.elections(0.1, 4))
		}, pick(s, options, append(options, ledgerlock.WithDifferences(s.mayCorrupt(f.contents))))...)
		withdraw()
		f.damaged = errors.Is(err, ledgerlock.ErrDamaged) && !skips // One that skips needs only the last commit, which no fault has touched.
		if errors.Is(err, check.ErrOutOfOrder) || errors.Is(err, ledgerlock.ErrNotFound) || errors.Is(err, ledgerlock.ErrDropped) {
			s.failf("%s: %w", c.process.Machine.Name, err)
		}
		s.judge(c, err)
		host.Sleep(alive, c.process, s.Latency)
	}
}

// list checks that a listing is in order, and no older than any commit that was confirmed before it began.
func (s *sim) list(ctx context.Context, c *caller) {
	prefix, missing := pick(s, "", objectPrefix, pick(s, s.names...)), map[string]ledgerlock.Version{}
	list, withDeleted := c.library.ListAfter, s.Chance(0.5)
	if withDeleted {
		list = c.library.ListWithDeleted
	}
	for _, object := range s.names {
		if version := s.heads[object].Version; version > 0 && !s.losing && strings.HasPrefix(object, prefix) {
			missing[object] = version
		}
	}
	last := ""
	for entry, err := range list(ctx, prefix, "") {
		if s.judge(c, err); err != nil {
			return
		}
		if entry.Object <= last || !slices.Contains(s.names, entry.Object) || entry.Head.Version < max(missing[entry.Object], 1) {
			s.failf("after %q a listing has %+v, and version %d was confirmed before it", last, entry, missing[entry.Object])
		}
		s.checkListed(entry, withDeleted)
		delete(missing, entry.Object)
		last = entry.Object
	}
	for _, object := range s.names {
		if version, lacks := missing[object]; lacks && !withDeleted && s.postponeOmission(object, version) {
			delete(missing, object)
		}
	}
	if s.counts["listings"]++; len(missing) > 0 {
		s.failf("a listing of %q lacks %v", prefix, missing)
	}
}
