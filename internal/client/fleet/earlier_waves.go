package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A rollout's runs may name different objects and prefixes. This file keeps a later run from passing what has stopped an earlier one.

var errNeedsWaves = errors.New("an earlier run of this rollout went in waves, so this one must too, or it could pass appliances that have failed: " +
	"a single wave of 100% takes all the rest, within the limit on failures")

// recordWaves notes that the run goes in waves, in each record over or under its prefix that the profile may write.
func (r *run) recordWaves(ctx context.Context) error {
	if len(r.plan.Waves) == 0 {
		return nil
	}
	if err := r.setMark(ctx, proof.RolloutWaves); err != nil {
		return err
	}
	var prefixes []string
	for _, home := range r.homes {
		for over := range r.covering(home) {
			if r.Identity.CanWrite(over.prefix) {
				prefixes = append(prefixes, over.prefix)
			}
		}
	}
	err := r.amend(ctx, prefixes, func(ctx context.Context, over *record, answered func()) error {
		return over.noteWaves(ctx, r.Client, answered)
	})
	if err != nil {
		return err
	}
	// The writers of the records further down may not be able to read those.
	narrower := r.narrower(func(under *record) bool { return !under.waves && under.change != change{} })
	sweep := r.sweep(widthFor(proof.MaxContents), nil)
	return sweep.run(ctx, len(narrower), func(ctx context.Context, i int) (err error) {
		under := r.records[narrower[i]]
		for tries := untrustedTries; tries > 0 && !under.waves && err == nil; tries-- {
			err = under.write(ctx, r.Client, segment{notes: notes{Waves: true}}, sweep.answered)
		}
		if errors.Is(err, errBadRecord) { // Its own writer's runs are refused for that.
			return nil
		}
		return err
	})
}

// checkWavesKept refuses a run without waves after one with them. But if the rollout began here without waves, a record
// elsewhere may be one appliance's work, and holds back only the objects under its own prefix.
func (r *run) checkWavesKept(ctx context.Context) error {
	if len(r.plan.Waves) > 0 {
		return nil
	}
	inWaves := func(other *record) bool { return other.waves }
	marked, err := r.isMarked(ctx, proof.RolloutWaves)
	if err != nil {
		return err
	}
	anywhere := marked || slices.ContainsFunc(slices.Collect(maps.Values(r.everywhere.records)), inWaves)
	for _, home := range r.homes {
		if r.everywhere.covered(home, inWaves) || anywhere && !r.recorded(home) {
			return errNeedsWaves
		}
	}
	for _, i := range r.rest() {
		if object := r.plan.Objects[i]; r.everywhere.covered(object, inWaves) && !r.aborted(object) {
			r.report(i, Answer{State: Unknown, Cause: errNeedsWaves}, false)
		}
	}
	return nil
}

// earlierWaves returns the objects that other runs have given this run's change, and that this run does not name.
func (r *run) earlierWaves(ctx context.Context) ([]Status, error) {
	if r.everywhere == nil {
		if err := r.lookEverywhere(ctx); err != nil {
			return nil, err
		}
	}
	all, named := r.everywhere, slices.Sorted(slices.Values(r.plan.Objects))
	var objects []string
	for _, head := range all.heads {
		mayHaveIt := func(other *record) bool {
			e, listed := other.entries[head.Object]
			return (listed || all.noticed[head.Object]) && other.change == r.change && head.Version > e.Start
		}
		if _, found := slices.BinarySearch(named, head.Object); !found && !head.Deleted && all.covered(head.Object, mayHaveIt) {
			objects = append(objects, head.Object)
		}
	}
	statuses, judge := make([]Status, len(objects)), &judge{survey: all, asking: r.contentsSweep(nil)}
	err := judge.asking.run(ctx, len(objects), func(ctx context.Context, i int) error {
		hasDigest := func(other *record) bool { return !other.entries[objects[i]].Digest.IsZero() }
		if r.change.PerObject && !r.Identity.CanRead("") && !all.covered(objects[i], hasDigest) {
			// A record that the profile can't read may have the contents, so any commit of the ID counts.
			a, err := r.Client.Lookup(ctx, objects[i], r.id)
			statuses[i] = Status{Object: objects[i], State: a.State, Version: a.Version, hash: a.Hash}
			if err == nil && a.Cause == nil {
				return nil
			}
		}
		statuses[i] = judge.ask(ctx, objects[i], r.Client.Lookup)
		return statuses[i].Cause
	})
	return slices.DeleteFunc(statuses, func(s Status) bool { return s.State != Committed }), err
}
