package host_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// stoppedClock is a Runtime whose monotonic time moves only when a test moves it.
type stoppedClock struct {
	host.Runtime
	now time.Duration
}

func (c *stoppedClock) Elapsed() time.Duration { return c.now }

func TestTheRoundFollowsTheLoad(t *testing.T) {
	clock := new(stoppedClock)
	pace := host.NewPace(clock, 0)
	for _, step := range []struct {
		perSecond int
		round     time.Duration
	}{{1000, 0}, {20_000, 0}, {30_000, time.Millisecond}, {50_000, 3 * time.Millisecond}, {1_000_000, 5 * time.Millisecond}, {5000, 0}, {100_000, 5 * time.Millisecond}} {
		for range 200 {
			clock.now += time.Millisecond
			pace.Count(step.perSecond/2000, step.perSecond/250) // Half of the load is reads.
		}
		if got := pace.Round(); got != step.round {
			t.Errorf("at %d requests a second the round is %v, want %v", step.perSecond, got, step.round)
		}
	}
	clock.now += time.Minute
	if pace.Count(1, 0); pace.Round() != 0 {
		t.Errorf("after a quiet minute the round is %v", pace.Round())
	}
}
