package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"unique"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file compares what a run is asked to do with the plan, and chooses the run's targets from it.

// difference is the error for a run that asks for something that the ID's plan does not have.
type difference string

func (d difference) Error() string { return "the ID belongs to another plan: " + string(d) }

func differs(format string, args ...any) error { return difference(fmt.Sprintf(format, args...)) }

// compareHeader returns a difference unless the plan is for the run's prefix, pattern, selectors and kind of contents.
func (r *run) compareHeader() error {
	switch p := r.plan; {
	case p.Change.Reverts != proof.ID{}:
		return differs("it reverts %s", p.Change.Reverts)
	case p.prefix != r.Prefix:
		return differs("its prefix is %q", p.prefix)
	case p.Match != r.Match && p.Match == "":
		return differs("it has no pattern to match")
	case p.Match != r.Match:
		return differs("it has only the objects that match %q", p.Match)
	case p.Change != r.change():
		return differs("it has other contents")
	case p.Overwrite && !r.Overwrite:
		return differs("it overwrites hotfixes, which every run must ask for")
	case r.PlanOnly && len(r.Waves) > 0 && (!slices.EqualFunc(p.Waves, r.Waves, Wave.isLike) || !p.sameLimits(r.terms()) || r.Watch > 0 && p.Watch != r.Watch ||
		p.Timeout > 0 && p.Timeout < r.Timeout):
		if len(p.Waves) == 0 { // A run may bring waves of its own, but nothing would keep these.
			return differs("it has no waves, and a plan never changes")
		}
		return differs("it has %v, and a plan never changes", p.Terms)
	case r.PlanOnly && r.Message != "" && p.Message != r.Message:
		return differs("it has the message %q, and a plan never changes", p.Message)
	}
	return r.chooser.compare(r.plan.selection)
}

