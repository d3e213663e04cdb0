package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The request is sealed under the shard's old keys, just before the control group is back, and is five seconds on its way.
func TestAShardThatCatchesUpOnScheduledRotationsClosesNoYoungRequest(t *testing.T) {
	const period = 20 * time.Second
	for name, away := range map[string]time.Duration{"one is late": 2*period - 3*time.Second, "two are missed": 2 * period, "it is overdue": 7 * period} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithControlApart(t, period)
			heal := c.nodes[3].part(c.a, c.b, c.c)
			c.RunFor(away - c.Now() + time.Second)
			k := c.newClient()
			session := k.open()
			request := get(k, func(ctx context.Context) (*ledgerlock.Request, error) {
				return session.Prepare(ctx, session.Head(), []byte("v1"))
			})
			heal()
			c.RunFor(5 * time.Second)
			v := c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Submit(ctx, request) }), "v1")

			c.RunFor(period/2 - 2*time.Second)
			must.Equal(t, c.ends(k.put("v2"), "v2").Receipt.KeyGeneration > v.Receipt.KeyGeneration, true)
		})
	}
}

func TestAnAdminsRotationDoesNotWaitForAShardsRest(t *testing.T) {
	const period = time.Minute
	c := newClusterWithControlApart(t, period)
	heal := c.nodes[3].part(c.a, c.b, c.c)
	c.RunFor(2*period + time.Second)
	heal()
	c.RunFor(3 * time.Second)
	must.Equal(t, c.rotate(false), 4)
}

func TestAnAdminsRotationDoesNotWaitAfterTheControlGroupChangesItsLeader(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards[1].Members = []*pb.Member{{Replica: 3, Node: 3}} })
	c.rotate(false)
	k := c.newClientOf([]string{"b"}, adminID, c.NewDisk("state"))
	rotated := begin(k, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return k.Admin().RotateKeys(ctx, false)
	})
	c.RunFor(moment) // The shard has just rotated, so it puts this rotation off for a little.
	c.a.kill()
	must.Equal(t, must.Get(rotated.wait()), 3)
}
