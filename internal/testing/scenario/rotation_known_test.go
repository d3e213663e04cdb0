package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestACallerInDoubtDoesNotWaitBehindAllNewWork(t *testing.T) {
	const bound = 30 * time.Second
	c := newCluster(t).overTLS()
	crowd := c.newImpatientClient("crowd", c.a, time.Second) // The first connection stands in for the crowd, and never waits.
	get(crowd.client, crowd.NewID)
	k := c.newImpatientClient("doubter", c.a, 10*time.Second)
	id := get(k.client, k.NewID)
	c.fallBehind(bound + time.Second)
	c.a.status() // Its loop wakes up, and measures its queue.
	c.RunFor(2 * time.Second)
	began, verdict := c.Now(), ledgerlock.Verdict{}
	k.process.Go(func() {
		for verdict.Outcome != ledgerlock.Closed {
			_ = k.within(k.timeout, true, func(ctx context.Context, _ *client) (err error) { // It asks again after a time-out.
				verdict, err = k.Resolve(ctx, k.Name, id)
				return err
			})
		}
	})
	must.Equal(t, c.RunUntil(3*bound, func() bool { return verdict.Outcome == ledgerlock.Closed }), true)
	var broken error
	if waited := c.Now() - began; waited > bound {
		broken = fmt.Errorf("the caller waited %v for a verdict", waited)
	}
	c.fallBehind(0)
	known.Issue(t, "starved-nodes-leave-callers-in-doubt", broken)
}
