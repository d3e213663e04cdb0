package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

var errUnrecorded = errors.New("the ID has committed on some objects, but the rollout has no record that this profile can read, " +
	"so nothing shows which of the others have changed since it began: abort it, and give those that still need the change a new ID")

var errAbortedElsewhere = errors.New("the ID has been closed or aborted elsewhere, and no record that this profile can read " +
	"shows whether an abort covers this prefix: give the objects that still need the change a new ID")

// uncompared is the state of an object on which the ID has committed, and for which the run has no contents to compare.
const uncompared State = "uncompared"

// checkUnrecorded looks for an earlier use of the ID under a home that has no record yet. A record that was made now
// would take the changes since that use for starting heads, and the rollout would overwrite them.
func (r *run) checkUnrecorded(ctx context.Context, home string) error {
	if r.recorded(home) {
		return nil
	}
	uses, err := r.earlierUses(ctx, home)
	if err == nil && len(uses[Committed])+len(uses[Reused])+len(uses[uncompared])+len(uses[Closed]) > 0 {
		err = r.refresh(ctx) // They may be the work of a run that has stored its record since the survey.
	}
	if err != nil || r.recorded(home) {
		return err
	}
	same, other := slices.DeleteFunc(uses[Committed], r.recorded), slices.DeleteFunc(uses[Reused], r.recorded)
	closed := slices.DeleteFunc(uses[Closed], func(object string) bool { return r.recorded(object) || r.aborted(object) })
	doubtful := slices.DeleteFunc(uses[uncompared], r.recorded)
	agreeing, disagreeing := false, false
	for prefix, narrower := range r.records {
		if strings.HasPrefix(prefix, home) && narrower.change != (change{}) {
			agrees := narrower.agrees(r.change, r.entries)
			agreeing, disagreeing = agreeing || agrees, disagreeing || !agrees
		}
	}
	// A use on one object, or within one directory, may be a single appliance's, which must not stop the rest.
	widespread := func(objects []string) bool {
		return len(objects) > 1 && !strings.Contains(commonPrefix(objects)[len(home):], "/")
	}
	switch {
	case len(same) > 0:
		return errUnrecorded
	case !agreeing && (disagreeing || widespread(other)):
		return errContentsChanged
	case !agreeing && widespread(doubtful), !r.Identity.CanRead("") && len(doubtful) > 0:
		return errUnrecorded
	case !r.Identity.CanRead("") && (widespread(closed) || len(closed) > 0 && len(uses[""]) == 0):
		return errAbortedElsewhere
	case len(other) > 0:
		return r.checkNoCanary(ctx)
	}
	return nil
}

// checkNoCanary refuses to take a commit of other contents for an appliance's own, once a run has gone in waves.
// It may be that run's canary, whose file has been edited since.
func (r *run) checkNoCanary(ctx context.Context) error {
	marked, err := r.isMarked(ctx, proof.RolloutWaves)
	if marked {
		return errUnrecorded
	}
	return err
}

// createsUnrecorded reports whether the run has an object with no record, on which an abort would not have closed the ID.
func (r *run) createsUnrecorded() bool {
	return slices.ContainsFunc(r.creations(), func(object string) bool { return !r.recorded(object) })
}

// checkNotAborted refuses such a run if an abort under a wider prefix has left its mark.
func (r *run) checkNotAborted(ctx context.Context, creates bool) error {
	if !creates {
		return nil
	}
	marks := r.abortsAbove()
	return r.sweep(maxCalls, nil).run(ctx, len(marks), func(ctx context.Context, i int) error {
		marked, err := r.isMarked(ctx, marks[i])
		if marked {
			return errAbortedElsewhere
		}
		return err
	})
}

// contradictedElsewhere reports whether the run would take the ID to a new prefix, with other contents than the runs
// before. One record that agrees is enough, since another may be an appliance's. Those of the first run count first.
func (r *run) contradictedElsewhere() bool {
	if !slices.ContainsFunc(r.homes, func(home string) bool { return !r.everywhere.recorded(home) }) {
		return false
	}
	runs := slices.DeleteFunc(slices.Collect(maps.Values(r.everywhere.records)), func(other *record) bool { return other.change == change{} })
	if first := slices.DeleteFunc(slices.Clone(runs), func(other *record) bool { return other.presumed }); len(first) > 0 {
		runs = first
	}
	return len(runs) > 0 && !slices.ContainsFunc(runs, func(other *record) bool { return other.agrees(r.change, r.entries) })
}

// earlierUses sorts the objects under a home by the ID's verdict for this run's contents. The empty state is for none.
// It asks those that the run does not name too, since an earlier wave may have.
func (r *run) earlierUses(ctx context.Context, home string) (uses map[State][]string, err error) {
	states := make(map[string]State, len(r.answers))
	for i, a := range r.answers {
		states[r.plan.Objects[i]] = a.State
	}
	var objects, unasked []string
	for object := range r.targets() {
		if strings.HasPrefix(object, home) {
			objects = append(objects, object)
			if _, asked := states[object]; !asked {
				unasked = append(unasked, object)
			}
		}
	}
	err = r.sweep(maxCalls, nil).run(ctx, len(unasked), func(ctx context.Context, i int) error {
		a, err := r.Client.Lookup(ctx, unasked[i], r.id)
		r.mu.Lock() // This also keeps the contents of only one object in memory.
		defer r.mu.Unlock()
		if a.State == Committed {
			if contents, _, err := r.contents(unasked[i]); err != nil {
				a.State = uncompared
			} else if !a.Verdict.Matches(contents) {
				a.State = Reused
			}
		}
		states[unasked[i]] = a.State
		return fatal(err)
	})
	uses = map[State][]string{}
	for _, object := range objects {
		state := states[object]
		if state == Unknown {
			state = ""
		}
		uses[state] = append(uses[state], object)
	}
	return uses, err
}
