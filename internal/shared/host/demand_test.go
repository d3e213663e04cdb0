package host

import (
	"math"
	"testing"
	"time"
)

func TestWaitsForACoreCountOnlyAsFarAsTheProcessorsWereBusy(t *testing.T) {
	const share, processors = 3, 12
	for _, c := range []struct {
		name                    string
		ran, queued, busy, want float64
	}{
		{"bursts on a machine that is a quarter idle", 2.2, 1, 9, 2.25},
		{"a full machine", 2.2, 1, 12, 3},
		{"others that fill it and give way", 1, 0.1, 12, 1.1},
		{"a quota that is used up on an idle machine", 3, 2, 3, 3},
		{"a thread that has ended", 1, -5, 12, 1},
	} {
		before := usage{at: time.Unix(100, 0), busy: 50, all: 100}
		now := usage{
			at: before.at.Add(time.Second), ran: time.Duration(c.ran * 1e9), queued: time.Duration(c.queued * 1e9),
			busy: before.busy + c.busy, all: before.all + processors,
		}
		if got := now.demandSince(before, share); math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: the demand is %v cores, want %v", c.name, got, c.want)
		}
		now.busy, now.all = 0, 0
		if got, want := now.demandSince(before, share), min(c.ran+max(c.queued, 0), share); math.Abs(got-want) > 1e-6 {
			t.Errorf("%s, where the system does not tell: the demand is %v cores, want %v", c.name, got, want)
		}
	}
}
