package e2e

import (
	"context"
	"sync"
	"time"
)

// stallMeter measures how long the host has kept the test's own process from running.
type stallMeter struct {
	mu      sync.Mutex
	ran     time.Time // The process last ran at this time.
	stalled time.Duration
}

// A gap between two ticks is a stall if it is longer than shortestStall.
const stallTick, shortestStall = 5 * time.Millisecond, 50 * time.Millisecond

func meterStalls(ctx context.Context) *stallMeter {
	m := &stallMeter{ran: time.Now()}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(stallTick) {
			m.total()
		}
	}()
	return m
}

// total returns the sum of the stalls so far.
func (m *stallMeter) total() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(m.ran); gap > shortestStall {
		m.stalled += gap
	}
	m.ran = now
	return m.stalled
}
