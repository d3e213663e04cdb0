package anchor

import (
	"testing"
	"time"
)

func TestOnlyACrowdedAnchorWaits(t *testing.T) {
	var p pace
	var now time.Duration
	for _, step := range []struct {
		name              string
		gap               time.Duration
		requests, callers int
		want              time.Duration
	}{
		{"three busy nodes", time.Millisecond, 3, 3, 0},
		{"many quiet nodes", 10 * time.Millisecond, 3, 24, 0},
		{"many busy nodes", time.Millisecond, 2, 12, crowdedRound},
		{"the same, in rounds", crowdedRound, 4, 12, crowdedRound},
		{"quiet again", time.Second, 3, 12, 0},
	} {
		var got time.Duration
		for range 200 {
			now += step.gap
			got = p.round(now, step.requests, step.callers)
		}
		if got != step.want {
			t.Errorf("%s: the round is %v, want %v", step.name, got, step.want)
		}
	}
}
