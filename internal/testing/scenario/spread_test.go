package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// crowdWithout returns idle clients of a profile, which have connected while a node was down. That node has then started.
func (c *cluster) crowdWithout(node *server, size int, profile ...string) (crowd []*dialLog) {
	node.kill()
	c.RunFor(2 * time.Second) // Its last report of room no longer counts.
	for range size {
		k := c.newLoggedClient(c.NewDisk("state"), profile...)
		k.reads(object, 1, 0)
		k.addresses, k.times = nil, nil
		crowd = append(crowd, k)
	}
	node.start()
	return crowd
}

func TestIdleClientsSpreadOutAtAPaceWhenANodeReturns(t *testing.T) {
	const clients, perSecond = 180, 20 // The node has that many handshakes to spare.
	c := newCluster(t)
	crowd := c.crowdWithout(c.c, clients, "a", "b", "c")
	dials := func() (times []time.Duration) {
		for _, k := range crowd {
			if i := slices.Index(k.addresses, "c"); i >= 0 {
				must.Equal(t, k.nodes(), "c")
				times = append(times, k.times[i:]...)
			}
		}
		return slices.Sorted(slices.Values(times))
	}
	c.RunFor(5 * time.Second)
	times := dials()
	const fewest = 52 // The other two then have 5% more, and half a second's handshakes.
	if len(times) < fewest || len(times) > clients/3 {
		t.Fatalf("%d of %d clients have moved", len(times), clients)
	}
	for i := perSecond; i < len(times); i++ {
		must.Equal(t, times[i]-times[i-perSecond] > time.Second*3/4, true)
	}
	c.RunFor(5 * time.Second)
	must.Equal(t, len(dials()), len(times))
}

func TestSpreadingKeepsToTheProfile(t *testing.T) {
	for address, want := range map[string]string{"a": "", "balancer": "balancer"} {
		t.Run(address, func(t *testing.T) {
			c := newCluster(t)
			crowd := c.crowdWithout(c.c, 40, address)
			c.RunFor(20 * time.Second)
			var dialed []string
			for _, k := range crowd {
				must.Equal(t, len(k.addresses) <= 4, true) // This balancer always picks the same node.
				dialed = append(dialed, k.addresses...)
			}
			must.Equal(t, (&dialLog{addresses: slices.Compact(dialed)}).dialed(), want)
		})
	}
}
