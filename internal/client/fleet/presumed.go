package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// An object's starting head is certain if a record of the rollout's first run has it. Otherwise it is only presumed:
// an earlier run may have named another directory, or have kept its record where this profile can't read it.
// No run is older than its ID, so a presumed head that is older than the ID is safe to replace. A later one may be
// a hotfix, or the ID may just have been minted early. So dates only ever cause a refusal, and never close an ID.
//
// Only the absence of any record and of any commit shows that no run has begun, since a run of the second release leaves
// no other trace, and one of the first leaves only its commits. So the shards search for both.
//
// For some minutes after an accepted loss or a restore, every new ID is dated at the loss's floor, ahead of the clock.
// A run may then be older than its ID. And a loss may take the records of any ID from before it.
//
// A run of an earlier release is older than its ID too, if a fast clock minted that. So the shards also search
// for a record or a commit that is older than a presumed head.

const (
	// floorLead is more than a loss puts the date of new IDs ahead of the clock.
	floorLead = 12 * time.Minute
	// floorRoom is how far above a floor that is ahead of the clock an ID may be dated.
	floorRoom = time.Second
)

// isDatedAhead reports whether the ID's date lies ahead, by more than two nodes' clocks usually differ.
func (r *run) isDatedAhead() bool { return r.id.Time().Sub(r.Client.Clock()) > time.Second }

// awaitDate keeps a first run from being older than its ID, which a fast clock may have minted.
func (r *run) awaitDate(ctx context.Context) error {
	if len(r.lengths) > 0 {
		return nil
	}
	now, err := r.Client.Now(ctx)
	const longestWait = 10 * time.Minute // A shard accepts no ID that is further ahead.
	switch lead := r.id.Time().Sub(now); {
	case err != nil || lead <= 0:
		return err
	case lead > longestWait || r.IdleTimeout > 0 && lead > r.IdleTimeout:
		return fmt.Errorf("the ID is dated %s ahead of the authority's clock: run this again then, or mint a new ID with a profile", lead.Round(time.Second))
	case r.plan.DryRun:
		return nil
	case !host.Sleep(ctx, r.Runtime, lead):
		return context.Cause(ctx)
	}
	return r.refresh(ctx)
}

// lookEverywhere finds every record of the ID that the profile may read. It must follow the listings whose heads the
// run will record: if it then finds that no run has begun, those heads are older than any run.
func (r *run) lookEverywhere(ctx context.Context) (err error) {
	if r.everywhere, err = r.newSurvey(r.id, ""); err != nil {
		return err
	}
	r.everywhere.homes = nil // A record that can't be read stops only the runs under its prefix.
	listed, err := r.everywhere.listHeads(ctx)
	if err != nil {
		return err
	}
	absent := len(listed) == 0
	if absent {
		if absent, err = r.hasNoTrace(ctx); err != nil {
			return err
		}
	}
	err = r.withIdleTimeout(ctx, func(ctx context.Context, _ func()) (err error) {
		r.lossFloor, err = r.Client.LossFloor(ctx)
		return err
	})
	if err != nil {
		return err
	}
	r.isFirst = absent && !r.id.Time().Before(r.lossFloor)
	return r.everywhere.readListed(ctx, listed)
}

// hasNoTrace reports whether an ID, of which the profile has listed no record, certainly has no record or commit anywhere.
// If the shards can't tell, a profile that has listed every object asks each one itself.
func (r *run) hasNoTrace(ctx context.Context) (absent bool, err error) {
	absent, sure, err := r.search(ctx, 0)
	if err != nil || sure || !r.Identity.CanRead("") {
		return absent, err
	}
	var committed atomic.Bool
	err = r.sweep(maxCalls, nil).run(ctx, len(r.everywhere.heads), func(ctx context.Context, i int) error {
		a, err := r.Client.Lookup(ctx, r.everywhere.heads[i].Object, r.id)
		if a.State == Committed {
			committed.Store(true)
		}
		return fatal(err)
	})
	return !committed.Load(), err
}

