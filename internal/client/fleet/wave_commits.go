package fleet

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file finds the commits that the gate judges. Other runs add to them at any time, and a loss may take some away.

// findCommits asks for the ID's verdict on some of the plan's targets.
// Those of the run's own that need no commit get their answers here, all at once, so that they take no place in a wave.
func (w *waves) findCommits(ctx context.Context, among iter.Seq[entry]) error {
	w.sortCommits()
	j, settled := w.newJudge(w.plan), map[nameKey]bool{}
	j.isKnown = func(object string, hash proof.Hash) bool {
		i, found := searchCommits(w.committed, object)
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
		_, known := searchCommits(w.committed, e.Object)
		return !known && w.log.waveOf[keyOfName(e.Object)] != 0
	})
}

func (w *waves) sortCommits() {
	slices.SortFunc(w.committed, func(a, b commit) int { return strings.Compare(a.object, b.object) })
	w.committed = slices.Compact(w.committed)
}

// judged returns the versions whose appliances the gate counts.
func (w *waves) judged() []commit {
	if len(w.unchanged.current) == 0 {
		return w.committed
	}
	return slices.Concat(w.committed, w.unchanged.current)
}

// listHeads lists the reports, and notes which objects still have the rollout's contents.
func (w *waves) listHeads(ctx context.Context) (err error) {
	w.sortCommits()
	moved := map[string]Head{}
	listed := &unchanged{planned: w.unchanged.planned}
	w.listed, err = w.listReports(ctx, w.listed, func(head Head) {
		i, found := searchCommits(w.committed, head.Object)
		if found && head.Version > w.committed[i].version {
			moved[head.Object] = head
		}
		listed.note(head)
	}, nil)
	if err == nil {
		w.tally.moved, w.unchanged = moved, listed
	}
	return err
}

// findWithdrawn counts the objects to which a later rollout has given their earlier contents back, as when a pipeline ships
// a change that undoes this one. That rollout skips the other objects as unchanged, so this one must not go on to them.
// A revert needs no such rule, since it aborts all that it is meant for.
func (w *waves) findWithdrawn(ctx context.Context) (int, error) {
	var unasked []commit
	for _, c := range w.committed {
		head, moved := w.tally.moved[c.object]
		if _, asked := w.withdrawn[head]; moved && !asked && !head.Deleted {
			unasked = append(unasked, c)
		}
	}
	found, s := make([]bool, len(unasked)), w.contentsSweep(nil)
	err := s.run(ctx, len(unasked), func(ctx context.Context, i int) (err error) {
		found[i], err = w.isWithdrawn(ctx, unasked[i], s)
		return fatal(unlessGone(err))
	})
	if err != nil {
		return 0, err
	}
	for i, c := range unasked {
		w.withdrawn[w.tally.moved[c.object]] = found[i]
	}
	n := 0
	for _, head := range w.tally.moved {
		if w.withdrawn[head] {
			n++
		}
	}
	return n, nil
}

func (w *waves) isWithdrawn(ctx context.Context, c commit, s *sweep) (bool, error) {
	head, err := w.Client.Receipt(ctx, c.object, w.tally.moved[c.object].Version)
	if err != nil {
		return false, err
	}
	later, err := w.origins.of(ctx, head.ID)
	if err != nil || !later.rollout || later.isRevert() {
		return false, err
	}
	before, err := w.readIfKept(ctx, c.object, c.version-1, s)
	if err != nil || before.Head.Version == 0 {
		return false, err
	}
	isBack, err := w.hasPayloadOf(ctx, c.object, head, before.Contents, s)
	if err != nil || !isBack {
		return false, err
	}
	own, err := w.Client.Receipt(ctx, c.object, c.version)
	if err != nil {
		return false, err
	}
	neverLeft, err := w.hasPayloadOf(ctx, c.object, own, before.Contents, s)
	return err == nil && !neverLeft, err
}

// hasPayloadOf reports whether a version gives an appliance the same files as some contents, whatever approval either has.
func (f Fleet) hasPayloadOf(ctx context.Context, object string, version Receipt, contents []byte, s *sweep) (bool, error) {
	if version.Matches(contents) {
		return true, nil
	}
	read, err := f.readIfKept(ctx, object, version.Head.Version, s)
	if err != nil || read.Head.Version == 0 {
		return false, err
	}
	one, damaged := envelope.Open(read.Contents)
	other, otherDamaged := envelope.Open(contents)
	return damaged == nil && otherDamaged == nil && bytes.Equal(one.Payload, other.Payload), nil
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
