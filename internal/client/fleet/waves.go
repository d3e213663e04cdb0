package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Where a run stands follows from how many objects have committed. Whether it may go on follows from their reports, and from
// the record of the waves (wave_log.go), by one rule (gate.go).
// So a run on any machine takes up the same wave, and stops for the same reasons.

const (
	// minPoll is the least pause between two counts of the reports. See pauseForReports for the longest.
	minPoll = 200 * time.Millisecond
	// checkEvery is how long a wave with a rate commits before it looks for failures.
	checkEvery = 5 * time.Second
)

// Stop is why a rollout in waves has not gone on, or has not ended well.
type Stop string

// The library's root package describes these.
const (
	StopFailed     Stop = "failed"
	StopSilent     Stop = "silent"
	StopUnproven   Stop = "unproven"
	StopEmptyWave  Stop = "empty_wave"
	StopWithdrawn  Stop = "withdrawn"
	StopUnfinished Stop = "unfinished"
)

// errStopped is the cause for the objects that a stopped rollout has not reached.
var errStopped = errors.New("the rollout has stopped before this object")

// waves is a run that commits in waves.
type waves struct {
	*run
	tally *tally
	named []string // This is Objects, sorted.
	// objects is how many of the run's objects were to commit. Shares are of that.
	objects int
	// ring is the one to which the run adds objects.
	ring uint8
	// entered is the last wave to which this run has added objects.
	entered int
	// watched is the last wave as it was when this run began to watch it. A wave that has grown since must be watched again.
	watched *waveStanding
	// unjudged has the objects whose shards can't tell whether the ID has committed there, as after a loss.
	unjudged map[nameKey]bool

	// makers has the records of some earlier rollouts. Only the goroutine that enters objects in a wave uses it.
	makers map[proof.ID]*waveLog
	// withdrawn says of some later heads whether they take the change back.
	withdrawn map[Head]bool

	// These are as of the last count.
	listed    reportIndex
	unchanged *unchanged
	standing  standing
	countTook time.Duration
	pollTook  time.Duration // This is the part of countTook that a count takes even if no report has changed.
}

func (r *run) commitInWaves(ctx context.Context) error {
	w := &waves{
		run: r, tally: r.newTally(r.log), named: slices.Sorted(slices.Values(r.Objects)), objects: r.counts.Objects - len(r.changed) - r.hotfixes,
		unjudged: map[nameKey]bool{}, withdrawn: map[Head]bool{}, unchanged: new(unchanged), makers: map[proof.ID]*waveLog{},
	}
	r.committed = slices.Grow(r.committed, r.left)
	err := w.commitAll(ctx)
	if errors.Is(err, errAborted) {
		if err = r.commitNext(ctx, r.left); err == nil {
			err = w.count(ctx, true)
		}
	}
	if err != nil && r.counts.Stopped == "" {
		r.counts.Stopped = StopUnfinished
	}
	if err != nil && r.counts.Stopped != StopUnfinished {
		_ = r.log.add(ctx, func() (waveRecord, error) { return waveRecord{Stopped: true}, nil }) // Only lists of rollouts show this.
	}
	for _, c := range w.judged() {
		if s := w.tally.statusOf(w.listed, c); c.stake == ownCommit || s.needsAttention() {
			r.Reported(s)
		}
	}
	return err
}

func (w *waves) commitAll(ctx context.Context) error {
	if w.plan.aborted {
		w.counts.Wave = w.waveReached()
		return errAborted
	}
	unchanged, err := w.loadUnchanged(ctx, w.plan, w.plan.prefix)
	if err != nil {
		return err
	}
	w.unchanged = unchanged
	if err := w.markWaves(ctx); err != nil {
		return err
	}
	if err := w.takeUp(ctx); err != nil {
		return fmt.Errorf("finding the earlier waves: %w", err)
	}
	if err := w.recordTerms(ctx); err != nil {
		return err
	}
	if err := w.enlistUnchanged(ctx); err != nil {
		return err
	}
	for first := true; ; first = false {
		if err := w.await(ctx, first); err != nil || w.left == 0 {
			return err
		}
		if first {
			if err := w.enlistTargets(ctx); err != nil {
				return err
			}
		}
		next := w.reached() + 1
		w.ring = w.rings.next()
		w.counts.Wave = w.waveNumber(w.ring, next)
		sizes := w.sizesIn(w.ring)
		if err := w.commitUpTo(ctx, sizes[slices.IndexFunc(sizes, func(size int) bool { return size >= next })]); err != nil {
			return err
		}
	}
}

