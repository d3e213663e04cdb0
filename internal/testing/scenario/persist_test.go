package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestDistantCompareAndCommitGetsItsTurn(t *testing.T) {
	for name, write := range map[string]wayOfWriting{"Commit": byCommit, "session": bySession} {
		for node, roundTrip := range map[string]time.Duration{"a": 120 * time.Millisecond, "b": 600 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " at ", roundTrip), func(t *testing.T) {
				c := newCluster(t)
				near := c.contend("near", 0, putEvery(20*time.Millisecond))
				k := c.newClientOf([]string{node}, applianceID, c.NewDisk("state"))
				k.Delay, k.DialTime = roundTrip, roundTrip
				for range 3 {
					began := c.Now()
					must.Equal(t, k.writesWithin(30*time.Second, write), nil)
					must.Equal(t, c.Now()-began <= 12*roundTrip, true)
				}
				c.nobodyStarves([]*contender{near}, 4*roundTrip)
			})
		}
	}
}

func TestCommitsThatAreNotTriedAgainHoldNobodyUp(t *testing.T) {
	c := newCluster(t)
	c.contend("near", 0, putEvery(20*time.Millisecond))
	far := c.contend("far", 120*time.Millisecond, func(ctx context.Context, k *client) error {
		host.Sleep(ctx, k.process, time.Second)
		_, err := k.Commit(ctx, object, ledgerlock.Head{}, nil)
		return err
	})
	c.RunFor(5 * time.Second)
	must.Equal(t, len(far.took) >= 3, true)
	must.Equal(t, c.a.figures().Turns, 0)
}

// standBy starts eight clients that each repeat a write, with a pause before it.
func (c *cluster) standBy(pause time.Duration, write wayOfWriting) {
	for i := range 8 {
		c.contend(fmt.Sprint("standby-", i), 0, func(ctx context.Context, k *client) error {
			host.Sleep(ctx, k.process, pause)
			return write(ctx, k)
		})
	}
}

func commitOn(expected ledgerlock.Head) wayOfWriting {
	return func(ctx context.Context, k *client) error {
		_, err := k.Commit(ctx, object, expected, []byte("mine"))
		return err
	}
}

// Each standby tries to create an object that exists, so none of them can ever win.
func TestCommitsThatAreAlwaysClosedDoNotHoldUpTheOwner(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	for range 8 {
		k := c.newLoggedClient(c.NewDisk("state"), "a").client
		begin(k, func(ctx context.Context) (bool, error) {
			for host.Sleep(ctx, k.process, 80*time.Millisecond) {
				_, _ = k.Commit(ctx, object, ledgerlock.Head{}, []byte("mine"))
			}
			return true, nil
		})
	}
	c.RunFor(time.Second)
	owner, began := c.newClient(), c.Now()
	for version := 2; version <= 6; version++ {
		name := fmt.Sprint("v", version)
		c.ends(owner.put(name), name)
		c.RunFor(200 * time.Millisecond)
	}
	must.Equal(t, c.Now()-began-time.Second <= 20*moment, true)
}

// The two owners race, so the object has a line, in which each standby could take a brief turn too.
func TestCallersThatCannotUseATurnTakeNone(t *testing.T) {
	readAndCommit := func(ctx context.Context, k *client) error {
		head, err := k.Head(ctx, object)
		if err != nil {
			return err
		}
		return commitOn(head)(ctx, k)
	}
	workInSession := func(ctx context.Context, k *client) error {
		s, err := k.Open(ctx, object)
		if err == nil {
			host.Sleep(ctx, k.process, 600*time.Millisecond)
			_, err = s.Commit(ctx, s.Head(), []byte("mine"))
		}
		return err
	}
	for name, test := range map[string]struct {
		pause time.Duration
		write wayOfWriting
	}{
		"an old head":                {80 * time.Millisecond, commitOn(ledgerlock.Head{})},
		"an old head at once":        {4 * time.Millisecond, commitOn(ledgerlock.Head{})},
		"a head to come":             {4 * time.Millisecond, commitOn(ledgerlock.Head{Version: 1 << 30})},
		"a session that works first": {0, workInSession},
		"backing off":                {80 * time.Millisecond, readAndCommit},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 1)
			owners := []*contender{c.contend("one", 0, byPut), c.contend("other", 0, byPut)}
			c.standBy(test.pause, test.write)
			c.RunFor(time.Second) // Each standby's first closure may hold the object.
			for _, k := range owners {
				k.took = nil
			}
			c.RunFor(time.Second)
			for _, k := range owners {
				if k.err != nil || len(k.took) < 20 {
					t.Errorf("%s made %d writes in a second, the slowest in %v; its error is %v", k.Name, len(k.took), k.slowest(), k.err)
				}
			}
		})
	}
}
