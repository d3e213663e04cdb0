package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// errWouldClose is the cause of a dry run's answer for an object on which a real run would close the ID.
var errWouldClose = errors.New("the ID would be closed")

// run is one run of a rollout.
type run struct {
	Fleet
	Rollout
	plan    *plan
	log     *waveLog
	chooser *chooser
	rings   rings
	aborts  *abortWatch
	targets iter.Seq[entry]
	changed map[string]bool // These are the run's objects that count as skipChanged.
	// hotfixes counts the run's objects that count as skipHotfix.
	hotfixes int
	origins  *origins
	due      time.Duration // This is the earliest start of the next commit, by the rate.

	mu        sync.Mutex
	counts    Counts
	reported  []bool   // There is one for each target.
	left      int      // This counts the targets that have not been reported.
	committed []commit // Only a run in waves keeps these.
	sent      bool     // Some commit may have been sent.
	// enveloped has the objects whose own contents are an envelope.
	enveloped map[nameKey]bool
}

// target is an entry, and its place among the run's targets.
type target struct {
	entry
	place int
}

// Run makes the ID's plan if there is none, and then takes the ID to its verdict on each of the run's targets.
// It returns an error only if it sent no commit to any of them.
func (f Fleet) Run(ctx context.Context, spec Rollout) (Counts, error) {
	spec.Objects = distinct(spec.Objects)
	r := &run{Fleet: f, Rollout: spec, changed: map[string]bool{}, origins: f.newOrigins()}
	if err := spec.check(); err != nil || !spec.All && len(spec.Objects) == 0 {
		return r.unsent(), err
	}
	var err error
	if r.chooser, err = spec.newChooser(); err != nil {
		return r.unsent(), err
	}
	r.noteEnvelopes()
	var different difference
	if err := r.obtainPlan(ctx); errors.As(err, &different) {
		return r.refuse(different), nil
	} else if err != nil {
		return r.unsent(), err
	}
	if err := r.adoptTerms(ctx); err != nil {
		return r.unsent(), err
	}
	r.begin()
	if err := r.askFirst(ctx); err != nil {
		return r.counts, err
	}
	if err := r.checkWavesKept(ctx); err != nil {
		return r.counts, err
	}
	if err := r.checkEnvelopes(ctx); err != nil {
		return r.counts, err
	}
	if r.left > 0 && !r.DryRun && !r.PlanOnly && !r.plan.aborted {
		if err := r.record(ctx); err != nil {
			return r.counts, err
		}
	}
	if err := r.recordCopies(ctx); err != nil {
		return r.counts, err
	}
	var stopped error
	switch {
	case r.DryRun || r.PlanOnly:
		if err := r.compareAll(ctx); err != nil {
			return r.counts, err
		}
	case len(r.Waves) > 0:
		stopped = r.commitInWaves(ctx)
	default:
		stopped = r.commitNext(ctx, r.left)
	}
	if stopped == nil && !r.DryRun && !r.PlanOnly && r.counts.Unknown == 0 {
		stopped = r.recheckUnchanged(ctx)
		if stopped != nil {
			r.counts.Stopped = StopUnfinished
		}
	}
	if stopped == nil && r.sent && r.counts.Closed > r.counts.Moved+r.counts.Hotfixes {
		_ = r.aborts.look(ctx) // This only explains the closures, so an error changes nothing.
	}
	r.counts.Aborted = r.aborts.aborted.Load()
	if stopped == nil && !r.DryRun && !r.PlanOnly && r.counts.Unknown == 0 && !r.counts.Aborted && r.takesAll() {
		r.markFinished(ctx)
	}
	if stopped != nil && !r.sent && !errors.Is(stopped, errStopped) {
		return r.counts, stopped
	}
	for t := range r.rest() {
		r.report(t, Answer{State: Unknown, Cause: stopped}, false)
	}
	return r.counts, nil
}

// obtainPlan sets the plan and the targets. Unless the run is dry or aborted, that plan is the one that the cluster stores.
func (r *run) obtainPlan(ctx context.Context) error {
	stored, err := r.loadPlan(ctx, r.ID, r.Client.Lookup)
	if errors.Is(err, errNoPlan) && !errors.Is(err, link.ErrTooOld) {
		abortedFirst := errors.Is(err, errAbortedFirst)
		if r.plan, err = r.draft(ctx, r.Rollout, r.chooser); err != nil {
			return err
		}
		if err = r.chooseTargets(ctx); err != nil {
			return err
		}
		if r.plan.aborted = abortedFirst; abortedFirst || r.DryRun {
			return nil
		}
		stored, err = r.storePlan(ctx, r.plan)
		if r.plan.aborted = errors.Is(err, errAbortedFirst); r.plan.aborted || r.plan.isNew {
			return nil
		}
	}
	if err != nil {
		return err
	}
	r.plan = stored
	if err := r.compareHeader(); err != nil {
		return err
	}
	if err := r.findChanged(ctx); err != nil {
		return err
	}
	if err := r.chooseTargets(ctx); err != nil {
		return err
	}
	return r.compareContents(ctx)
}

