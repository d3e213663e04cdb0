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
	}{{1000, 0}, {20_000, 0}, {30_000, time.Millisecond}, {50_000, 3 * time.Millisecond}, {160_000, 4 * time.Millisecond}, {1_000_000, 3 * time.Millisecond}, {5000, 0}, {100_000, 7 * time.Millisecond}} {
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

func TestLoopsAndTheLogCutALongRoundShortUnlessWritesAreSlow(t *testing.T) {
	const ms = time.Millisecond
	for write, want := range map[time.Duration][3]time.Duration{2 * ms: {7 * ms, 2 * ms, 5 * ms}, 11 * ms: {7 * ms, 6 * ms, 6 * ms}, time.Second: {8 * ms, 8 * ms, 8 * ms}} {
		clock := new(stoppedClock)
		pace := host.NewPace(clock, 0)
		for range 200 {
			clock.now += ms
			pace.NoteWrite(write)
			pace.Count(100, 0)
		}
		if got := [3]time.Duration{pace.Round(), pace.ReadRest(0), pace.SyncRest(0)}; got != want {
			t.Errorf("with writes of %v, the rounds of entries, reads and syncs are %v, want %v", write, got, want)
		}
	}
}

func TestTheRoundFollowsTheWritesOfASmallNode(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name             string
		cores, perSecond int
		write, round     time.Duration
	}{
		{"quick writes", 1, 2000, 2 * ms, 0},
		{"one core", 1, 1000, 3100 * time.Microsecond, 6 * ms},
		{"four cores", 4, 20_000, 4 * ms, 0},
		{"four cores that are short", 4, 20_000, 5600 * time.Microsecond, 3 * ms},
		{"a stalled disk", 1, 1000, time.Minute, 8 * ms},
		{"too few requests to gather", 1, 200, 4 * ms, 0},
	} {
		clock := new(stoppedClock)
		pace := host.NewPace(clock, 0)
		pace.Cores = c.cores
		for range 200 {
			clock.now += 10 * ms
			pace.NoteWrite(c.write)
			pace.Count(c.perSecond/100, 0)
		}
		if got := pace.Round(); got != c.round || pace.Busy() {
			t.Errorf("%s: the round is %v, want %v, and busy is %v", c.name, got, c.round, pace.Busy())
		}
	}
}
