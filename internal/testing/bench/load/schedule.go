package load

import (
	"context"
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"iter"
	"math/rand/v2"
	"time"
)

const (
	// maxLag is how late a call may start. A later one is counted as not started.
	maxLag = 3 * time.Second
	// tick is the shortest sleep of a busy schedule, since waking for each call would cost more than the call.
	// The calls that fall due meanwhile start together, and their wait counts as latency.
	tick = 500 * time.Microsecond
)

// RateChange gives a stream another rate, from some time after the start of the window.
type RateChange struct {
	At   time.Duration
	Rate float64
}

// HighestRate is the highest of a rate and its changes.
func HighestRate(rate float64, changes []RateChange) float64 {
	for _, change := range changes {
		rate = max(rate, change.Rate)
	}
	return rate
}

// arrivals yields the time at which each call of one of the stream's lanes is due, once that has come.
// Poisson arrivals of several lanes add up to Poisson arrivals. At a rate of 0, a call is always due.
func (s Stream) arrivals(ctx context.Context, r *Recorder, lanes int) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		w := r.window
		from, rate := w.From.Add(-w.Warmup), s.Rate
		if !SleepUntil(ctx, from) {
			return
		}
		for now := time.Now(); rate == 0; now = time.Now() {
			if !now.Before(w.Until()) || !yield(now) {
				return
			}
		}
		for _, change := range s.Changes {
			until := w.From.Add(change.At)
			if !poisson(ctx, r, rate/float64(lanes), from, until, yield) {
				return
			}
			from, rate = until, change.Rate
		}
		poisson(ctx, r, rate/float64(lanes), from, w.Until(), yield)
	}
}

// poisson yields the arrivals between two times, and records those that are too late to start. It reports whether it reached the end.
func poisson(ctx context.Context, r *Recorder, rate float64, due, until time.Time, yield func(time.Time) bool) bool {
	a := newAlarm()
	for {
		gap := rand.ExpFloat64() / rate
		if gap >= until.Sub(due).Seconds() {
			return true
		}
		due = due.Add(time.Duration(gap * float64(time.Second)))
		late, wake := time.Since(due), due
		if t := trial.Timer.Load(); t > 0 && late < 0 {
			a.sleep(max(-late, time.Duration(t)*time.Microsecond))
			late = 0
		}
		if late < 0 && rate > 1/tick.Seconds() {
			wake = due.Add(max(tick+late, 0))
		}
		switch {
		case late > maxLag:
			r.Record(due, NotStarted, nil)
		case late < 0 && !SleepUntil(ctx, wake) || !yield(due):
			return false
		}
	}
}

// SleepUntil reports whether the time came before the context ended. A time in the past has come.
func SleepUntil(ctx context.Context, t time.Time) bool {
	wait := time.Until(t)
	if wait <= 0 {
		return true
	}
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}
