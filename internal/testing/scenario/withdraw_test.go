package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func byGet(ctx context.Context, k *client) error {
	_, err := k.Get(ctx, object)
	return err
}

func TestReadThatWasGivenUpIsNotAnswered(t *testing.T) {
	const size = 256 << 10
	for name, giveUp := range map[string]func(*client){
		"timed out": func(k *client) { must.Equal(t, k.writesWithin(moment/2, byGet) != nil, true) },
		"connection ended": func(k *client) {
			k.process.Go(func() { _ = byGet(k.process.Context(), k) })
			k.cluster.RunFor(moment / 2)
			k.process.Kill()
		},
	} {
		c := newCluster(t).overTLS()
		c.ends(c.newClient().put(strings.Repeat("x", size)), "v1")
		k := c.newClientOf([]string{"b"}, applianceID, c.NewDisk("state"))
		k.open()
		sent := c.countBytes(func(p *machine.Pipe) bool { return p.To == k.process || p.From == c.a.process && p.To == c.b.process })
		release := c.holdPipes(func(p *machine.Pipe) bool { return p.From == c.b.process && p.To == c.a.process })
		giveUp(k)
		c.RunFor(moment / 2)
		release()
		if c.RunFor(patience); *sent >= size {
			t.Errorf("%s: the nodes have sent %d bytes for a caller that had given up", name, *sent)
		}
	}
}

// The crowd takes far longer than a client waits before it sends a request again.
func TestCrowdOfLongReadsIsServedOnce(t *testing.T) {
	const size, reads = 32 << 10, 400
	c := newCluster(t)
	c.ends(c.newClient().put(strings.Repeat("x", size)), "v1")
	k := c.newClient()
	must.Equal(t, k.writesWithin(patience, byGet), nil)
	k.limitRate(size * reads / 20)
	sent := c.countBytes(func(p *machine.Pipe) bool { return p.To == k.process })
	must.Equal(t, k.writesWithin(30*time.Second, func(ctx context.Context, k *client) (failure error) {
		group := host.NewGroup(k.process)
		for range reads {
			group.Go(func() {
				if err := byGet(ctx, k); err != nil {
					failure = err
				}
			})
		}
		group.Wait()
		return failure
	}), nil)
	c.RunFor(5 * time.Second)
	if *sent > size*reads*5/4 {
		t.Errorf("%d reads have brought %d replies", reads, *sent/size)
	}
}
