package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Where a run stands follows from how many objects have committed. Whether it may go on follows from their reports, and from
// the record of who was off (wave_log.go). So a run on any machine takes up the same wave, and stops for the same reasons.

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
	StopUnfinished Stop = "unfinished"
)

// errStopped is the cause for the objects that a stopped rollout has not reached.
var errStopped = errors.New("the rollout has stopped before this object")

var errNeedsWaves = errors.New("an earlier run of this rollout went in waves, so this one must too, or it could pass appliances that have failed: " +
	"a single wave of 100% takes all the rest, within the limit on failures")

// checkWavesKept refuses a run without waves after one that brought waves of its own, which the plan lacks.
func (r *run) checkWavesKept(ctx context.Context) error {
	if len(r.Waves) > 0 || r.plan.name == "" || r.plan.isNew || r.plan.aborted || r.left == 0 {
		return nil
	}
	marked, err := r.hasMark(ctx, r.plan.name+proof.WavesMark, r.ID)
	if marked {
		return errNeedsWaves
	}
	return err
}

// waves is a run that commits in waves.
type waves struct {
	*run
	log   *waveLog
	tally *tally
	// wave is the number that the log has for the wave under way, and entered is that of the last to which this run has added objects.
	wave, entered int
	// unjudged counts the objects whose shards could not tell whether an earlier run has committed there, as after a loss.
	unjudged int

	// These are as of the last count.
	listed    reportIndex
	deleted   map[string]bool
	awaited   int // This counts the committed objects whose reports are still to come.
	countTook time.Duration
	pollTook  time.Duration // This is the part of countTook that a count takes even if no report has changed.
}

func (r *run) commitInWaves(ctx context.Context) error {
	log := r.newWaveLog(r.plan)
	w := &waves{run: r, log: log, tally: r.newTally(log), unjudged: r.counts.TooOld + r.counts.Halted}
	r.committed = slices.Grow(r.committed, r.left)
	err := w.commitAll(ctx)
	if err != nil && r.counts.Stopped == "" {
		r.counts.Stopped = StopUnfinished
	}
	for s := range w.statuses {
		r.Reported(s)
	}
	return err
}

func (w *waves) commitAll(ctx context.Context) error {
	if len(w.plan.Waves) == 0 && !w.plan.aborted {
		if err := w.setMark(ctx, w.plan.name+proof.WavesMark, w.ID); err != nil {
			return err
		}
	}
	if err := w.takeUp(ctx); err != nil {
		return fmt.Errorf("finding the earlier waves: %w", err)
	}
	for {
		if err := w.await(ctx); err != nil || w.left == 0 {
			return err
		}
		if w.counts.Failed+w.awaited+w.unjudged > w.MaxFailed {
			return fmt.Errorf("the change may have failed on %d of the objects, whose shard is halted or has the ID as too old, so the waves can't go on: "+
				"check those appliances, and then use a new ID, or allow that many more failures", w.unjudged)
		}
		if err := w.commitUpTo(ctx, w.Waves[w.waveOf(w.reached()+1)].Size(w.counts.Objects)); err != nil {
			return err
		}
	}
}

// takeUp finds what earlier runs have done. If this one can store no record, neither could the earlier runs of its profile,
// so it takes the objects that no record has for the last wave.
func (w *waves) takeUp(ctx context.Context) error {
	if err := w.addOtherRuns(ctx); err != nil {
		return err
	}
	return w.log.add(ctx, func() (waveRecord, error) {
		r := waveRecord{Wave: w.lastWave() + 1}
		for i := 0; i < len(w.committed) && w.log.unwritable; i++ {
			if key := keyOfName(w.committed[i].object); w.log.waveOf[key] == 0 {
				r.Objects = append(r.Objects, key)
			}
		}
		return r, nil
	})
}

// addOtherRuns finds the objects of the plan that have committed, and that this run does not name. Their reports count too.
func (w *waves) addOtherRuns(ctx context.Context) error {
	if w.All || w.plan.isNew {
		return nil
	}
	named := slices.Sorted(slices.Values(w.Objects))
	others := filter(w.plan.targets(), func(e entry) bool { return !contains(named, e.Object) })
	var unknown error
	err := w.newJudge(w.plan).askAll(ctx, others, w.Client.Lookup, nil, func(s Status) {
		if unknown = cmp.Or(unknown, s.Cause); s.State == Committed {
			w.committed = append(w.committed, s.commit())
		} else if s.State == TooOld {
			w.unjudged++
		}
	})
	return cmp.Or(err, unknown)
}

// reached counts the objects that have the change, or may have it. One that has moved is no canary, and does not count.
func (w *waves) reached() int { return w.counts.Committed + w.counts.Unknown - w.counts.Unsent }

// waveOf returns the index of the first wave that has so many objects.
func (w *waves) waveOf(objects int) int {
	return slices.IndexFunc(w.Waves, func(wave Wave) bool { return wave.Size(w.counts.Objects) >= objects })
}

// lastWave returns the log's number of the last wave in which an object has committed. Those of runs without waves have 0.
func (w *waves) lastWave() (last int) {
	for _, c := range w.committed {
		last = max(last, int(w.log.waveOf[keyOfName(c.object)]))
	}
	return last
}