// takeUp reads the record of the waves. If this run can store none, neither could the earlier runs of its profile.
// If those have ended with a wave, it then tells the earlier waves by its rings and the order of its objects, so that they can't vouch for the last.
func (w *waves) takeUp(ctx context.Context) error {
	err := w.log.readOn(ctx)
	if err != nil || !w.log.unwritable {
		return err
	}
	earlier, inEarlierWaves, lastRing := waveRecord{Wave: w.log.open}, 0, w.lastRingReached()
	sizes := w.sizesIn(lastRing)
	if last := slices.Index(sizes, w.reached()); last > 0 {
		inEarlierWaves = sizes[last-1]
	}
	w.sortCommits()
	for ring := range lastRing + 1 {
		for e := range filter(w.targets, func(e entry) bool { return w.rings.ofEntry(e) == ring }) {
			if _, committed := searchCommits(w.committed, e.Object); committed && (ring < lastRing || len(earlier.Objects) < inEarlierWaves) {
				earlier.Objects = append(earlier.Objects, keyOfName(e.Object))
			}
		}
	}
	if len(earlier.Objects) > 0 && !slices.ContainsFunc(earlier.Objects, w.log.has) {
		w.log.apply(earlier)
		w.log.apply(waveRecord{Wave: earlier.Wave + 1})
	}
	return nil
}

func (w *waves) sizesIn(ring uint8) []int { return waveSizes(w.Waves, w.objects, ring) }

// waveNumber counts from 1 to the first wave that has so many objects, or that selects a ring or a later one.
func (w *waves) waveNumber(ring uint8, objects int) int {
	selected, sizes := uint8(0), w.sizesIn(ring)
	for i, wave := range w.Waves {
		if wave.Selector != "" {
			selected++
		}
		if selected > ring || sizes[i] >= objects {
			return i + 1
		}
	}
	return len(w.Waves)
}

// waveReached is the number of the wave that the commits have come to.
func (w *waves) waveReached() int { return w.waveNumber(w.lastRingReached(), w.reached()) }

func (w *waves) lastRingReached() (ring uint8) {
	for _, c := range w.committed {
		if ring = max(ring, w.rings.ofObject(c.object)); ring == w.rings.last {
			break
		}
	}
	return ring
}

// commitUpTo ends early if the ring does.
func (w *waves) commitUpTo(ctx context.Context, size int) error {
	batch := size
	if w.Rate > 0 {
		batch = int(min(math.Ceil(w.Rate*checkEvery.Seconds()), float64(size)))
	}
	for reached := w.reached(); w.rings.left[w.ring] > 0 && reached < size; reached = w.reached() {
		aim := min(size, reached+batch)
		if err := w.commitInStages(ctx, aim-reached); err != nil {
			return err
		}
		among := w.enteredByOthers()
		if reached = w.reached(); w.rings.left[w.ring] == 0 || reached >= size {
			break
		} else if reached < aim { // What has kept these objects from committing may hold for many more.
			among = w.plan.targets()
		}
		if err := w.recount(ctx, among, false); err != nil {
			return err
		}
	}
	return nil
}

// await returns nil once the gate lets the run go on. Only a full count can do that: one that has just asked about every object and agent.
// The cheaper counts before it tell when one is worth making.
func (w *waves) await(ctx context.Context, full bool) error {
	c := &w.counts
	defer func() { c.Waiting = false }()
	var heard time.Duration
	scheduled := 0
	for most, commits, counted := math.MinInt, 0, false; ; counted = true {
		c.Wave, c.Waiting = w.waveReached(), len(w.committed) > 0 || counted
		if err := w.countForGate(ctx, full, counted); err != nil {
			return err
		}
		// A return is news, and so are the report that follows it and another run's commit.
		now := w.Runtime.Elapsed()
		if news := len(w.committed) - w.standing.awaited - 2*c.Off; news > most || len(w.committed) > commits {
			heard, most, commits = now, news, len(w.committed)
		}
		if scheduled != w.standing.scheduled { // An appliance that restarts in its window gets the whole patience, however late that is.
			heard, scheduled = now, w.standing.scheduled
		}
		switch d := w.gate(w.standing.waitsAfter(now-w.countTook-heard, w.Timeout)).decide(w.standing); {
		case d == awaitReports:
			full = false
		case !full:
			full = true
		case d == fillWave:
			return nil
		case d == watchWave:
			if err := w.watch(ctx); err != nil {
				return err
			}
			most = math.MinInt
		case d == passWave:
			if passed, err := w.pass(ctx); passed || err != nil {
				return err
			}
		default:
			return w.stop(d)
		}
	}
}

func (w *waves) countForGate(ctx context.Context, full, counted bool) error {
	if full {
		return w.recount(ctx, w.plan.targets(), true)
	}
	if w.standing.scheduled > 0 && w.standing.awaited == 0 { // That may last for hours, and each count asks about each such agent.
		return w.countAfter(ctx, max(watchPoll, 4*w.countTook))
	}
	if err := w.pauseForReports(ctx, counted); err != nil {
		return err
	}
	return w.recount(ctx, nil, false)
}

func (w *waves) gate(patient bool) gate {
	return gate{
		sizes: w.sizesIn(w.rings.next()), maxFailed: w.MaxFailed, maxSilent: w.MaxSilent, open: w.log.open, exhausted: w.left == 0, patient: patient,
		ring: w.rings.next(), planned: w.rings.planned, unchanged: w.rings.unchanged,
		unwatched: w.Watch > 0 && !w.log.watched[w.standing.last.number] && !w.hasWatched(),
	}
}

