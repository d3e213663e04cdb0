package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// An object's starting head is certain if a record of the rollout's first run has it. Otherwise it is only presumed:
// an earlier run may have named another directory, or have kept its record where this profile can't read it.
// No run is older than its ID, so a presumed head that is older than the ID is safe to replace. A later one may be
// a hotfix, or the ID may just have been minted early. So dates only ever cause a refusal, and never close an ID.
//
// For some minutes after an accepted loss or a restore, every new ID is dated ahead of the clock. A run may then be
// older than its ID, so the mark that it sets must say whether one has begun, and when.

// floorLead is more than a loss puts the date of new IDs ahead of the clock.
const floorLead = 12 * time.Minute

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
	if r.isFirst = len(listed) == 0; r.isFirst && !r.Identity.CanRead("") {
		if r.isFirst, err = r.isUnmarked(ctx); err != nil {
			return err
		}
	}
	return r.everywhere.readListed(ctx, listed)
}

// isUnmarked reports whether no run has begun out of the profile's sight. Runs of earlier releases left no mark,
// so the profile must at least see the top directory, where they kept their records. An ID that is dated ahead is the
// exception, since it is only minutes old, and its date would rule out every version since the loss.
func (r *run) isUnmarked(ctx context.Context) (bool, error) {
	if !r.Identity.CanRead(DefaultPrefix([]string{r.prefix})) && !r.isDatedAhead() {
		return false, nil
	}
	state, err := r.readMark(ctx, markBegun)
	return state == Unknown, err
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
	return fmt.Errorf("%s may have changed after the ID was minted, and no record that this profile can read shows whether the rollout "+
		"had begun by then: leave out each such object, or use a new ID if this change is to replace what it holds", which)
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
	start, err := r.earliestStart(ctx)
	if err != nil {
		return nil, err
	}
	err = r.sweep(maxCalls, nil).run(ctx, len(objects), func(ctx context.Context, i int) error {
		receipt, err := r.Client.Receipt(ctx, objects[i], r.head(objects[i]))
		// The leader's clock may have been slow, so the date of the head's ID counts too.
		if err == nil && receipt.TimeMillis <= start.UnixMilli() && receipt.ID.Time().Before(start) {
			objects[i] = ""
		} else if errors.Is(err, ErrDropped) {
			return nil
		}
		return err
	})
	return slices.DeleteFunc(objects, func(object string) bool { return object == "" }), err
}

// earliestStart returns a time before which no run began.
func (r *run) earliestStart(ctx context.Context) (time.Time, error) {
	switch begun, err := r.lookUpMark(ctx, markBegun); {
	case begun.State == Closed && begun.ClosedAt.Before(r.id.Time()):
		return begun.ClosedAt, err
	case r.isDatedAhead():
		return r.id.Time().Add(-floorLead), err
	default:
		return r.id.Time(), err
	}
}