// unsent returns the counts of a run that has ended before it had targets.
func (r *run) unsent() Counts {
	n := len(r.Objects)
	return Counts{Objects: n, Unknown: n, Unsent: n}
}

// refuse ends a run that differs from the plan.
func (r *run) refuse(d difference) Counts {
	for _, object := range r.Objects {
		r.Each(object, Answer{State: Unknown, Cause: d}, false)
	}
	counts := r.unsent()
	counts.ContentsChanged, counts.Difference = true, string(d)
	return counts
}

// begin follows the choice of the targets.
func (r *run) begin() {
	c := &r.counts
	c.Unknown, c.Unsent, c.Waves, c.MaxFailed, c.MaxSilent = c.Objects, c.Objects, len(r.Waves), r.MaxFailed, r.MaxSilent
	c.Aborted, c.Watch, c.Timeout = r.plan.aborted, r.Watch, r.Timeout
	r.aborts = r.newAbortWatch(r.plan)
	r.reported, r.left = make([]bool, c.Objects), c.Objects
	r.findRings()
	if len(r.Waves) > 0 && r.WaveEnds != nil {
		r.WaveEnds(r.rings.waveEnds(r.Waves, c.Objects))
	}
}

// rest yields the targets that have not been reported. No job may be running while it looks for the next.
func (r *run) rest() iter.Seq[target] {
	return func(yield func(target) bool) {
		if r.left == 0 {
			return
		}
		place := 0
		for e := range r.targets {
			if !r.reported[place] && !yield(target{e, place}) {
				return
			}
			place++
		}
	}
}

// askFirst asks the targets that may have a verdict, or are to be closed. Under a new plan, those are only the hotfixes.
func (r *run) askFirst(ctx context.Context) error {
	if !r.plan.isNew {
		return r.askAll(ctx, r.rest())
	}
	r.counts.Asked = r.counts.Objects - r.hotfixes
	if r.hotfixes == 0 {
		return nil
	}
	return r.askAll(ctx, filter(r.rest(), target.onlyCloses))
}

