package load

import (
	"errors"
	"fmt"
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Outcome is how a call ended.
type Outcome int

// The outcomes.
const (
	Done       Outcome = iota // committed, or read, and the answer was right
	Closed                    // proven never to commit, for a reason that may be true
	Unknown                   // still no verdict when the run ended
	Wrong                     // the answer contradicts an earlier one
	Failed                    // an error, with nothing sent
	NotStarted                // the load was too far behind its schedule
	outcomes
)

// Summary describes the calls of one kind.
//
// Done and PerSecond count the calls that ended inside the window. The other counts cover the
// warm-up too. Latency is that of every call that was due inside the window, whatever its outcome:
// one that got no answer, or never started, enters with the time that it had waited.
type Summary struct {
	PerSecond float64 `json:"per_s"`
	Latency
	Done       uint64 `json:"done"`
	Closed     uint64 `json:"closed"`
	Unknown    uint64 `json:"unknown"`
	Wrong      uint64 `json:"wrong"`
	Errors     uint64 `json:"errors"`
	NotStarted uint64 `json:"not_started"`
	// Problem explains the first wrong answer or, if there was none, the first other call that was not done.
	Problem   string     `json:"problem,omitempty"`
	Intervals []Interval `json:"intervals,omitempty"`
}

// Interval is one step of the window.
type Interval struct {
	At        float64 `json:"at_s"`
	PerSecond float64 `json:"per_s"`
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
	done    uint64
	latency *hdr.Histogram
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

// Record notes that a call has just ended. The cause says why it was not done, and may be nil.
func (r *Recorder) Record(due time.Time, outcome Outcome, cause error) {
	w := r.window
	started, ended := due.Sub(w.From), time.Since(w.From)
	micros := min(ended-started, longest).Microseconds()
	r.mu.Lock()
	defer r.mu.Unlock()
	if 0 <= started && started < w.Duration {
		_ = r.latency.RecordValue(micros) // in range
		_ = r.steps[started/w.Interval].latency.RecordValue(micros)
	}
	if outcome == Done {
		if ended < 0 || ended >= w.Duration {
			return
		}
		r.steps[ended/w.Interval].done++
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
		Done: c[Done], Closed: c[Closed], Unknown: c[Unknown], Wrong: c[Wrong], Errors: c[Failed], NotStarted: c[NotStarted],
	}
	if r.problem != nil {
		s.Problem = r.problem.Error()
	}
	for i, step := range r.steps {
		at := time.Duration(i) * w.Interval
		length := min(w.Interval, w.Duration-at)
		s.Intervals = append(s.Intervals, Interval{at.Seconds(), float64(step.done) / length.Seconds(), describe(step.latency, histograms)})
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
	for i, interval := range other.Intervals {
		s.Intervals[i].PerSecond += interval.PerSecond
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
	return s.Done > 0 && s.P99 < goal.Seconds()*1000 && s.Closed+s.Unknown+s.Wrong+s.Errors+s.NotStarted == 0
}

// String gives the figures on one line.
func (s Summary) String() string {
	return fmt.Sprintf("per_s=%.0f p50_ms=%.2f p99_ms=%.2f max_ms=%.1f closed=%d unknown=%d wrong=%d errors=%d not_started=%d",
		s.PerSecond, s.P50, s.P99, s.Max, s.Closed, s.Unknown, s.Wrong, s.Errors, s.NotStarted)
}