func (w *waves) inWave(object string) bool { return int(w.log.waveOf[keyOfName(object)]) == w.wave }

// isWhole reports whether the wave under way has all of its objects. It may not if a run was killed, or has brought wider waves.
func (w *waves) isWhole() bool {
	reached := w.reached()
	return w.left == 0 || reached == 0 || reached == w.Waves[w.waveOf(reached)].Size(w.counts.Objects)
}

func (w *waves) commitUpTo(ctx context.Context, size int) error {
	if w.counts.Wave = w.waveOf(size) + 1; w.isWhole() || w.wave == 0 {
		w.wave++
	}
	batch := size
	if w.Rate > 0 {
		batch = int(min(math.Ceil(w.Rate*checkEvery.Seconds()), float64(size)))
	}
	for {
		if err := w.commitInStages(ctx, min(size-w.reached(), batch)); err != nil {
			return err
		}
		if w.left == 0 || w.reached() >= size {
			return nil
		}
		if err := w.count(ctx); err != nil {
			return err
		}
	}
}

// await returns nil once the rollout may go on.
func (w *waves) await(ctx context.Context) error {
	c := &w.counts
	c.Wave, c.Waiting = w.waveOf(w.reached())+1, w.reached()+len(w.committed) > 0
	defer func() { c.Waiting = false }()
	if err := w.awaitReports(ctx); err != nil || !c.Waiting {
		return err
	}
	if w.reached() == c.Committed { // Otherwise this run's last wave may have only objects without a verdict.
		w.wave = w.lastWave()
	}
	if !w.isWhole() {
		return nil
	}
	if err := w.checkProven(); err != nil || w.Watch == 0 || w.log.watched[w.wave] {
		return err
	}
	if err := w.watch(ctx); err != nil {
		return err
	}
	if err := w.awaitReports(ctx); err != nil {
		return err
	}
	return w.log.add(ctx, func() (waveRecord, error) { return waveRecord{Wave: w.wave, Watched: true}, w.checkProven() })
}

// awaitReports returns once no more reports are to come, or none has come for the idle time-out.
// The silent then count as failed, since the change may have cut them off.
func (w *waves) awaitReports(ctx context.Context) error {
	c := &w.counts
	most := math.MinInt
	for heard, counted := w.Runtime.Elapsed(), false; ; counted = true {
		if err := w.pauseForReports(ctx, counted); err != nil {
			return err
		}
		if err := w.count(ctx); err != nil {
			return err
		}
		now := w.Runtime.Elapsed()
		if news := len(w.committed) - w.awaited - 2*c.Off; news > most { // A return is news, and so is the report that follows it.
			heard, most = now, news
		}
		if w.awaited == 0 || w.IdleTimeout > 0 && now-w.countTook-heard > w.IdleTimeout {
			break
		}
	}
	if c.Failed+w.awaited > w.MaxFailed {
		return w.stop(StopSilent)
	}
	return nil
}

// checkProven stops the rollout unless an appliance of the wave under way has applied the change.
func (w *waves) checkProven() error {
	reason := StopUnproven
	for s := range w.statuses {
		switch {
		case !w.inWave(s.Object):
		case s.Report == Applied:
			return nil
		case s.isAwaited():
			reason = StopSilent
		}
	}
	return w.stop(reason)
}

func (w *waves) stop(reason Stop) error {
	w.counts.Stopped = reason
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
	return w.count(ctx)
}

// count reads the reports, and stops the rollout if too many have failed.
func (w *waves) count(ctx context.Context) error {
	began, deleted := w.Runtime.Elapsed(), map[string]bool{}
	slices.SortFunc(w.committed, func(a, b commit) int { return strings.Compare(a.object, b.object) })
	listed, err := w.listReports(ctx, w.listed, func(head Head) {
		if head.Deleted {
			deleted[head.Object] = true
		}
	})
	if err == nil {
		w.listed, w.deleted = listed, deleted
		err = w.noteReturns(ctx)
	}
	if w.pollTook = w.Runtime.Elapsed() - began; err == nil {
		err = w.tally.readChanged(ctx, w.listed, w.committed, nil)
	}
	if err != nil {
		return fmt.Errorf("reading the reports: %w", err)
	}
	c, byReport := &w.counts, map[State]int{}
	w.awaited, c.RolledBack = 0, 0
	for s := range w.statuses {
		if s.isAwaited() {
			w.awaited++
		}
		if byReport[s.Report]++; s.RolledBack {
			c.RolledBack++
		}
	}
	c.Applied, c.Failed, c.Silent, c.Off, c.Held = byReport[Applied], byReport[Failed], byReport[Silent], byReport[Off], byReport[Held]
	w.countTook = w.Runtime.Elapsed() - began
	if w.progress(0); c.Failed > w.MaxFailed {
		return w.stop(StopFailed)
	}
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

// isAwaited reports whether a report on the object is still to come. None is for a deleted object, or from an agent that has
// reported on a later version. A later version alone excuses nobody, since the appliance may be cut off and never fetch it.
func (s *Status) isAwaited() bool {
	return !s.deleted && (s.weight == noAgent || s.weight == agentAwaited)
}
