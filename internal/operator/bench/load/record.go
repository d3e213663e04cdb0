package load

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Outcome is how a call ended.
type Outcome int

// The outcomes.
const (
	Done       Outcome = iota // committed, or read, and the answer was right
	Closed                    // proven never to commit, for a reason that may be true
	Unknown                   // still no verdict when the run, or the caller's patience, ended
	Wrong                     // the answer contradicts an earlier one
	Failed                    // an error, with nothing sent
	NotStarted                // the load was too far behind its schedule
	AllBusy                   // it was dropped, because an overload had every object in flight
	outcomes
)

// Summary describes the calls of one kind.
//
// Done and PerSecond count the calls that ended inside the window. The other counts cover the
// warm-up too. Latency is that of every call that was due inside the window, whatever its outcome:
// one that got no answer, or never started, enters with the time that it had waited. Only one that was dropped has none.
type Summary struct {
	PerSecond float64 `json:"per_s"`
	Latency
	Done       uint64 `json:"done"`
	Closed     uint64 `json:"closed"`
	Unknown    uint64 `json:"unknown"`
	Wrong      uint64 `json:"wrong"`
	Errors     uint64 `json:"errors"`
	NotStarted uint64 `json:"not_started"`
	AllBusy    uint64 `json:"all_busy,omitempty"`
	// Problem explains the first wrong answer or, if there was none, the first other call that was not done.
	Problem   string     `json:"problem,omitempty"`
	Intervals []Interval `json:"intervals,omitempty"`
}

// Interval is one step of the window.
type Interval struct {
	At float64 `json:"at_s"`
	// These count the calls that started, were done, and ended in any other way during the step, for each second.
	Started   float64 `json:"started_per_s"`
	PerSecond float64 `json:"per_s"`
	NotDone   float64 `json:"not_done_per_s"`
	// Latency is that of the calls that were due during the step.
	Latency
}

// Latency describes a distribution.
type Latency struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
	// Histogram is the whole distribution, in microseconds, in HdrHistogram's compressed encoding.
	Histogram string `json:"histogram,omitempty"`
}

// Recorder collects calls from any number of goroutines.
type Recorder struct {
	window Window

	mu      sync.Mutex
	counts  [outcomes]uint64
	problem error
	latency *hdr.Histogram
	steps   []step
}

type step struct {
	started       atomic.Uint64
	done, notDone uint64
	latency       *hdr.Histogram
}

const longest = time.Hour // a longer latency is recorded as this

// NewRecorder makes a recorder for one window.
func NewRecorder(w Window) *Recorder {
	r := &Recorder{window: w, latency: hdr.New(1, longest.Microseconds(), 3)}
	for at := time.Duration(0); at < w.Duration; at += w.Interval {
		r.steps = append(r.steps, step{latency: hdr.New(1, longest.Microseconds(), 2)})
	}
	return r
}

// noteStart counts a call that starts now.
func (r *Recorder) noteStart() {
	if at := time.Since(r.window.From); 0 <= at && at < r.window.Duration {
		r.steps[at/r.window.Interval].started.Add(1)
	}
}

// Record notes that a call has just ended. The cause says why it was not done, and may be nil.
func (r *Recorder) Record(due time.Time, outcome Outcome, cause error) {
	w := r.window
	started, ended := due.Sub(w.From), time.Since(w.From)
	micros := min(ended-started, longest).Microseconds()
	r.mu.Lock()
	defer r.mu.Unlock()
	if 0 <= started && started < w.Duration && outcome != AllBusy {
		_ = r.latency.RecordValue(micros) // in range
		_ = r.steps[started/w.Interval].latency.RecordValue(micros)
	}
	switch inside := 0 <= ended && ended < w.Duration; {
	case inside && outcome == Done:
		r.steps[ended/w.Interval].done++
	case inside:
		r.steps[ended/w.Interval].notDone++
	case outcome == Done:
		return
	}
	if r.counts[outcome]++; r.problem == nil || outcome == Wrong && r.counts[Wrong] == 1 {
		r.problem = cause
	}
}

