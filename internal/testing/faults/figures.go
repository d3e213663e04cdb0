package faults

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// Figures come from the records. They are printed, and never decide whether a run passes.

// span is the time from an ID's first offer until its client had a verdict, or knew that it is too old to tell.
type span struct {
	client         uint32
	closed, tooOld bool
	start, end     int64
}

type timeline struct {
	spans []span
	// findings are each client's Opens and reads of old versions, in order.
	findings map[uint32][]check.Event
	shards   map[uint32]uint32 // of each client's last verdict
}

func newTimeline() *timeline {
	return &timeline{findings: map[uint32][]check.Event{}, shards: map[uint32]uint32{}}
}

func readTimeline(records []string) (*timeline, error) {
	t := newTimeline()
	offered := map[[16]byte]int64{}
	return t, check.Scan(records, func(e check.Event) {
		start, open := offered[e.ID]
		switch {
		case e.Client == auditorNumber:
			return
		case e.Op == check.Offer && !open:
			offered[e.ID] = e.Start
		case open && (e.IsVerdict() || e.Outcome == check.TooOld):
			if t.spans = append(t.spans, span{e.Client, e.Kind == check.Closure, !e.IsVerdict(), start, e.End}); e.IsVerdict() {
				t.shards[e.Client] = e.Shard
			}
			delete(offered, e.ID)
		}
		if e.Op == check.Learn || e.Op == check.Open && e.Outcome == check.Answered {
			t.findings[e.Client] = append(t.findings[e.Client], e)
		}
	})
}

// group picks clients by number.
type group func(uint32) bool

func everyone(uint32) bool { return true }

func (r *run) victim(client uint32) bool { return int(client) < r.victims }

func (r *run) bystander(client uint32) bool { return !r.victim(client) }

func (r *run) figure(label string, compute func(*timeline) string) {
	if r.ctx.Err() == nil {
		r.figures = append(r.figures, func(t *timeline) { fmt.Fprintf(r.Out, "%s: %s\n", label, compute(t)) })
	}
}

func (r *run) latency(label string, from, to int64, g group) {
	r.figure(label, func(t *timeline) string { return t.latency(from, to, g) })
}

// latencyOfNew leaves out the IDs that were offered earlier.
func (r *run) latencyOfNew(label string, from, to int64) {
	r.figure(label, func(t *timeline) string { return t.offeredSince(from).latency(from, to, everyone) })
}

func (t *timeline) offeredSince(from int64) *timeline {
	return &timeline{spans: slices.DeleteFunc(slices.Clone(t.spans), func(s span) bool { return s.start < from })}
}

// note is a figure that needs no record.
func (r *run) note(label, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	r.figure(label, func(*timeline) string { return text })
}

func (r *run) slowestSecond(label string, from, to int64, g group) {
	r.figure(label, func(t *timeline) string { return t.slowestSecond(from, to, g) })
}

func (r *run) doubts(label string, at int64, g group) {
	r.figure("time to a verdict "+label, func(t *timeline) string { return t.doubts(at, g) })
}

func (r *run) learning(from, to int64, g group) {
	r.figure("time to learn what committed", func(t *timeline) string { return t.learning(from, to, g) })
}

func (r *run) fences(label string, g group) {
	r.figure("fence advances of "+label, func(t *timeline) string { return t.fences(g) })
}

// latency is about the verdicts that came between two times.
func (t *timeline) latency(from, to int64, g group) string {
	var waits []int64
	closed, tooOld := 0, 0
	for _, s := range t.spans {
		switch {
		case s.end < from || s.end >= to || !g(s.client):
		case s.tooOld:
			tooOld++
		default:
			if waits = append(waits, s.end-s.start); s.closed {
				closed++
			}
		}
	}
	return fmt.Sprintf("%.0f verdicts/s, %d closed, %s%s", float64(len(waits))/time.Duration(to-from).Seconds(), closed, percentiles(waits), withoutVerdict(tooOld))
}

// slowestSecond is about the second, between two times, whose verdicts have the highest p99.
func (t *timeline) slowestSecond(from, to int64, g group) string {
	seconds := make([][]int64, (to-from)/1e9+1)
	for _, s := range t.spans {
		if s.end >= from && s.end < to && g(s.client) && !s.tooOld {
			i := (s.end - from) / 1e9
			seconds[i] = append(seconds[i], s.end-s.start)
		}
	}
	return percentiles(slices.MaxFunc(seconds, func(a, b []int64) int { return cmp.Compare(percentile(a, 99), percentile(b, 99)) }))
}

// doubts is about the IDs that had no verdict at a time.
func (t *timeline) doubts(at int64, g group) string {
	var waits []int64
	tooOld := 0
	for _, s := range t.spans {
		if s.start < at && s.end > at && g(s.client) {
			if waits = append(waits, s.end-at); s.tooOld {
				tooOld++
			}
		}
	}
	return fmt.Sprintf("%d in doubt, %s%s", len(waits), percentiles(waits), withoutVerdict(tooOld))
}

func withoutVerdict(tooOld int) string {
	if tooOld == 0 {
		return ""
	}
	return fmt.Sprintf("; %d got no verdict, as too old to tell", tooOld)
}

// learning is how long clients took to open a session, and to read what had committed without them.
func (t *timeline) learning(from, to int64, g group) string {
	var waits []int64
	found := 0
	for client, events := range t.findings {
		events = slices.DeleteFunc(slices.Clone(events), func(e check.Event) bool { return e.End < from || e.Start > to })
		if g(client) && len(events) > 0 {
			last := events[len(events)-1]
			if waits = append(waits, last.End-from); last.Op == check.Learn {
				found++
			}
		}
	}
	return fmt.Sprintf("%d clients, of which %d read commits that they had lost, %s", len(waits), found, percentiles(waits))
}

// fences is how far the fences moved after the clients' first sessions.
func (t *timeline) fences(g group) string {
	var total, most uint64
	for client, events := range t.findings {
		var moved uint64
		for _, e := range events {
			if g(client) && e.Op == check.Open {
				moved = e.Writer - events[0].Writer
			}
		}
		total, most = total+moved, max(most, moved)
	}
	return fmt.Sprintf("%d in all, at most %d on one object", total, most)
}

// percentile sorts the waits, and is 0 if there are none.
func percentile(waits []int64, percent int) int64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)*percent+99)/100-1]
}

func percentiles(waits []int64) string {
	if len(waits) == 0 {
		return "no samples"
	}
	at := func(percent int) float64 { return float64(percentile(waits, percent)) / 1e6 }
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms", at(50), at(99), at(100))
}
