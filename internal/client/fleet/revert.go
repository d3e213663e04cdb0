package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrIDInUse means that a revert's own ID belongs to another change.
var ErrIDInUse = errors.New("the ID belongs to another rollout")

// Revert aborts a rollout, and then commits each object's own earlier contents on the rollout's version, under a new ID.
// It reports on the objects where the rollout had committed. A revert is a rollout too, with a record of its own.
func (f Fleet) Revert(ctx context.Context, q Query, id proof.ID, rate float64) (Report, error) {
	if id == q.ID {
		return Report{}, errors.New("a revert needs an ID of its own")
	}
	if err := checkRate(rate); err != nil {
		return Report{}, err
	}
	s, err := f.newSurvey(id, q.Prefix)
	if err == nil { // The trusted records tell whether the ID is in use. The listing can wait until the revert has stored its own.
		err = s.readRecords(ctx, slices.Concat(s.homes, s.above()), nil)
	}
	if err != nil {
		return Report{}, err
	}
	c, inUse := change{Reverts: q.ID}, fmt.Errorf("%w: %s", ErrIDInUse, id)
	if s.contradicted(c, nil) {
		return Report{}, inUse
	}
	report, err := f.abortToRevert(ctx, q)
	abortAgain := lacksOnlyQuota(err)
	if err != nil && !abortAgain {
		return Report{}, err
	}
	var entries []entry
	var at []int // This holds each entry's place in the report.
	for i, o := range report.Objects {
		if o.State == Committed {
			entries, at = append(entries, entry{Object: o.Object, Start: o.Version}), append(at, i)
		}
	}
	// A revert's commits are safe without its record, and may be what makes room for that.
	err = s.store(ctx, s.homes, c, "", entries)
	storeAgain := errors.Is(err, link.ErrOverQuota)
	if storeAgain {
		err = s.refresh(ctx)
	}
	if err != nil {
		return Report{}, err
	} else if s.contradicted(c, nil) {
		return Report{}, inUse
	}
	sweep := f.contentsSweep(q.ticker("reverting", len(entries)))
	sweep.rate = rate
	err = sweep.runPipelined(ctx, len(entries), func(ctx context.Context, i int, done func(error)) {
		s.revert(ctx, entries[i], sweep, func(status Status) {
			report.Objects[at[i]] = status
			done(fatal(status.Cause))
		})
	})
	for i, o := range report.Objects {
		if o.State == Committed { // The sweep stopped before this object.
			report.Objects[i] = Status{Object: o.Object, State: Unknown, Cause: err}
		}
	}
	if err == nil && storeAgain {
		err = s.store(ctx, s.homes, c, "", entries)
	}
	if err == nil && abortAgain {
		if _, err = f.Abort(ctx, q); err == nil {
			report.Aborted = true
		}
	}
	return report, cmp.Or(err, s.checkWhole())
}

// lacksOnlyQuota reports whether an abort has closed the ID everywhere, and needs some quota to record that.
func lacksOnlyQuota(err error) bool {
	return errors.Is(err, errAbortUnrecorded) && errors.Is(err, link.ErrOverQuota)
}

// abortToRevert aborts a rollout, and reports on the objects where it has committed, or may have.
func (f Fleet) abortToRevert(ctx context.Context, q Query) (Report, error) {
	s, err := f.survey(ctx, q.ID, q.Prefix)
	if err != nil {
		return Report{}, err
	}
	report, err := s.abort(ctx, q)
	if err != nil && !lacksOnlyQuota(err) {
		return Report{}, fmt.Errorf("nothing was reverted, since the abort did not finish: %w", err)
	}
	began := slices.ContainsFunc(report.Objects, func(o Status) bool { return o.State == TooOld })
	for _, r := range s.records {
		began = began || r.change != change{}
	}
	for _, o := range report.Objects {
		if o.State == Reused {
			report.Others = append(report.Others, o.Object)
		}
	}
	// A head keeps its receipt for good, so where the ID is too old to tell, the rollout's version is not the head.
	report.Objects = slices.DeleteFunc(report.Objects, func(o Status) bool { return o.State != Committed && o.State != Unknown })
	if !began && len(report.Objects) == 0 {
		return Report{}, s.noRollout()
	}
	return report, err
}

// revert takes the revert's ID to its verdict on one object, whose entry starts from the version that is to be undone.
func (s *survey) revert(ctx context.Context, e entry, sweep *sweep, done func(Status)) {
	var earlier []byte
	var err error
	var obstacle State // This says why the ID is to be closed instead.
	switch {
	case s.aborted(e.Object):
		obstacle = Closed
	case e.Start == 1:
		obstacle = Created
	default:
		if earlier, err = s.Client.Read(ctx, e.Object, e.Start-1); errors.Is(err, ErrDropped) {
			obstacle, err = Dropped, nil
		} else if errors.Is(err, link.ErrDamaged) {
			obstacle, err = Damaged, nil
		}
	}
	sweep.holds(earlier)
	answered := func(a Answer, err error) { done(revertStatus(e, s.head(e.Object), obstacle, a, err)) }
	switch {
	case obstacle != "":
		answered(s.Client.Resolve(ctx, e.Object, s.id))
	case errors.Is(err, ErrDeleted):
		s.Client.DeleteAt(ctx, e.Object, s.id, e.Start, answered)
	case err != nil:
		answered(Answer{}, err)
	default:
		s.Client.PutAt(ctx, e.Object, s.id, e.Start, earlier, answered)
	}
}

// revertStatus takes the listed head too, since a closure has the head as of the run that made it.
func revertStatus(e entry, head proof.Version, obstacle State, a Answer, err error) Status {
	switch cause := cmp.Or(err, a.Cause); {
	case cause != nil:
		return Status{Object: e.Object, State: Unknown, Cause: cause}
	case a.State == Committed && a.Version == e.Start+1 && e.Start > 1:
		return Status{Object: e.Object, State: Reverted, Version: a.Version}
	case a.State != Closed:
		return Status{Object: e.Object, State: Reused}
	case max(a.Version, head) > e.Start:
		return Status{Object: e.Object, State: Moved}
	}
	return Status{Object: e.Object, State: cmp.Or(obstacle, Closed)}
}
