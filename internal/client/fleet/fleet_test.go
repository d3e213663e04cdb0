package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sleeper is a clock that only its sleeps advance.
type sleeper struct {
	host.Runtime
	host.Signal
	now time.Duration
}

func (s *sleeper) Elapsed() time.Duration { return s.now }
func (s *sleeper) NewSignal() host.Signal { return s }

func (s *sleeper) Wait(_ context.Context, d time.Duration) bool {
	s.now += d
	return false
}

func TestAListingKeepsToItsPaceForALimitedTime(t *testing.T) {
	for _, c := range []struct {
		rate  float64
		names int
		takes time.Duration
	}{{0, 3000, 0}, {1000, 9, 0}, {1000, 3000, 3 * time.Second}, {1000, 60_000, maxPaced}} {
		clock, pace := new(sleeper), newListPace(c.rate, 0)
		for range c.names {
			must.Equal(t, pace.step(t.Context(), clock), true)
		}
		must.Equal(t, clock.now, c.takes)
	}
}
