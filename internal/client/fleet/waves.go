package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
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
	StopUnfinished Stop = "unfinished"
)

// errStopped is the cause for the objects that a stopped rollout has not reached.
var errStopped = errors.New("the rollout has stopped before this object")

var errNeedsWaves = errors.New("an earlier run of this rollout went in waves, so this one must too, or it could pass appliances that have failed: " +
	"a single wave of 100% takes all the rest, within the limit on failures")

var errMayNeedWaves = errors.New("a shard is halted or has had a loss, so it is not known whether an earlier run of this rollout went in waves, and stopped: " +
	"a single wave of 100% takes all the rest, within the limit on failures")

// checkWavesKept refuses a run without waves after one that brought waves of its own, which the plan lacks.
func (r *run) checkWavesKept(ctx context.Context) error {
	if len(r.Waves) > 0 || r.plan.name == "" || r.plan.isNew || r.plan.aborted || r.left == 0 {
		return nil
	}
	a, err := r.ask(ctx, r.Client.Lookup, r.plan.name+proof.WavesMark, r.ID)
	if a.State == Closed {
		return errNeedsWaves
	} else if err != nil && fatal(err) == nil {
		return errMayNeedWaves
	}
	return err
}

// waves is a run that commits in waves.
type waves struct {
	*run
	log   *waveLog
	tally *tally
	named []string // This is Objects, sorted.
	sizes []int    // These are as in the gate, with one for each wave. It is negative if the wave ends only with its ring.
	// ring is the one to which the run adds objects.
	ring uint8
	// entered is the last wave to which this run has added objects.
	entered int
	// watched is the last wave as it was when this run began to watch it. A wave that has grown since must be watched again.
	watched waveStanding
	// unjudged has the objects whose shards can't tell whether the ID has committed there, as after a loss.
	unjudged map[nameKey]bool

	// These are as of the last count.
	listed    reportIndex
	deleted   map[string]bool
	standing  standing
	countTook time.Duration
	pollTook  time.Duration // This is the part of countTook that a count takes even if no report has changed.
}

func (r *run) commitInWaves(ctx context.Context) error {
	log := r.newWaveLog(r.plan)
	w := &waves{run: r, log: log, tally: r.newTally(log), named: slices.Sorted(slices.Values(r.Objects)), unjudged: map[nameKey]bool{}}
	w.sizes = r.rings.waveSizes(r.Waves, r.counts.Objects-len(r.changed)-r.hotfixes)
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
		_ = log.add(ctx, func() (waveRecord, error) { return waveRecord{Stopped: true}, nil }) // Only lists of rollouts show this.
	}
	for s := range w.statuses {
		r.Reported(s)
	}
	return err
}

func (w *waves) commitAll(ctx context.Context) error {
	if w.plan.aborted {
		w.counts.Wave = w.waveReached()
		return errAborted
	}
	if len(w.plan.Waves) == 0 {
		if err := w.setMark(ctx, w.plan.name+proof.WavesMark, w.ID); err != nil {
			return err
		}
	}
	if err := w.takeUp(ctx); err != nil {
		return fmt.Errorf("finding the earlier waves: %w", err)
	}
	for first := true; ; first = false {
		if err := w.await(ctx, first); err != nil || w.left == 0 {
			return err
		}
		next := w.reached() + 1
		w.ring = w.rings.next()
		w.counts.Wave = w.waveNumber(w.ring, next)
		if err := w.commitUpTo(ctx, w.sizes[w.waveOf(next)]); err != nil {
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
	if last := slices.Index(w.sizes, w.reached()); last > 0 {
		inEarlierWaves = w.sizes[last-1]
	}
	w.sortCommits()
	for ring := range lastRing + 1 {
		for e := range filter(w.targets, func(e entry) bool { return w.rings.ofEntry(e) == ring }) {
			if _, committed := w.searchCommits(e.Object); committed && (ring < lastRing || len(earlier.Objects) < inEarlierWaves) {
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

// waveOf returns the index of the first wave that has so many objects.
func (w *waves) waveOf(objects int) int {
	return slices.IndexFunc(w.sizes, func(size int) bool { return size >= objects })
}

// waveNumber counts from 1 to the first wave that has so many objects, or that selects a ring or a later one.
func (w *waves) waveNumber(ring uint8, objects int) int {
	selected := uint8(0)
	for i, wave := range w.Waves {
		if wave.Selector != "" {
			selected++
		}
		if selected > ring || w.sizes[i] >= objects {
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
		c.Wave, c.Waiting = w.waveReached(), len(w.committed) > 0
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
		switch d := w.gate(w.standing.waitsAfter(now-w.countTook-heard, w.IdleTimeout)).decide(w.standing); {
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
		sizes: w.sizes, maxFailed: w.MaxFailed, maxSilent: w.MaxSilent, open: w.log.open, exhausted: w.left == 0, patient: patient,
		ring: w.rings.next(), planned: w.rings.planned,
		unwatched: w.Watch > 0 && !w.log.watched[w.standing.last.number] && !w.hasWatched(),
	}
}

func (w *waves) hasWatched() bool {
	last := w.standing.last
	return w.watched.number == last.number && w.watched.commits >= last.commits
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
	if d == stopEmpty {
		w.counts.Wave = w.waveNumber(uint8(bits.TrailingZeros32(uint32(w.rings.planned&^w.standing.rings))), math.MaxInt)
	}
	w.counts.Stopped = map[decision]Stop{stopFailed: StopFailed, stopSilent: StopSilent, stopUnproven: StopUnproven, stopEmpty: StopEmptyWave, stopUnjudged: StopUnfinished}[d]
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
	if d := w.gate(true).decide(w.standing); err == nil && (d == stopFailed || d == stopUnjudged) {
		return w.stop(d)
	}
	return err
}

// count reads the reports, and asks the nodes about the agents. The flag is that of tally.checkContacts.
func (w *waves) count(ctx context.Context, everyAgent bool) error {
	began, deleted := w.Runtime.Elapsed(), map[string]bool{}
	w.sortCommits()
	listed, err := w.listReports(ctx, w.listed, func(head Head) {
		if head.Deleted {
			deleted[head.Object] = true
		}
	}, nil)
	if w.pollTook = w.Runtime.Elapsed() - began; err == nil {
		w.listed, w.deleted = listed, deleted
		err = w.tally.readChanged(ctx, w.listed, w.committed, nil)
	}
	if err == nil {
		err = w.noteReturns(ctx, everyAgent)
	}
	if err != nil {
		return fmt.Errorf("reading the reports: %w", err)
	}
	c, byReport := &w.counts, map[State]int{}
	w.standing, c.RolledBack = standing{unjudged: len(w.unjudged)}, 0
	for s := range w.statuses {
		w.standing.add(s, w.log.waveOfCommit(s.Object), w.rings.ofObject(s.Object), w.isNamed(s.Object))
		if byReport[s.Report]++; s.RolledBack {
			c.RolledBack++
		}
	}
	c.Applied, c.Failed, c.Silent, c.Off, c.Held = byReport[Applied], byReport[Failed], byReport[Silent], byReport[Off], byReport[Held]
	c.Scheduled = byReport[Scheduled]
	w.countTook = w.Runtime.Elapsed() - began
	w.progress(0)
	return nil
}

// statuses yields the committed objects, with what was last known of them.
func (w *waves) statuses(yield func(Status) bool) {
	for _, c := range w.committed {
		s := w.tally.statusOf(w.listed, c)
		if s.deleted = w.deleted[c.object]; !yield(s) {
			return
		}
	}
}
