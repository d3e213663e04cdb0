package health

import (
	"slices"
	"time"
)

// A window's figure is reached by badSamples of its last windowSamples. So one hiccup doesn't move it,
// while trouble that comes and goes, as lost packets do, needs to spoil only a fifth of the samples.
const windowSamples, badSamples = 30, 6

// window holds the worst delay of each recent interval that had one. An idle node's window stands still.
type window struct {
	samples [windowSamples]time.Duration
	added   int
	// figure is the sixth worst sample, or the best if there are fewer. It is 0 if there is none.
	figure time.Duration
}

// add takes an interval's worst delay, which is 0 if nothing was measured.
func (w *window) add(worst time.Duration) {
	if worst <= 0 {
		return
	}
	w.samples[w.added%windowSamples] = worst
	w.added++
	copied := w.samples
	sorted := copied[:min(w.added, windowSamples)]
	slices.Sort(sorted)
	w.figure = sorted[max(len(sorted)-badSamples, 0)]
}

// trusted returns the figure, or 0 while there are too few samples to judge by.
func (w *window) trusted() time.Duration {
	if w.added < badSamples {
		return 0
	}
	return w.figure
}
