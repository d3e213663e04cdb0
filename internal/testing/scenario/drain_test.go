package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// crowdAt returns clients that are connected to a node, and have heard of the others.
func (c *cluster) crowdAt(node *server, size int) (crowd []*dialLog) {
	for range size {
		k := c.newLoggedClient(c.NewDisk("state"), node.Name)
		k.reads(object, 1, 0)
		crowd = append(crowd, k)
	}
	return crowd
}

// stopTime stops a node in the planned way, and returns how long that takes.
func (s *server) stopTime() time.Duration {
	c, began := s.cluster, s.cluster.Now()
	s.process.Stop()
	must.Equal(c.t, c.RunUntil(2*patience, func() bool { return !s.process.Alive() }), true)
	return c.Now() - began
}

func TestStoppingNodeSendsACrowdAwayAtAPace(t *testing.T) {
	const clients, perSecond = 100, 40 // Each of the two other nodes has 20 handshakes to spare in a second.
	c := newCluster(t)
	crowd := c.crowdAt(c.a, clients)
	term := c.b.replica().Term
	must.Equal(t, c.a.stopTime() < 4*time.Second, true)
	must.Equal(t, c.b.replica().Term, term+1) // It is the preferred leader, and must not be given the shard back meanwhile.
	var times []time.Duration
	for _, k := range crowd {
		must.Equal(t, k.nodes() == "b" || k.nodes() == "c", true)
		times = append(times, k.times[1])
	}
	slices.Sort(times)
	for i := perSecond; i < clients; i++ {
		if took := times[i] - times[i-perSecond]; took < time.Second-moment {
			t.Fatalf("%d clients left within %s", perSecond, took)
		}
	}
}

func TestStoppingNodeWaitsLittleForClientsThatCannotLeave(t *testing.T) {
	c := newCluster(t)
	for _, k := range c.crowdAt(c.a, 200) {
		c.Part(k.Machine, c.b.Machine, c.c.Machine)
	}
	must.Equal(t, c.a.stopTime() < 3*time.Second, true)
}

func TestNodeWithFewClientsStopsAtOnce(t *testing.T) {
	c := newCluster(t)
	c.crowdAt(c.a, 5)
	must.Equal(t, c.a.stopTime() < 4*moment, true)
}