// findChanged finds those of the run's objects that held their contents when the plan was made, and may no longer.
func (r *run) findChanged(ctx context.Context) error {
	if !r.plan.Change.PerObject {
		return nil
	}
	for _, batch := range batches(r.ownUnchanged(), batchSize) {
		s := r.contentsSweep(nil)
		err := s.run(ctx, len(batch), func(ctx context.Context, i int) error {
			contents, differing := r.plannedContents(batch[i]) // It is for compareContents to refuse such a run.
			s.holds(contents)
			head, err := r.Client.Receipt(ctx, batch[i].Object, 0)
			if err != nil || head.Head.Version != batch[i].Start || differing == nil && !head.Matches(contents) {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.changed[batch[i].Object] = true
			}
			if errors.Is(err, ErrNotFound) {
				return nil
			}
			return fatal(err)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ownUnchanged yields those of the run's objects that count as unchanged.
func (r *run) ownUnchanged() iter.Seq[entry] {
	named := slices.Sorted(slices.Values(r.Objects))
	return filter(r.entries, func(e entry) bool { return e.Skip == skipUnchanged && (r.All || contains(named, e.Object)) })
}

// entries yields those of the plan, with what findChanged has found.
func (r *run) entries(yield func(entry) bool) {
	for e := range r.plan.pages.all() {
		if r.changed[e.Object] {
			e.Skip = skipChanged
		}
		if !yield(e) {
			return
		}
	}
}

// getsVerdict reports whether a run that has the entry takes the ID to a verdict there.
func (e entry) getsVerdict() bool { return e.Skip == "" || e.onlyCloses() }

// compareContents returns a difference unless each object's own contents are the planned ones.
// A run of some objects need not have contents for the others.
func (r *run) compareContents(ctx context.Context) error {
	if !r.plan.Change.PerObject {
		return nil
	}
	named := slices.Sorted(slices.Values(r.Objects))
	withDigests := filter(r.plan.pages.all(), func(e entry) bool { return !e.Digest.IsZero() })
	for before, batch := range batches(withDigests, batchSize) {
		s := r.sweep(widthFor(proof.MaxContents), func(done int) { r.Progress(Counts{Planned: before + done}) })
		err := s.run(ctx, len(batch), func(_ context.Context, i int) error {
			switch contents, err := r.contentsOf(batch[i].Object); {
			case err == nil && sha256.Sum256(contents) != batch[i].Digest:
				return differs("it has other contents for %q", batch[i].Object)
			case err == nil || !r.All && !contains(named, batch[i].Object):
				return nil
			case errors.Is(err, fs.ErrNotExist):
				return differs("it has contents for %q, and this run has none", batch[i].Object)
			default:
				return err
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// chooseTargets sets the run's targets and counts. They are those of the plan, or else the objects that the run names.
func (r *run) chooseTargets(ctx context.Context) error {
	r.counts, r.hotfixes = Counts{}, 0
	named, err := r.findNamed()
	if err != nil {
		return err
	}
	if r.All {
		r.targets = filter(r.entries, entry.getsVerdict)
		err = r.checkWrite(r.Prefix)
	} else {
		r.targets, err = r.chooseNamed(ctx, named)
	}
	if err == nil && r.Overwrite && r.hotfixes > 0 {
		return differs("it leaves hotfixes alone, and a plan never changes")
	}
	if c := r.counts; err == nil && c.Objects+c.Unchanged == 0 {
		err = fmt.Errorf("%w under %q is left to change: %d are deleted, %d are agents' reports, and %d have no contents in this rollout",
			ErrNoObject, r.Prefix, c.Deleted, c.Reports, c.NoContents)
	}
	return err
}

// namedEntries has an entry for each of some objects, in their order. A run keeps those, so each takes 16 bytes, or 48 with a digest.
type namedEntries struct {
	objects []string
	starts  []proof.Version
	digests []proof.Hash // This is nil unless some entry has one.
	rest    []unique.Handle[entry]
}

// newNamedEntries begins with every object as one that the plan lacks.
func newNamedEntries(objects []string) *namedEntries {
	later := []unique.Handle[entry]{unique.Make(entry{Skip: skipLater})}
	return &namedEntries{objects: objects, starts: make([]proof.Version, len(objects)), rest: slices.Repeat(later, len(objects))}
}

func (n *namedEntries) set(place int, e entry) {
	if n.digests == nil && !e.Digest.IsZero() {
		n.digests = make([]proof.Hash, len(n.objects))
	}
	if n.digests != nil {
		n.digests[place] = e.Digest
	}
	n.starts[place] = e.Start
	e.Object, e.Start, e.Digest = "", 0, proof.Hash{}
	n.rest[place] = unique.Make(e)
}

func (n *namedEntries) all(yield func(entry) bool) {
	for place, object := range n.objects {
		e := n.rest[place].Value()
		e.Object, e.Start = object, n.starts[place]
		if n.digests != nil {
			e.Digest = n.digests[place]
		}
		if !yield(e) {
			return
		}
	}
}

// findNamed goes through the plan once. It returns the entry of each of Objects, and checks that the plan has all of Include.
// In a run of the whole plan it counts the entries.
func (r *run) findNamed() (iter.Seq[entry], error) {
	named, places := newNamedEntries(r.Objects), make([]int, len(r.Objects))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(a, b int) int { return cmp.Compare(r.Objects[a], r.Objects[b]) })
	included := slices.Compact(slices.Sorted(slices.Values(r.Include)))
	for e := range r.entries {
		if r.All {
			r.countEntry(e)
		}
		for ; len(places) > 0 && r.Objects[places[0]] <= e.Object; places = places[1:] {
			if r.Objects[places[0]] == e.Object {
				named.set(places[0], e)
			}
		}
		if len(included) > 0 && included[0] == e.Object && e.Skip != skipNoContents && (e.Skip != skipDeleted || !r.IncludeDeleted) {
			included = included[1:]
		}
	}
	if len(included) > 0 {
		return nil, lacks(included[0])
	}
	return named.all, nil
}

func lacks(object string) error {
	return differs("it neither changes nor creates %q, and a plan never grows", object)
}

func (r *run) countEntry(e entry) {
	switch c := &r.counts; e.Skip {
	case skipUnchanged:
		c.Unchanged++
	case skipDeleted:
		c.Deleted++
	case skipReport:
		c.Reports++
	case skipNoContents:
		c.NoContents++
	case skipUnselected:
	case skipHotfix:
		c.Objects++
		r.hotfixes++
	case "", skipLater, skipChanged:
		c.Objects++
	}
}

// chooseNamed returns those of the named objects that are to get a verdict, in the order in which they were named.
// One that was made after the plan is among them, and counts as moved.
func (r *run) chooseNamed(ctx context.Context, named iter.Seq[entry]) (iter.Seq[entry], error) {
	var later []string
	for e := range named {
		switch {
		case e.Skip == skipNoContents, e.Skip == skipDeleted && r.IncludeDeleted, e.Skip == skipReport && r.IncludeReports:
			return nil, lacks(e.Object)
		case e.Skip == skipUnselected, e.Skip == skipLater && r.plan.Select != "":
			return nil, lacks(e.Object)
		case e.Skip == skipLater:
			later = append(later, e.Object)
		}
		if err := r.checkWrite(e.Object); err != nil {
			return nil, err
		}
		r.countEntry(e)
	}
	err := r.sweep(maxCalls, nil).run(ctx, len(later), func(ctx context.Context, i int) error {
		switch a, err := r.Client.Lookup(ctx, later[i], r.ID); {
		case err != nil || a.Head > 0:
			return fatal(err)
		case r.OnlyExisting:
			return &ObjectError{later[i], missing{}}
		}
		return lacks(later[i])
	})
	return filter(named, entry.getsVerdict), err
}
