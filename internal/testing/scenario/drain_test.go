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

// Node c is back, and needs seconds to fetch what it missed.
func TestAStoppingNodeWaitsUntilItsPeersHaveCaughtUp(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := newRoomyCluster(t)
			c.c.kill()
			burst := c.startLoad(4, 64<<10, 0)
			c.untilCommit(burst, 100)
			burst.stopped = true
			c.RunFor(time.Second)
			c.thinLinks(2 << 20)
			c.c.start()
			c.RunFor(time.Second / 2)
			missed := c.a.replica().Last
			must.Equal(t, c.c.replica().GetLast() < missed/2, true)

			stopping := map[string]*server{"leader": c.a, "follower": c.b}[role]
			stopping.process.Stop()
			c.RunFor(time.Second)
			must.Equal(t, stopping.process.Alive(), true)
			must.Equal(t, c.RunUntil(patience, func() bool { return !stopping.process.Alive() }), true)
			must.Equal(t, c.c.replica().Last+16 >= missed, true)
		})
	}
}

func TestAStoppingNodeDoesNotWaitForOneThatIsDown(t *testing.T) {
	c := newCluster(t)
	c.c.kill()
	c.RunFor(time.Second)
	must.Equal(t, c.b.stopTime() < 4*moment, true)
}

func TestAPlannedStopCostsNoCall100ms(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T) {
		c := newSpreadCluster(t)
		l := c.startTimedLoad(12, 10*time.Millisecond)
		c.a.process.Stop()
		must.Equal(t, tookOver(100*time.Millisecond, l.worstOver(time.Second)), nil)
		must.Equal(t, c.a.process.Alive(), false)
	})
}

// These clients call so seldom that many have yet to hear of the stop when the node has given its shards away.
func TestAStoppingNodeServesQuietClientsUntilTheyHaveHeard(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T) {
		c := newSpreadCluster(t)
		l := c.startTimedLoad(40, 100*time.Millisecond)
		c.a.process.Stop()
		must.Equal(t, tookOver(100*time.Millisecond, l.worstOver(time.Second)), nil)
		must.Equal(t, c.a.process.Alive(), false)
	})
}
