package fleet

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file finds the commits that the gate judges. Other runs add to them at any time, and a loss may take some away.

// findCommits asks for the ID's verdict on some of the plan's targets.
// Those of the run's own that need no commit get their answers here, all at once, so that they take no place in a wave.
func (w *waves) findCommits(ctx context.Context, among iter.Seq[entry]) error {
	w.sortCommits()
	j, settled := w.newJudge(w.plan), map[nameKey]bool{}
	j.isKnown = func(object string, hash proof.Hash) bool {
		i, found := w.searchCommits(object)
		return found && w.committed[i].hash == shortHash(hash[:])
	}
	var found []commit
	err := j.askAll(ctx, among, w.Client.Lookup, nil, func(s Status) {
		key := keyOfName(s.Object)
		if delete(w.unjudged, key); s.State == Pending || j.isKnown(s.Object, s.hash) {
			return
		}
		if settled[key] = true; s.State == Committed {
			found = append(found, s.commit())
		} else if s.State == TooOld || s.State == Unknown {
			w.unjudged[key] = true
		}
	})
	if err == nil && len(settled) > 0 {
		err = w.askAll(ctx, filter(w.rest(), func(t target) bool { return settled[keyOfName(t.Object)] }))
		w.committed = slices.DeleteFunc(append(w.committed, found...), func(c commit) bool { return w.unjudged[keyOfName(c.object)] })
		w.sortCommits()
	}
	if err != nil {
		return fmt.Errorf("finding the rollout's commits: %w", err)
	}
	return nil
}

// enteredByOthers yields the targets that a run has entered in a wave, and that this one does not know to have committed.
func (w *waves) enteredByOthers() iter.Seq[entry] {
	return filter(w.plan.targets(), func(e entry) bool {
		_, known := w.searchCommits(e.Object)
		return !known && w.log.waveOf[keyOfName(e.Object)] != 0
	})
}

func (w *waves) sortCommits() {
	slices.SortFunc(w.committed, func(a, b commit) int { return strings.Compare(a.object, b.object) })
	w.committed = slices.Compact(w.committed)
}

// searchCommits needs them sorted.
func (w *waves) searchCommits(object string) (place int, found bool) {
	return slices.BinarySearchFunc(w.committed, object, func(c commit, name string) int { return strings.Compare(c.object, name) })
}

// isNamed reports whether an object is one of the run's own.
func (w *waves) isNamed(object string) bool { return w.All || contains(w.named, object) }

// reached counts the run's own objects that have the change. One that has moved is no canary, and does not count.
func (w *waves) reached() (n int) {
	for _, c := range w.committed {
		if w.isNamed(c.object) {
			n++
		}
	}
	return n
}
