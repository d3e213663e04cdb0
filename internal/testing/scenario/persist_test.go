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
