package replica

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type settableClock struct {
	host.Runtime
	now time.Duration
}

func (c *settableClock) Elapsed() time.Duration { return c.now }

func TestALeaderWaitsForAFollowerOnlyUntilItsCreditIsSpent(t *testing.T) {
	m, _ := soleVoter(new(pb.ShardInfo), 2)
	clock := new(settableClock)
	m.Runtime, m.ElectionTimeout, m.Timeout = clock, time.Second, func() time.Duration { return time.Second }
	m.term, m.tail.base.Index = 1, 1 // The follower has nothing, so it is behind the start of the tail.
	m.throttle.inStep, m.throttle.credit = []uint64{2}, time.Second

	clock.now = time.Second - time.Millisecond
	must.Equal(t, m.throttle.throttled(), true)
	clock.now = time.Second
	must.Equal(t, m.throttle.throttled(), false)
}
