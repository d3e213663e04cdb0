package fleet

import (
	"context"
	"errors"
	"slices"
	"strings"
)

var errUnrecorded = errors.New("the ID has committed on some objects, but the rollout has no record that this profile can read, " +
	"so nothing shows which of the others have changed since it began: abort it, and give those that still need the change a new ID")

// checkUnrecorded looks for an earlier use of the ID under a home that has no record yet. A record that was made now
// would take the changes since that use for starting heads, and the rollout would overwrite them.
func (r *run) checkUnrecorded(ctx context.Context, home string) error {
	if r.recorded(home) {
		return nil
	}
	same, other, err := r.earlierUses(ctx, home)
	if err == nil && len(same)+len(other) > 0 {
		err = r.refresh(ctx) // They may be the work of a run that has stored its record since the survey.
	}
	if err != nil || r.recorded(home) {
		return err
	}
	same, other = slices.DeleteFunc(same, r.recorded), slices.DeleteFunc(other, r.recorded)
	agreeing, disagreeing := false, false
	for prefix, narrower := range r.records {
		if strings.HasPrefix(prefix, home) && narrower.change != (change{}) {
			agrees := narrower.agrees(r.change, r.entries)
			agreeing, disagreeing = agreeing || agrees, disagreeing || !agrees
		}
	}
	// Other contents on one object, or within one directory, may be a single appliance's, which must not stop the rest.
	widespread := len(other) > 1 && !strings.Contains(commonPrefix(other)[len(home):], "/")
	switch {
	case len(same) > 0:
		return errUnrecorded
	case !agreeing && (disagreeing || widespread):
		return errContentsChanged
	}
	return nil
}

// earlierUses returns the objects under a home on which the ID has a verdict for this run's contents, and for others.
// It asks those that the run does not name too, since an earlier wave may have.
func (r *run) earlierUses(ctx context.Context, home string) (same, other []string, err error) {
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
		if a.State == Committed && (r.change.PerObject || !a.Verdict.Matches(r.plan.Contents)) {
			a.State = Reused
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		states[unasked[i]] = a.State
		return fatal(err)
	})
	for _, object := range objects {
		switch states[object] {
		case Committed:
			same = append(same, object)
		case Reused:
			other = append(other, object)
		}
	}
	return same, other, err
}
