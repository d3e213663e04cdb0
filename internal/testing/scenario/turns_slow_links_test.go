package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// slowSize takes a slowWriter 7 s in either direction.
const slowSize = 128 << 10

func updateOfSlowSize(ctx context.Context, k *client) error {
	return committed(k.Update(ctx, object, []byte("change"), func(ledgerlock.Value) ([]byte, error) { return make([]byte, slowSize), nil }))
}

func TestUpdateOnASlowLinkGetsItsTurn(t *testing.T) {
	c := newCluster(t)
	k := c.slowWriter(slowSize, "a")
	c.contend("near", 0, putEvery(2*time.Second))
	must.Equal(t, k.writesWithin(40*time.Second, updateOfSlowSize), nil)
}

func TestAWriterWhoseDownloadAndUploadAreBothSlowGetsItsTurn(t *testing.T) {
	loop := func(ctx context.Context, k *client) error {
		for {
			value, err := k.Get(ctx, object)
			if err != nil {
				return err
			}
			if v, err := k.Commit(ctx, object, value.Head(), make([]byte, slowSize)); v.Outcome != ledgerlock.Closed {
				return committed(v, err)
			}
		}
	}
	for name, write := range map[string]wayOfWriting{"Update": updateOfSlowSize, "a loop of Commit": loop} {
		for _, node := range []string{"a", "b"} { // The second forwards.
			t.Run(fmt.Sprint(name, " at ", node), func(t *testing.T) {
				c := newCluster(t)
				k := c.slowWriter(slowSize, node)
				near := c.contend("near", 0, func(ctx context.Context, k *client) error {
					host.Sleep(ctx, k.process, time.Second)
					return putOfSize(slowSize)(ctx, k)
				})
				began := c.Now()
				must.Equal(t, k.writesWithin(90*time.Second, write), nil)
				took := c.Now() - began
				c.RunFor(2 * time.Second)
				t.Logf("it took %s, and the near writer waited up to %s", took, slices.Max(near.took)-time.Second)
				c.nobodyStarves([]*contender{near}, 15*time.Second+pb.MaxTurn)
			})
		}
	}
}

func TestASlowTransferThatStopsKeepsItsTurnNoLongerThanAFrozenWriter(t *testing.T) {
	c := newCluster(t)
	k := c.slowWriter(slowSize, "a")
	near := c.contend("near", 0, putEvery(moment))
	k.process.Go(func() { _ = updateOfSlowSize(k.process.Context(), k) })
	must.Equal(t, c.RunUntil(time.Minute, func() bool { return len(near.took) > 0 && c.Now()-near.since > pb.MaxTurn+time.Second }), true)
	for _, node := range c.nodes {
		c.Cut(k.Machine, node.Machine)
	}
	commits := len(near.took)
	must.Equal(t, c.RunUntil(pb.MaxTurn+moment, func() bool { return len(near.took) > commits }), true)
}

// An upload takes 0.6 s. A node reads none of the small one until all of it has come, since it fits in one record of TLS.
func TestALoopOfCommitWithSmallUploadsGetsItsTurn(t *testing.T) {
	loopWith := func(size int) error {
		c := newCluster(t).overTLS()
		k := c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state"))
		k.Delay, k.DialTime = 40*time.Millisecond, 40*time.Millisecond
		k.limitRate(size * 10 / 6)
		must.Equal(t, k.writesWithin(patience, putOfSize(1)), nil)
		c.contend("near", 0, putEvery(30*time.Millisecond))
		return k.writesWithin(20*time.Second, func(ctx context.Context, k *client) error {
			for {
				head, err := k.Head(ctx, object)
				if err != nil {
					return err
				}
				if v, err := k.Commit(ctx, object, head, make([]byte, size)); v.Outcome != ledgerlock.Closed {
					return committed(v, err)
				}
			}
		})
	}
	must.Equal(t, loopWith(100_000), nil)
	must.Equal(t, loopWith(14_000), nil)
}
