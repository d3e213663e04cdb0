package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A revert's plan only names the rollout that it undoes. Each of its commits expects the version that the rollout made,
// which is a fact that no later run can see differently. So a revert is safe even where its plan can't be stored,
// as over a quota, which the revert itself may mend.

// ErrIDInUse means that a revert's own ID belongs to another change.
var ErrIDInUse = errors.New("the ID belongs to another rollout")

// revert is one run of a revert.
type revert struct {
	Fleet
	Query
	undone *part
	judge  *judge // This is that rollout's.
	plan   *plan
	aborts *abortWatch
	// unstorable means that the cluster will not take the plan during this run, whatever room there is.
	unstorable bool

	// These are what the abort has found, for each entry of the part.
	chosen  []bool // This is set if the object may have to be reverted.
	steps   []step
	unknown map[string]error // These are keyed by the object.

	// These say whether any object has been left without a verdict, and whether any may still hold the change.
	undecided, leftChange bool
	// unrecovered means that the change may still be in effect, though the objects have been put back.
	unrecovered bool
	// putBacks has the objects that hold their earlier contents again, by this revert or not.
	putBacks []putBack
	old      oldAgents
}

// step is the version that is to be undone on one object, and that object's head when the rollout was aborted.
// It is zero for an object that the abort has passed by.
type step struct {
	version, head proof.Version
	enveloped     bool // The version is known to be an envelope.
	tooOld        bool // The rollout's ID is too old to tell there, so there is no version.
}

// borrowed is the state of such an object if the rollout's ID has committed something else there. No report has it.
const borrowed State = "borrowed"

// Revert aborts a rollout, and then commits each object's own earlier contents on the rollout's version, under a new ID.
// It reports on the objects where the rollout had committed.
func (f Fleet) Revert(ctx context.Context, q Query, id proof.ID, rate float64) (Report, error) {
	if id == q.ID {
		return Report{}, errors.New("a revert needs an ID of its own")
	}
	if err := cmp.Or(checkRate(rate), checkMessage(q.Message)); err != nil {
		return Report{}, err
	}
	r := &revert{Fleet: f, Query: q, unknown: map[string]error{}}
	stored, unplanned := f.loadPlan(ctx, id, f.Client.Lookup)
	if unplanned == nil && stored.Change.Reverts != q.ID {
		return Report{}, fmt.Errorf("%w: %s", ErrIDInUse, id)
	} else if broken, ok := errors.AsType[*brokenPlan](unplanned); ok {
		return Report{}, fmt.Errorf("the plan of the revert's own ID is lost or unreadable, so revert with a new ID: %w", broken.cause)
	} else if unplanned != nil && !errors.Is(unplanned, errNoPlan) {
		return Report{}, unplanned
	}
	var err error
	if r.undone, err = f.open(ctx, q, true); err != nil {
		return Report{}, err
	}
	r.judge = f.newJudge(r.undone.plan)
	r.plan = &plan{header: header{Change: change{Reverts: q.ID}, Message: q.Message}, id: id, prefix: r.undone.under, pages: new(pages)}
	if err := r.adopt(stored, unplanned); err != nil {
		return Report{}, err
	}
	report := Report{Prefix: r.undone.under, Aborted: r.undone.partial == nil, NoPlan: r.undone.old != nil}
	if report.Others, err = r.abort(ctx); err != nil {
		return Report{}, err
	}
	if err := r.store(ctx); err != nil {
		return Report{}, err
	}
	if err := r.markUnplanned(ctx); err != nil {
		return Report{}, err
	}
	r.markRestored(ctx)
	if err := r.revertAll(ctx, rate, &report); err != nil {
		return report, err
	}
	if err := r.findUnrecovered(ctx, &report); err != nil {
		return report, fmt.Errorf("reading the reports: %w", err)
	}
	err = r.store(ctx) // There may be room for the plan by now.
	r.markPhases(ctx)
	report.Unstored = r.plan.name == "" && !r.plan.aborted
	if err = cmp.Or(err, r.undone.partial); err == nil && r.undone.lost {
		err = errCreationsUnknown
	}
	return report, err
}

