package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// The plan says only which waves a rollout has. Where a run stands follows from how many objects have committed, and whether it may
// go on follows from their reports. So a run on any machine takes up the same wave, and stops for the same failures.

const (
	// minPoll is the least pause between two counts of the reports. A count that took longer sets the pause.
	minPoll = 200 * time.Millisecond
	// checkEvery is how long a wave with a rate commits before it looks for failures.
	checkEvery = 5 * time.Second
)

// Wave is how many of a rollout's objects have the change when the wave ends, with those of the waves before.
// One field is set.
type Wave struct {
	Percent float64 `json:"percent,omitzero"`
	Objects int     `json:"objects,omitzero"`
}

// Size returns the wave's number of objects. A share is rounded up, so that no wave is empty.
func (w Wave) Size(objects int) int {
	const roundingError = 1e-9
	return min(max(w.Objects, int(math.Ceil(w.Percent*float64(objects)/100-roundingError)), 1), objects)
}

// String writes the wave as ParseWaves reads it.
func (w Wave) String() string {
	if w.Objects > 0 {
		return strconv.Itoa(w.Objects)
	}
	return strconv.FormatFloat(w.Percent, 'f', -1, 64) + "%"
}

// ParseWaves reads a list such as "5,10%,100%".
func ParseWaves(text string) ([]Wave, error) {
	var waves []Wave
	for item := range strings.SplitSeq(text, ",") {
		var w Wave
		var err error
		if number, isShare := strings.CutSuffix(strings.TrimSpace(item), "%"); isShare {
			w.Percent, err = strconv.ParseFloat(number, 64)
		} else {
			w.Objects, err = strconv.Atoi(number)
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither a share, such as 10%%, nor a number of objects", item)
		}
		waves = append(waves, w)
	}
	return waves, checkWaves(waves, 0)
}

func checkWaves(waves []Wave, maxFailed int) error {
	var most Wave
	for _, w := range waves {
		if !(w.Objects == 0 && w.Percent > most.Percent && w.Percent <= 100 || w.Percent == 0 && w.Objects > most.Objects && most.Percent < 100) {
			return errors.New("each wave includes those before it, so they must rise, from above 0 up to 100%")
		}
		most = Wave{max(most.Percent, w.Percent), max(most.Objects, w.Objects)}
	}
	switch {
	case len(waves) > 0 && most.Percent != 100:
		return errors.New("the last wave must be 100%")
	case maxFailed < 0 || maxFailed > 0 && len(waves) == 0:
		return errors.New("a limit on failures needs waves, and can't be negative")
	}
	return nil
}

// Stop is why a rollout in waves has not gone on, or has not ended well.
type Stop string

// The library's root package describes these.
const (
	StopFailed     Stop = "failed"
	StopSilent     Stop = "silent"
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
	tally    *tally
	statuses []Status // These are all the committed objects, as of the last count.
	reports  int      // This counts those of them of which an agent has been heard.
}

func (r *run) commitInWaves(ctx context.Context) error {
	w := &waves{run: r, tally: r.newTally()}
	err := w.commitAll(ctx)
	if err != nil && r.counts.Stopped == "" {
		r.counts.Stopped = StopUnfinished
	}
	for _, s := range w.statuses {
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
	if err := w.addOtherRuns(ctx); err != nil {
		return fmt.Errorf("finding the earlier waves: %w", err)
	}
	for {
		if w.reached()+len(w.committed) > 0 {
			if err := w.await(ctx); err != nil {
				return err
			}
		}
		if w.left == 0 {
			return nil
		}
		if err := w.commitUpTo(ctx, w.Waves[w.waveOf(w.reached()+1)].Size(w.counts.Objects)); err != nil {
			return err
		}
	}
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
			w.committed = append(w.committed, s)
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

func (w *waves) commitUpTo(ctx context.Context, size int) error {
	w.counts.Wave = w.waveOf(size) + 1
	batch := size
	if w.Rate > 0 {
		batch = int(min(math.Ceil(w.Rate*checkEvery.Seconds()), float64(size)))
	}
	for {
		if err := w.commitNext(ctx, min(size-w.reached(), batch)); err != nil {
			return err
		}
		if w.left == 0 || w.reached() >= size {
			return nil
		}
		if _, err := w.count(ctx); err != nil {
			return err
		}
	}
}

// await returns nil once the rollout may go on. When the idle time-out has passed, the silent count as failed,
// since a bad configuration may have cut them off. With no report at all, it never goes on.
func (w *waves) await(ctx context.Context) error {
	c := &w.counts
	c.Wave, c.Waiting = w.waveOf(w.reached())+1, true
	defer func() { c.Waiting = false }()
	for heard, news := w.Runtime.Elapsed(), 0; ; {
		began := w.Runtime.Elapsed()
		awaited, err := w.count(ctx)
		if err != nil {
			return err
		}
		now := w.Runtime.Elapsed()
		if sum := w.reports + c.Applied + c.Failed; sum > news { // An object's second agent is news too.
			heard, news = now, sum
		}
		if awaited == 0 || w.IdleTimeout > 0 && began-heard > w.IdleTimeout {
			if w.reports == 0 || c.Failed+awaited > w.MaxFailed {
				c.Stopped = StopSilent
				return errStopped
			}
			return nil
		}
		if !host.Sleep(ctx, w.Runtime, max(minPoll, now-began)) {
			return context.Cause(ctx)
		}
	}
}

// count reads the reports, and stops the rollout if too many have failed. It returns how many are still to come.
// None is to come for a deleted object, or from an agent that has skipped to a later version and reported on that.
// A later version alone excuses nobody, since the appliance may be cut off and never fetch it.
func (w *waves) count(ctx context.Context) (awaited int, err error) {
	slices.SortFunc(w.committed, func(a, b Status) int { return strings.Compare(a.Object, b.Object) })
	statuses := w.committed
	listed, err := w.listReports(ctx)
	if err == nil {
		err = w.tally.count(ctx, listed, statuses, nil)
	}
	if err != nil {
		return 0, fmt.Errorf("reading the reports: %w", err)
	}
	byReport := map[State]int{}
	w.reports = 0
	for _, s := range statuses {
		if byReport[s.Report]++; s.heard {
			w.reports++
		}
		if s.Report == Silent && !s.deleted && (!s.heard || s.lagging) {
			awaited++
		}
	}
	c := &w.counts
	w.statuses, c.Applied, c.Failed, c.Silent = statuses, byReport[Applied], byReport[Failed], byReport[Silent]
	w.progress(0)
	if c.Failed > w.MaxFailed {
		c.Stopped = StopFailed
		return awaited, errStopped
	}
	return awaited, nil
}
