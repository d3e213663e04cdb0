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
	// figure is reached by a fifth of the samples so far, trusted by badSamples of them, peak by two thirds as many, and suspected by a third.
	// The last three are 0 without badSamples.
	figure, trusted, peak, suspected time.Duration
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
	w.figure = sorted[len(sorted)*(windowSamples-badSamples)/windowSamples]
	if len(sorted) >= badSamples {
		w.trusted, w.peak, w.suspected = sorted[len(sorted)-badSamples], sorted[len(sorted)-badSamples*2/3], sorted[len(sorted)-badSamples/3]
	}
}
