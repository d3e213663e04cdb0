package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// untilCommit returns how long it takes until the load has made some more commits.
func (c *cluster) untilCommit(l *load, more int) time.Duration {
	began, before := c.Now(), l.commits
	must.Equal(c.t, c.RunUntil(5*time.Minute, func() bool { return l.commits >= before+more }), true)
	return c.Now() - began
}

func tookOver(limit, took time.Duration) error {
	if took <= limit {
		return nil
	}
	return fmt.Errorf("calls waited %v, which is over %v", took, limit)
}

func TestSecondFaultSoonAfterAPauseUnderLoadStallsNoCall(t *testing.T) {
	c := newBoundedCluster(t)
	const writers = 4
	l := c.startLoad(writers, 192<<10, 0)
	resume := c.c.process.Pause()
	c.RunFor(3 * time.Second)
	c.thinLinks(4 << 20)
	resume()
	c.RunFor(time.Second / 2)
	c.b.kill()
	known.Issue(t, "pause-under-load-stalls-calls", tookOver(time.Second, c.untilCommit(l, writers+1)))
}

func TestFailoverIsQuickWhenAllLinksAreSlow(t *testing.T) {
	c := newCluster(t)
	l := c.startLoad(1, 1, 0)
	c.setRoundTrip(2 * time.Second)
	c.untilCommit(l, 5)
	c.a.kill()
	known.Issue(t, "slow-failover-when-all-are-slow", tookOver(10*time.Second, c.untilCommit(l, 3)))
}
