package faults

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTooOldToTellIsNotCountedAsAVerdict(t *testing.T) {
	const ms = int64(time.Millisecond)
	sent, received := newTimeline(), newTimeline()
	sent.spans = []span{{end: 10 * ms}, {closed: true, end: 20 * ms}, {tooOld: true, end: 30 * ms}}
	var g digest
	g.pack(sent)
	g.unpack(received)
	const none = "; 1 got no verdict, as too old to tell"
	must.Equal(t, received.latency(0, 1000*ms, everyone), "2 verdicts/s, 1 closed, p50 10.0 ms, p99 20.0 ms, max 20.0 ms"+none)
	must.Equal(t, received.doubts(5*ms, everyone), "3 in doubt, p50 15.0 ms, p99 25.0 ms, max 25.0 ms"+none)
}

func TestSlowestSecondIsNotHiddenByTheOthers(t *testing.T) {
	line := newTimeline()
	for i := range int64(3000) {
		line.spans = append(line.spans, span{start: i*1e6 - 1e6, end: i * 1e6})
	}
	for range 20 {
		line.spans = append(line.spans, span{start: 1.4e9, end: 1.5e9})
	}
	if got, want := line.slowestSecond(0, 3e9, everyone), "p50 1.0 ms, p99 100.0 ms, max 100.0 ms"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