// Summary describes what was recorded. Only one that has its histograms can be merged.
func (r *Recorder) Summary(histograms bool) Summary {
	r.mu.Lock()
	defer r.mu.Unlock()
	w, c := r.window, r.counts
	s := Summary{
		PerSecond: float64(c[Done]) / w.Duration.Seconds(), Latency: describe(r.latency, histograms),
		Done: c[Done], Closed: c[Closed], Unknown: c[Unknown], Wrong: c[Wrong], Errors: c[Failed], NotStarted: c[NotStarted], AllBusy: c[AllBusy],
	}
	if r.problem != nil {
		s.Problem = r.problem.Error()
	}
	for i := range r.steps {
		step, at := &r.steps[i], time.Duration(i)*w.Interval
		seconds := min(w.Interval, w.Duration-at).Seconds()
		s.Intervals = append(s.Intervals, Interval{
			At: at.Seconds(), Started: float64(step.started.Load()) / seconds, PerSecond: float64(step.done) / seconds,
			NotDone: float64(step.notDone) / seconds, Latency: describe(step.latency, histograms),
		})
	}
	return s
}

func describe(h *hdr.Histogram, encoded bool) Latency {
	ms := func(percentile float64) float64 { return float64(h.ValueAtQuantile(percentile)) / 1000 }
	l := Latency{P50: ms(50), P99: ms(99), P999: ms(99.9), Max: float64(h.Max()) / 1000}
	if encoded {
		text, _ := h.Encode(hdr.V2CompressedEncodingCookieBase) // fails only for another cookie
		l.Histogram = string(text)
	}
	return l
}

// Add merges in the summary of another process that had the same window.
func (s *Summary) Add(other Summary) error {
	if len(s.Intervals) != len(other.Intervals) {
		return errors.New("the parts have different intervals")
	}
	if s.Problem == "" || s.Wrong == 0 && other.Wrong > 0 {
		s.Problem = other.Problem
	}
	s.PerSecond += other.PerSecond
	s.Done += other.Done
	s.Closed += other.Closed
	s.Unknown += other.Unknown
	s.Wrong += other.Wrong
	s.Errors += other.Errors
	s.NotStarted += other.NotStarted
	s.AllBusy += other.AllBusy
	for i, interval := range other.Intervals {
		s.Intervals[i].Started += interval.Started
		s.Intervals[i].PerSecond += interval.PerSecond
		s.Intervals[i].NotDone += interval.NotDone
		if err := s.Intervals[i].add(interval.Latency); err != nil {
			return err
		}
	}
	return s.add(other.Latency)
}

func (l *Latency) add(other Latency) error {
	if l.Histogram == "" || other.Histogram == "" {
		return errors.New("a part has no histogram")
	}
	sum, err1 := hdr.Decode([]byte(l.Histogram))
	more, err2 := hdr.Decode([]byte(other.Histogram))
	if err := errors.Join(err1, err2); err != nil {
		return fmt.Errorf("a part's histogram is damaged: %w", err)
	}
	sum.Merge(more)
	*l = describe(sum, true)
	return nil
}

// Meets reports whether every call was done, with a 99th percentile under the goal.
func (s Summary) Meets(goal time.Duration) bool {
	return s.Done > 0 && s.P99 < goal.Seconds()*1000 && s.Closed+s.Unknown+s.Wrong+s.Errors+s.NotStarted+s.AllBusy == 0
}

// String gives the figures on one line.
func (s Summary) String() string {
	text := fmt.Sprintf("per_s=%.0f p50_ms=%.2f p99_ms=%.2f max_ms=%.1f closed=%d unknown=%d wrong=%d errors=%d not_started=%d",
		s.PerSecond, s.P50, s.P99, s.Max, s.Closed, s.Unknown, s.Wrong, s.Errors, s.NotStarted)
	if s.AllBusy > 0 {
		text += fmt.Sprintf(" all_busy=%d", s.AllBusy)
	}
	return text
}

// Series is a table with a line for each interval.
func (s Summary) Series() string {
	var b strings.Builder
	b.WriteString("at_s started/s  done/s not_done/s p50_ms p99_ms\n")
	for _, i := range s.Intervals {
		fmt.Fprintf(&b, "%4g %9.0f %7.0f %10.0f %6.1f %6.1f\n", i.At, i.Started, i.PerSecond, i.NotDone, i.P50, i.P99)
	}
	return b.String()
}
