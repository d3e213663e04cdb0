package scenario

import (
	"fmt"
	"testing"
	"time"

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

// After the second fault no majority has what the paused node missed, so calls must wait for that to cross the link.
// They may wait half as long again.
func TestASecondFaultSoonAfterAPauseStallsCallsOnlyForTheBytesMissed(t *testing.T) {
	const writers, size, rate = 4, 192 << 10, 4 << 20
	c := newBoundedCluster(t)
	l := c.startLoad(writers, size, 0)
	resume := c.c.process.Pause()
	c.RunFor(3 * time.Second)
	c.thinLinks(rate)
	resume()
	c.RunFor(time.Second / 2)
	c.b.kill()
	crossing := time.Duration(l.commits+2*writers) * size * time.Second / rate
	must.Equal(t, tookOver(crossing*3/2, c.untilCommit(l, writers+1)), nil)
}

// A failover needs a stretched time-out and six round trips: one for the pre-vote, three for the votes and their anchors,
// and two for the first entry. Each commit then needs two and a half. Calls may wait half as long again.
func TestAFailoverOnSlowLinksTakesLittleMoreThanItsRoundTrips(t *testing.T) {
	const trip, timeout, commits = 2 * time.Second, 4800 * time.Millisecond, 3
	c := newCluster(t)
	l := c.startLoad(1, 1, 0)
	c.setRoundTrip(trip)
	c.untilCommit(l, 5)
	c.a.kill()
	least := timeout + 6*trip + commits*trip*5/2
	first := c.untilCommit(l, 1)
	must.Equal(t, tookOver(35*time.Second, first), nil) // The manual promises this.
	must.Equal(t, tookOver(least*3/2, first+c.untilCommit(l, commits-1)), nil)
}