func (w *waves) hasWatched() bool {
	last := w.standing.last
	return w.watched != nil && w.watched.number == last.number && w.watched.commits >= last.commits
}

// pass records that the last wave has passed. It reports false if another run has done so first, and may have gone on.
func (w *waves) pass(ctx context.Context) (bool, error) {
	wave := w.standing.last.number
	if wave == w.log.open {
		if passed, err := w.log.pass(ctx, w.committed); err != nil || !passed {
			return false, err
		}
	}
	return true, w.log.add(ctx, func() (waveRecord, error) {
		return waveRecord{Wave: wave, Watched: w.hasWatched() && !w.log.watched[wave]}, nil
	})
}

func (w *waves) stop(d decision) error {
	if d == stopUnjudged && w.left > 0 {
		return fmt.Errorf("the change may have failed on %d of the objects, whose shard is halted or has the ID as too old, so the waves can't go on: "+
			"check those appliances, and then use a new ID, or allow that many more failures", len(w.unjudged))
	}
	var untried ringSet
	switch d {
	case stopEmpty:
		untried = w.rings.planned &^ w.standing.rings
	case stopUnproven:
		untried = w.gate(false).leftOut(w.standing) &^ w.standing.proven
	default:
	}
	if untried != 0 {
		w.counts.Wave = w.waveNumber(untried.first().last(), math.MaxInt)
	}
	w.counts.Stopped = map[decision]Stop{
		stopFailed: StopFailed, stopSilent: StopSilent, stopUnproven: StopUnproven, stopEmpty: StopEmptyWave, stopWithdrawn: StopWithdrawn, stopUnjudged: StopUnfinished,
	}[d]
	return errStopped
}

func (w *waves) pause(ctx context.Context, d time.Duration) error {
	if d > 0 && !host.Sleep(ctx, w.Runtime, d) {
		return context.Cause(ctx)
	}
	return nil
}

func (w *waves) countAfter(ctx context.Context, pause time.Duration) error {
	if err := w.pause(ctx, pause); err != nil {
		return err
	}
	return w.recount(ctx, nil, false)
}

// recount looks for an abort, and for commits among some targets unless those are nil, and counts.
// It stops the rollout if no report that is still to come could save it.
func (w *waves) recount(ctx context.Context, among iter.Seq[entry], everyAgent bool) error {
	err := w.aborts.look(ctx)
	if err == nil && among != nil {
		if err = w.log.readOn(ctx); err == nil {
			err = w.findCommits(ctx, among)
		}
	}
	if err == nil {
		err = w.count(ctx, everyAgent)
	}
	if d := w.gate(true).decide(w.standing); err == nil && (d == stopFailed || d == stopUnjudged || d == stopWithdrawn) {
		return w.stop(d)
	}
	return err
}

// count reads the reports, and asks the nodes about the agents. The flag is that of tally.checkContacts.
func (w *waves) count(ctx context.Context, everyAgent bool) error {
	began, withdrawn := w.Runtime.Elapsed(), 0
	err := w.listHeads(ctx)
	w.pollTook = w.Runtime.Elapsed() - began
	if err == nil {
		err = w.tally.readChanged(ctx, w.listed, w.judged(), nil)
	}
	if err == nil {
		err = w.noteReturns(ctx, everyAgent)
	}
	if err == nil {
		withdrawn, err = w.findWithdrawn(ctx)
	}
	if err != nil {
		return fmt.Errorf("reading the reports: %w", err)
	}
	w.standing = standing{unjudged: len(w.unjudged)}
	w.standing.withdrawn = withdrawn
	w.sumUp()
	w.countTook = w.Runtime.Elapsed() - began
	w.progress(0)
	return nil
}

// sumUp adds every appliance to the standing. The run's counts have those of an unchanged object only if some hold the rollout up.
func (w *waves) sumUp() {
	var n ReportCounts
	for _, c := range w.judged() {
		s, ring, own := w.tally.statusOf(w.listed, c), w.rings.ofObject(c.object), w.isNamed(c.object)
		if c.stake == ownCommit {
			w.standing.add(s, w.log.waveOfCommit(c.object), ring, own)
		} else {
			s.vouches = s.vouches && (own || ring < w.rings.last) // The rest of the fleet does not vouch for a list of canaries.
			w.standing.addUnchanged(s, ring, own && c.isUntried())
		}
		if c.stake == ownCommit || s.needsAttention() {
			n = n.Plus(s.Appliances)
		}
	}
	c := &w.counts
	c.Applied, c.Failed, c.RolledBack, c.Silent, c.Off, c.Held, c.Scheduled = n.Applied, n.Failed, n.RolledBack, n.Silent, n.Off, n.Held, n.Scheduled
}