// adopt takes the result of loading or storing the revert's plan.
func (r *revert) adopt(stored *plan, err error) error {
	switch {
	case errors.Is(err, errAbortedFirst):
		r.plan.aborted = true
	case errors.Is(err, link.ErrTooOld):
		r.unstorable = true
	case errors.Is(err, errNoPlan), errors.Is(err, link.ErrOverQuota):
	case err != nil:
		return err
	case stored.Change != r.plan.Change || !strings.HasPrefix(r.undone.under, stored.prefix):
		return fmt.Errorf("%w: %s, under %q", ErrIDInUse, stored.id, stored.prefix)
	default:
		r.plan = stored
	}
	return nil
}

// store stores the revert's plan, unless that has been done or the cluster can't take it.
func (r *revert) store(ctx context.Context) error {
	if r.plan.name != "" || r.plan.aborted || r.unstorable {
		return nil
	}
	return r.adopt(r.storePlan(ctx, r.plan))
}

// markUnplanned tells an abort of this revert that it must go by a prefix, though the ID could still get a plan.
// An abort closes the root and then looks for the mark, and this does the opposite, so one of them sees the other.
func (r *revert) markUnplanned(ctx context.Context) error {
	if r.plan.name != "" || r.plan.aborted || r.unstorable {
		return nil
	}
	if err := r.setMark(ctx, proof.PlanRoot(r.plan.id)+proof.UnplannedMark, r.plan.id); err != nil {
		return err
	}
	return r.adopt(r.loadPlan(ctx, r.plan.id, r.Client.Lookup))
}

