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

// Each write that is left in doubt comes back as a Resolve, so those keep an overload going.
func TestAnOverloadLeavesNoRareImpatientWriterInDoubt(t *testing.T) {
	c := newCluster(t)
	crowd := c.newImpatientClient("crowd", c.a, time.Second) // The first connection never waits.
	get(crowd.client, crowd.NewID)
	k := c.newImpatientClient("rare", c.a, time.Second)
	put := func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, k.Name, nil) }
	get(k.client, put)
	c.fallBehind(2 * time.Second)
	var broken error
	for range 3 {
		c.a.status() // Its loop wakes up, and measures its queue.
		k.process.Go(func() {
			_ = k.within(k.timeout, true, func(ctx context.Context, _ *client) error { // A refusal would be right.
				v, err := put(ctx)
				if broken = nil; err == nil && v.Outcome == ledgerlock.Unknown {
					broken = fmt.Errorf("the write was sent into the overload: %w", v.Cause)
				}
				return err
			})
		})
		c.RunFor(2 * patience)
	}
	c.fallBehind(0)
	must.Equal(t, broken, nil)
	c.RunFor(time.Second)
	must.Equal(t, get(k.client, put).Outcome, ledgerlock.Committed)
}

func TestAnOverloadLeavesNoWriterInDoubtThatCancelsWithoutADeadline(t *testing.T) {
	c := newCluster(t).overTLS()
	crowd := c.newImpatientClient("crowd", c.a, time.Second)
	get(crowd.client, crowd.NewID)
	k := c.newImpatientClient("rare", c.a, time.Second)
	put := func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, k.Name, nil) }
	get(k.client, put)
	c.fallBehind(2 * time.Second)
	var broken error
	for range 3 {
		c.a.status()
		ctx, cancel := context.WithCancel(context.Background())
		k.process.Go(func() {
			v, err := put(ctx)
			if broken = nil; err == nil && v.Outcome == ledgerlock.Unknown {
				broken = fmt.Errorf("the write was sent into the overload: %w", v.Cause)
			}
		})
		c.RunFor(time.Second)
		cancel()
		c.RunFor(2 * patience)
	}
	c.fallBehind(0)
	must.Equal(t, broken, nil)
}

func TestAStarvedNodeGetsNoNewHandshakes(t *testing.T) {
	c := newCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "a")
	c.ends(k.put("v1"), "v1")
	before := len(k.addresses)
	resume := []func(){c.a.process.Pause(), c.b.process.Pause(), c.c.process.Pause()} // They share a host that gives them no time for a while.
	write := k.put("v2")
	c.RunFor(3 * time.Second)
	for _, r := range resume {
		r()
	}
	c.ends(write, "v2")
	var broken error
	if more := len(k.addresses) - before; more > 0 {
		broken = fmt.Errorf("the client has dialed %d more times", more)
	}
	known.Issue(t, "starved-nodes-get-new-handshakes", broken)
}
