package fleet

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A rollout judges appliances, and not its own commits. An object that held its contents already gets no commit, but its
// appliances may have failed on those very contents, or may still be trying them for an earlier rollout that never finished.

// stake says how the appliances of an object count in a rollout.
type stake uint8

const (
	// ownCommit is for an object to which the rollout has committed. Only such an object is in a wave.
	ownCommit stake = iota
	// settled is for an unchanged object on which no rollout is still waiting. Only a failure counts there.
	settled
	// settledCanary is a settled object in a ring that a selector chose. Its appliances count too while they are in touch.
	settledCanary
	// inherited is for an unchanged object whose head an unfinished rollout in waves has made. Its appliances count as they would there.
	inherited
)

// unchanged is the objects that a plan skips, since they held their contents.
type unchanged struct {
	// planned has the plan's versions of them, in order, without their hashes.
	planned []commit
	// current has those that were still heads in the last listing.
	current []commit
}

// loadUnchanged finds them under a prefix, and reads the records of the unfinished rollouts that made them.
func (f Fleet) loadUnchanged(ctx context.Context, p *plan, under string) (*unchanged, error) {
	u, makers := new(unchanged), map[proof.ID]*waveLog{}
	if !p.Change.PerObject {
		return u, nil
	}
	for e := range p.pages.all() {
		if e.Skip != skipUnchanged || !strings.HasPrefix(e.Object, under) {
			continue
		}
		c := commit{object: e.Object, version: e.Start, stake: settled}
		switch {
		case e.Unfinished != proof.ID{}:
			if makers[e.Unfinished] == nil {
				log, err := f.readWaveLog(ctx, e.Unfinished)
				if err != nil {
					return nil, fmt.Errorf("the earlier rollout %s: %w", e.Unfinished, err)
				}
				makers[e.Unfinished] = log
			}
			c.stake, c.maker = inherited, makers[e.Unfinished]
		case int(e.Ring) < len(p.Rings):
			c.stake = settledCanary
		}
		u.planned = append(u.planned, c)
	}
	return u, nil
}

// readWaveLog returns the records of another rollout. There are none if its plan is gone, or is hidden from the profile.
func (f Fleet) readWaveLog(ctx context.Context, id proof.ID) (*waveLog, error) {
	p, err := call(ctx, f, func(ctx context.Context) (*plan, error) { return f.readHeader(ctx, id) })
	if errors.Is(err, ErrNotFound) || errors.Is(err, link.ErrDenied) || errors.As(err, new(*brokenPlan)) {
		p, err = new(plan), nil
	}
	if err != nil {
		return nil, err
	}
	log := f.newWaveLog(p)
	return log, log.readOn(ctx)
}

// note takes a head from a listing.
func (u *unchanged) note(head Head) {
	i, found := searchCommits(u.planned, head.Object)
	if found && u.planned[i].version == head.Version {
		c := u.planned[i]
		c.hash = shortHash(head.Hash[:])
		u.current = append(u.current, c)
	}
}

// isUntried reports whether the rollout that made an inherited version has yet to pass its wave.
func (c commit) isUntried() bool {
	return c.stake == inherited && c.maker.waveOfCommit(c.object) >= c.maker.open
}

// needsAttention reports whether the appliances of an unchanged object hold the rollout up.
func (s Status) needsAttention() bool {
	return s.Appliances.Failed+s.Appliances.Scheduled+s.awaited > 0
}

// recheckUnchanged ends a run by looking at its unchanged objects again. One that has changed meanwhile counts as moved,
// as it would in a repeat. So a run succeeds only if every object has held its contents since the run's last commit.
func (r *run) recheckUnchanged(ctx context.Context) error {
	if r.counts.Unchanged == 0 {
		return nil
	}
	heads := map[nameKey]proof.Version{}
	err := r.list(ctx, r.Prefix, func(head Head) {
		if !proof.IsRolloutRecord(head.Object) {
			heads[keyOfName(head.Object)] = head.Version
		}
	})
	if err != nil {
		return fmt.Errorf("looking at the unchanged objects again: %w", err)
	}
	var moved []target
	for e := range r.ownUnchanged() {
		if heads[keyOfName(e.Object)] != e.Start {
			e.Skip = skipChanged
			moved = append(moved, r.addTarget(e))
		}
	}
	err = r.decideAll(ctx, r.sweep(maxCalls, nil), moved, r.closeTarget)
	for _, t := range moved {
		if !r.reported[t.place] {
			r.report(t, Answer{State: Unknown, Cause: err}, false)
		}
	}
	return nil
}

// addTarget makes an unchanged object one of the run's targets. The caller must report it, since rest does not yield it.
func (r *run) addTarget(e entry) target {
	c := &r.counts
	c.Unchanged--
	c.Objects++
	c.Unknown++
	c.Unsent++
	c.Asked++
	r.left++
	r.rings.left[r.rings.ofEntry(e)]++
	r.reported = append(r.reported, false)
	return target{e, len(r.reported) - 1}
}