// abort aborts the rollout, and notes the steps. It returns the objects on which the ID has committed something else.
func (r *revert) abort(ctx context.Context) (others []string, err error) {
	if err := r.markAborted(ctx, r.undone); err != nil {
		return nil, err
	}
	old, unrecorded := r.undone.old, ""
	began := old == nil || old.isRecorded()
	advanced := r.listAdvanced(ctx)
	var asked []int // These are the places of the entries whose states are still to come.
	rest := filter(r.undone.entries, func(e entry) bool {
		passed := advanced(e)
		if !passed {
			asked = append(asked, len(r.steps))
		}
		r.chosen, r.steps = append(r.chosen, true), append(r.steps, step{})
		return !passed
	})
	err = r.judge.askAll(ctx, rest, r.Client.Resolve, r.ticker("closing", r.undone.count), func(s Status) {
		tooOld := s.State == TooOld && (old == nil || old.aimsAt(s.Object))
		chosen := s.State == Committed || s.State == Unknown || tooOld
		r.chosen[asked[0]], r.steps[asked[0]], asked = chosen, step{version: s.Version, head: s.head, tooOld: tooOld}, asked[1:]
		switch s.State {
		case Unknown:
			r.unknown[s.Object] = s.Cause
		case Reused:
			others = append(others, s.Object)
		default:
		}
		began = began || chosen || s.State == TooOld
		if old != nil && (s.State == Committed || s.State == Reused) && len(old.runsOver(s.Object)) == 0 {
			unrecorded = s.Object
		}
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("nothing was reverted, since the abort did not finish: %w", err)
	case unrecorded != "" && !r.Identity.CanRead(""):
		return nil, fmt.Errorf("%w: the rollout has been aborted under %q, but nothing was reverted: %s can read no plan or record that says what the ID made on %q, "+
			"so this needs a profile that may read every object", link.ErrDenied, r.undone.under, r.Identity, unrecorded)
	case !began:
		return nil, r.undone.noRollout()
	}
	return others, nil
}

func (r *revert) revertAll(ctx context.Context, rate float64, report *Report) error {
	r.aborts = r.newAbortWatch(r.plan)
	steps, place := r.steps[:0], -1
	for i, at := range r.steps {
		if r.chosen[i] {
			steps = append(steps, at)
		}
	}
	entries, collect := filter(r.undone.entries, func(entry) bool { place++; return r.chosen[place] }), r.collect(report)
	each := func(s Status) {
		if s.State == borrowed {
			report.Others = append(report.Others, s.Object)
			return
		}
		if s.head > 0 && !s.MayHoldChange && (s.State == Reverted || s.State == Moved) {
			r.putBacks = append(r.putBacks, putBack{s.Object, s.before + 1, s.head})
		}
		r.undecided = r.undecided || s.State == Unknown
		r.leftChange = r.leftChange || s.MayHoldChange || !slices.Contains([]State{Reverted, Moved, outside}, s.State)
		collect(s)
	}
	defer func() { slices.Sort(report.Others) }()
	paced := pacing{rate, func(ctx context.Context, i int, e entry) bool { return r.mayCommit(ctx, e.Object, steps[i]) }}
	tick := r.ticker("reverting", len(steps))
	var batch []Status
	// A commit's answer comes where nothing may wait, so the objects that have moved are looked at afterwards, a batch at a time.
	var unjudged error
	release := func() {
		unjudged = cmp.Or(unjudged, r.judgeMoved(ctx, batch))
		for _, s := range batch {
			each(s)
		}
		batch = batch[:0]
	}
	hold := func(s Status) {
		batch = append(batch, s)
		if len(batch) == batchSize {
			release()
		}
	}
	err := r.sweepEntries(ctx, entries, paced, tick, hold, func(ctx context.Context, i int, e entry, s *sweep, done func(Status)) {
		switch cause, unknown := r.unknown[e.Object]; {
		case unknown:
			done(Status{Object: e.Object, State: Unknown, Cause: cause})
		case steps[i].tooOld:
			done(r.checkTooOld(ctx, e))
		case steps[i] == step{}:
			r.revertAdvanced(ctx, e, s, done)
		default:
			r.revert(ctx, e, steps[i], s, done)
		}
	})
	release()
	return cmp.Or(err, unjudged)
}

// judgeMoved clears MayHoldChange where an object is deleted, or has its contents from before the rollout again.
// Nothing else shows that a later version lacks the change.
func (r *revert) judgeMoved(ctx context.Context, statuses []Status) error {
	var moved []*Status
	for i := range statuses {
		if statuses[i].MayHoldChange {
			moved = append(moved, &statuses[i])
		}
	}
	if len(moved) == 0 {
		return nil
	}
	s := r.contentsSweep(nil)
	return s.run(ctx, len(moved), func(ctx context.Context, i int) error {
		head, err := r.Client.Receipt(ctx, moved[i].Object, 0)
		if err != nil {
			return fatal(err)
		}
		before, err := r.readIfKept(ctx, moved[i].Object, moved[i].before, s)
		moved[i].MayHoldChange = !head.Deletes() && (before.Head.Version == 0 || !head.Matches(before.Contents))
		if !head.Deletes() {
			moved[i].head = head.Head.Version
		}
		return fatal(err)
	})
}

// movedOn is the state of an object that has changed since the rollout, which found it at some version.
func movedOn(object string, before proof.Version) Status {
	return Status{Object: object, State: Moved, MayHoldChange: true, before: before}
}

// mayCommit reports whether the revert may have a commit to make on an object. Only those count against its rate.
func (r *revert) mayCommit(ctx context.Context, object string, at step) bool {
	if _, unknown := r.unknown[object]; unknown || at.tooOld || at.version == 1 || at.head > at.version || r.aborts.covers(object) {
		return false
	}
	a, err := r.Client.Lookup(ctx, object, r.plan.id)
	return a.State == Unknown && !errors.Is(err, link.ErrTooOld)
}

// putBack commits an object's earlier contents, unless the revert has been aborted.
func (r *revert) putBack(ctx context.Context, object string, at step, earlier []byte, s *sweep, done func(Status)) {
	answered := func(a Answer, err error) { done(revertStatus(object, at, "", a, err)) }
	if err := r.checkEnvelope(ctx, object, at, earlier, s); err != nil {
		answered(Answer{}, err)
		return
	}
	switch err := r.aborts.admit(ctx, object); {
	case errors.Is(err, errAborted):
		answered(r.Client.Resolve(ctx, object, r.plan.id))
	case err != nil:
		answered(Answer{}, err)
	default:
		r.Client.PutAt(ctx, object, r.plan.id, at.version, earlier, answered)
		r.aborts.lookAhead(ctx, object)
	}
}

// checkTooOld is for an object where the rollout's ID is too old to tell. A head keeps its receipt for good, so the rollout's version
// is not the head. But it may be below the head, and if a loss has taken it, the appliance keeps it until another is committed.
func (r *revert) checkTooOld(ctx context.Context, e entry) Status {
	switch head, err := r.Client.Receipt(ctx, e.Object, 0); {
	case err != nil && !errors.Is(err, ErrNotFound):
		return Status{Object: e.Object, State: Unknown, Cause: err}
	case head.BeforeLoss:
		return Status{Object: e.Object, State: Lost}
	case r.undone.old != nil && head.Head.Version > 1: // Without a plan, nothing says where the rollout began.
		return movedOn(e.Object, 0)
	case head.Head.Version > e.Start+1:
		return movedOn(e.Object, e.Start)
	}
	return Status{Object: e.Object, State: outside}
}

// revert takes the revert's ID to its verdict on one object.
func (r *revert) revert(ctx context.Context, e entry, at step, s *sweep, done func(Status)) {
	object := e.Object
	var earlier []byte
	var err error
	var obstacle State // This says why the ID is to be closed instead.
	switch {
	case r.plan.aborted:
		obstacle = Closed
	case at.version == 1:
		obstacle = Created
	case e.Doubtful && at.version == e.Start+1:
		obstacle = Damaged
	default:
		if earlier, err = r.Client.Read(ctx, object, at.version-1); errors.Is(err, ErrDropped) {
			obstacle, err = Dropped, nil
		} else if errors.Is(err, link.ErrDamaged) {
			obstacle, err = Damaged, nil
		} else if errors.Is(err, ErrDeleted) { // An agent would keep its file after a deletion, and later rollouts would skip the object.
			obstacle, err = Created, nil
		}
	}
	s.holds(earlier)
	answered := func(a Answer, err error) { done(revertStatus(object, at, obstacle, a, err)) }
	switch {
	case obstacle != "":
		answered(r.Client.Resolve(ctx, object, r.plan.id))
	case err != nil:
		answered(Answer{}, err)
	default:
		r.putBack(ctx, object, at, earlier, s, done)
	}
}

// revertStatus goes by the step's head too, since a closure has the head as of the run that made it.
func revertStatus(object string, at step, obstacle State, a Answer, err error) Status {
	switch cause := cmp.Or(err, a.Cause); {
	case errors.Is(cause, link.ErrTooOld) && at.head > at.version: // A head keeps its receipt, so that head is not the revert's.
		return movedOn(object, at.version-1)
	case errors.Is(cause, link.ErrTooOld):
		return Status{Object: object, State: TooOld}
	case cause != nil:
		return Status{Object: object, State: Unknown, Cause: cause}
	case a.State == Committed && a.Version == at.version+1 && at.head > a.Version: // An earlier run's receipt says nothing of a later head.
		return movedOn(object, at.version-1)
	case a.State == Committed && a.Version == at.version+1 && at.version > 1:
		return Status{Object: object, State: Reverted, Version: a.Version, before: at.version - 1, head: a.Version}
	case a.State != Closed:
		return Status{Object: object, State: Reused}
	case max(a.Version, at.head) > at.version:
		return movedOn(object, at.version-1)
	}
	return Status{Object: object, State: cmp.Or(obstacle, Closed)}
}