func (r *run) search(ctx context.Context, beforeMillis int64) (absent, sure bool, err error) {
	err = r.withIdleTimeout(ctx, func(ctx context.Context, answered func()) (err error) {
		absent, sure, err = r.Client.HasNoTrace(ctx, r.id, beforeMillis, r.Identity.CanRead(""), answered)
		return markError(err)
	})
	return absent, sure, err
}

// notesFor returns what the run adds to the record at a prefix, from a survey that covers it.
func (r *run) notesFor(s *survey, prefix string) notes {
	n := notes{HasPassed: true, Waves: len(r.plan.Waves) > 0}
	n.Presumed = !r.isFirst && !s.covered(prefix, func(first *record) bool { return first.complete && first.hasPassed && !first.presumed })
	for _, head := range s.heads {
		if strings.HasPrefix(head.Object, prefix) && !s.isTarget(head) {
			n.Passed = append(n.Passed, entry{Object: head.Object, Start: s.start(head.Object)})
		}
	}
	return n
}

// isPresumed reports whether the run would replace an object's head with no record of the first run to go by.
func (r *run) isPresumed(object string) bool {
	head := r.head(object)
	return head > 0 && head == r.start(object) && !r.aborted(object) && !r.covered(object, func(first *record) bool {
		_, tells := r.startIn(first, object)
		return tells && !first.presumed
	})
}

// checkPresumed refuses a run that would replace a presumed head which is not older than the ID.
func (r *run) checkPresumed(ctx context.Context) error {
	if r.isFirst {
		return nil
	}
	later, err := r.laterThanID(ctx)
	if err == nil && len(later) > 0 {
		if err = r.refresh(ctx); err == nil { // A first run may have stored its record since the survey.
			later, err = r.laterThanID(ctx)
		}
	}
	if err != nil || len(later) == 0 {
		return err
	}
	which := fmt.Sprintf("%q", later[0])
	if len(later) > 1 {
		which += fmt.Sprintf(" and %d more", len(later)-1)
	}
	newID := "a new ID"
	if r.isDatedAhead() {
		newID += " (on nodes of an earlier release, one that is minted after " + r.id.Time().Add(2*floorRoom).UTC().Format(time.RFC3339) + ")"
	}
	return fmt.Errorf("%s may have changed after the ID was minted, and no record that this profile can read shows whether the rollout "+
		"had begun by then: leave out each such object, or use %s if this change is to replace what it holds", which, newID)
}

func (r *run) laterThanID(ctx context.Context) ([]string, error) {
	var objects []string
	for _, i := range r.rest() {
		if r.isPresumed(r.plan.Objects[i]) {
			objects = append(objects, r.plan.Objects[i])
		}
	}
	if len(objects) == 0 {
		return nil, nil
	}
	start, older := r.earliestStart(), make([]int64, len(objects))
	err := r.sweep(maxCalls, nil).run(ctx, len(objects), func(ctx context.Context, i int) error {
		receipt, err := r.Client.Receipt(ctx, objects[i], r.head(objects[i]))
		// The leader's clock may have been slow, so the date of the head's ID counts too.
		if err == nil && receipt.TimeMillis <= start.UnixMilli() && receipt.ID.Time().Before(start) {
			older[i] = receipt.TimeMillis
		} else if errors.Is(err, ErrDropped) {
			return nil
		}
		return err
	})
	if err == nil {
		err = r.keepOlderThanAnyRun(ctx, older)
	}
	var later []string
	for i, object := range objects {
		if older[i] == 0 {
			later = append(later, object)
		}
	}
	return later, err
}

// keepOlderThanAnyRun takes the times of the heads that are older than the ID, and zeroes those that a run may have come before.
func (r *run) keepOlderThanAnyRun(ctx context.Context, times []int64) error {
	earliest, newest := r.id.Time().UnixMilli()-floorLead.Milliseconds(), slices.Max(times)
	if newest <= earliest {
		return nil
	}
	absent, sure, err := r.search(ctx, newest)
	for i, at := range times {
		if sure && !absent && at > earliest {
			times[i] = 0
		}
	}
	return err
}

// earliestStart returns a time before which no run began.
func (r *run) earliestStart() time.Time {
	if r.isDatedAhead() || !r.id.Time().After(r.lossFloor.Add(floorRoom)) {
		return r.id.Time().Add(-floorLead)
	}
	return r.id.Time()
}