// askAll looks the ID up on some targets, since other runs may have brought verdicts about. It closes the ID where it can't commit.
func (r *run) askAll(ctx context.Context, targets iter.Seq[target]) error {
	for _, batch := range batches(targets, batchSize) {
		s := r.sweep(maxCalls, r.progress)
		s.holdsContents = r.plan.Change.PerObject
		if err := s.run(ctx, len(batch), func(ctx context.Context, i int) error { return r.askTarget(ctx, batch[i], s) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) askTarget(ctx context.Context, t target, s *sweep) error {
	contents, err := r.plannedContents(t.entry)
	if err != nil {
		return err
	}
	s.holds(contents)
	rehearses := r.DryRun || r.PlanOnly
	a, err := r.Client.Check(ctx, t.Object, r.ID, contents, !rehearses)
	mustClose := err == nil && a.State == Unknown && (r.closes(t) || a.Head > t.Start)
	if mustClose && !rehearses {
		if r.closes(t) {
			a, err = r.close(ctx, t)
		} else {
			a, err = r.closeAsMoved(ctx, t, contents)
		}
		err = cmp.Or(err, a.Cause)
	}
	if err == nil && a.State == Committed && a.Head > a.Version && t.owns(a.Version) {
		err = r.countIfReverted(ctx, t.Object, a.Version)
	}
	switch {
	case fatal(err) != nil:
		return err
	case a.State != Unknown || err != nil:
		r.report(t, a, false)
	case mustClose:
		r.report(t, Answer{State: Unknown, Version: a.Head, Cause: errWouldClose}, false)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts.Asked = min(r.counts.Asked+1, r.counts.Objects)
	return nil
}

// closes reports whether the ID is to be closed on a target, whatever its head is.
func (r *run) closes(t target) bool { return r.aborts.covers(t.Object) || t.onlyCloses() }

// close closes the ID on a target, unless it has a verdict there.
func (r *run) close(ctx context.Context, t target) (Answer, error) {
	a, err := r.Client.Resolve(ctx, t.Object, r.ID)
	if a.State != Committed {
		return a, err
	}
	contents, err := r.plannedContents(t.entry)
	if err != nil {
		return Answer{}, err
	}
	return r.Client.Check(ctx, t.Object, r.ID, contents, true)
}

func (r *run) closeTarget(ctx context.Context, t target, done func(Answer, error)) {
	done(r.close(ctx, t))
}

// closeAsMoved sends the planned commit to a target whose head is past the plan's, so that the closure gives that reason.
func (r *run) closeAsMoved(ctx context.Context, t target, contents []byte) (answer Answer, err error) {
	answered := r.Runtime.NewSignal()
	r.Client.PutAt(ctx, t.Object, r.ID, t.Start, contents, func(a Answer, unsent error) {
		answer, err = a, unsent
		answered.Notify()
	})
	answered.Wait(context.WithoutCancel(ctx), host.Forever)
	return answer, err
}

// plannedContents returns an object's contents, or an error if they are no longer those of the plan.
func (r *run) plannedContents(e entry) ([]byte, error) {
	if e.Skip == skipLater {
		return r.Contents, nil
	}
	contents, err := r.contentsOf(e.Object)
	if err == nil && r.plan.Change.PerObject && sha256.Sum256(contents) != e.Digest {
		err = fmt.Errorf("the contents for %q have changed since the plan was made", e.Object)
	}
	return contents, err
}

// commitNext takes the ID to its verdict on the next n targets that have none.
func (r *run) commitNext(ctx context.Context, n int) error {
	for batch := range firstOf(r.rest(), n, batchSize) {
		if err := r.commitBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// firstOf yields the first n of some targets, up to size at a time. It reuses the slice.
func firstOf(targets iter.Seq[target], n, size int) iter.Seq[[]target] {
	return func(yield func([]target) bool) {
		for before, batch := range batches(targets, min(n, size)) {
			batch = batch[:min(len(batch), n-before)]
			if !yield(batch) || before+len(batch) == n {
				return
			}
		}
	}
}

// commitBatch takes the ID to its verdict on some targets. If it learns of an abort, it closes the ID on those that are left.
func (r *run) commitBatch(ctx context.Context, batch []target) error {
	for {
		var closing, committing []target
		for _, t := range batch {
			switch {
			case r.reported[t.place]:
			case r.closes(t):
				closing = append(closing, t)
			default:
				committing = append(committing, t)
			}
		}
		err := r.decideAll(ctx, r.sweep(maxCalls, r.progress), closing, r.closeTarget)
		if err != nil {
			return err
		}
		s := r.sweep(maxCalls, r.progress)
		s.rate, s.due, s.starters = r.Rate, r.due, sealers+earlyLooks
		err = r.decideAll(ctx, s, committing, r.commit)
		if r.due = s.due; !errors.Is(err, errAborted) {
			return err
		}
	}
}

// decideAll makes a call for each target that brings its verdict about, and reports the answers.
func (r *run) decideAll(ctx context.Context, s *sweep, batch []target, decide func(context.Context, target, func(Answer, error))) error {
	if len(batch) == 0 {
		return nil
	}
	return s.runPipelined(ctx, len(batch), func(ctx context.Context, i int, done func(error)) {
		decide(ctx, batch[i], func(a Answer, err error) {
			if fatal(err) == nil {
				r.report(batch[i], a, err == nil)
			}
			done(fatal(cmp.Or(err, a.Cause)))
		})
	})
}

func (r *run) commit(ctx context.Context, t target, done func(Answer, error)) {
	contents, err := r.plannedContents(t.entry)
	if err == nil {
		err = r.aborts.admit(ctx, t.Object)
	}
	if err != nil {
		done(Answer{}, err)
		return
	}
	r.Client.PutAt(ctx, t.Object, r.ID, t.Start, contents, done)
	r.aborts.lookAhead(ctx, t.Object)
}

// report counts a target's last answer in this run.
func (r *run) report(t target, a Answer, sent bool) {
	if a.State == Committed && r.plan.name != "" && !t.owns(a.Version) {
		a.State = Reused
	}
	wouldClose := errors.Is(a.Cause, errWouldClose)
	hotfix := (a.State == Closed || wouldClose) && t.Skip == skipHotfix
	moved := (a.State == Closed || wouldClose) && a.Version > t.Start && !hotfix
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &r.counts
	r.reported[t.place], r.left, r.sent = true, r.left-1, r.sent || sent
	r.rings.left[r.rings.ofEntry(t.entry)]--
	tooOld, halted := errors.Is(a.Cause, link.ErrTooOld), errors.Is(a.Cause, link.ErrRolledBack)
	if sent || a.State != Unknown || wouldClose || (r.DryRun || r.PlanOnly) && (tooOld || halted) {
		c.Unsent--
	}
	if tooOld {
		c.TooOld++
	} else if halted {
		c.Halted++
	}
	if moved {
		c.Moved++
	}
	if hotfix {
		c.Hotfixes++
		r.Hotfix(t.Object, t.Author)
	}
	switch a.State {
	case Committed:
		if c.Committed++; a.Earlier {
			c.Earlier++
		}
		if len(r.Waves) > 0 {
			r.committed = append(r.committed, commit{object: t.Object, version: a.Version, hash: shortHash(a.Hash[:])})
		}
	case Closed:
		c.Closed++
	case Reused:
		c.Reused++
	}
	c.Unknown = c.Objects - c.Committed - c.Closed - c.Reused
	r.Each(t.Object, a, moved)
}

func (r *run) progress(int) {
	r.mu.Lock()
	counts := r.counts
	r.mu.Unlock()
	r.Progress(counts)
}
