package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// slowWay is one way for a machine to be slow but alive.
type slowWay struct {
	cause pb.Slowness_Cause
	apply func(*server)
}

func slowDisk(d time.Duration) slowWay {
	return slowWay{pb.Slowness_DISK, func(s *server) { s.disk.SyncTime = d }}
}

func slowNetwork(d time.Duration) slowWay {
	return slowWay{pb.Slowness_NETWORK, func(s *server) { s.Delay = d }}
}

var slowWays = map[string]slowWay{
	"fsyncs of 20 ms":     slowDisk(20 * time.Millisecond),
	"fsyncs of 170 ms":    slowDisk(170 * time.Millisecond),
	"fsyncs of 2 s":       slowDisk(2 * time.Second),
	"40 fsyncs a second":  {pb.Slowness_DISK, func(s *server) { s.disk.SyncsPerSecond = 40 }},
	"20 ms more delay":    slowNetwork(20 * time.Millisecond),
	"200 ms more delay":   slowNetwork(200 * time.Millisecond),
	"10% loss":            {pb.Slowness_NETWORK, func(s *server) { s.Loss = 0.1 }},
	"a starved processor": {pb.Slowness_PROCESSOR, func(s *server) { s.Lateness = 20 * time.Millisecond }},
}

func (s *server) mend() {
	s.disk.SyncTime, s.disk.SyncsPerSecond, s.Delay, s.Loss, s.Lateness = 300*time.Microsecond, 0, 0, 0, 0
}

// leads reports whether the node leads any group.
func (s *server) leads() bool {
	return slices.ContainsFunc(s.status().GetReplicas(), (*pb.ReplicaStatus).GetLeader)
}

// timedLoad is writers on every node, and how long each of their commits has taken.
type timedLoad struct {
	cluster *cluster
	began   []time.Duration
	took    []time.Duration // This is patience for one that has not ended.
}

func (c *cluster) startTimedLoad(count int, pause time.Duration) *timedLoad {
	l := &timedLoad{cluster: c}
	for i := range count {
		name := fmt.Sprint("writer-", i)
		k := c.newClientOn(pki.Identity{Role: pki.Client, Name: name, Write: []string{name}}, c.NewDisk("state"))
		k.process.Go(func() {
			for {
				n := len(l.began)
				l.began, l.took = append(l.began, c.Now()), append(l.took, patience)
				if verdict, _ := k.Put(k.process.Context(), name, []byte(name)); verdict.Outcome == ledgerlock.Committed {
					l.took[n] = c.Now() - l.began[n]
				}
				k.process.NewSignal().Wait(k.process.Context(), c.Between(pause/2, 2*pause))
			}
		})
	}
	c.RunFor(2 * time.Second)
	return l
}

// worstOver runs for a time, and returns the longest that a commit took which began or was under way then.
func (l *timedLoad) worstOver(d time.Duration) (worst time.Duration) {
	from := l.cluster.Now()
	l.cluster.RunFor(d + moment)
	for i, began := range l.began {
		if began+l.took[i] > from && began < from+d {
			worst = max(worst, l.took[i])
		}
	}
	return worst
}

// newSpreadCluster has a shard for each node to lead. Node a also leads the control group.
func newSpreadCluster(t *testing.T) *cluster {
	return newRoomyCluster(t, func(m *pb.ClusterMap) {
		m.Shards = control.Place(m.Nodes, 3, 3)
		m.Shards[1].Members, m.Shards[3].Members = m.Shards[3].Members, m.Shards[1].Members // The scripts look for a at the last.
	})
}

func TestCallersSoonStopSeeingASlowNode(t *testing.T) {
	for name, way := range slowWays {
		t.Run(name, func(t *testing.T) {
			c := newSpreadCluster(t)
			l := c.startTimedLoad(9, 80*time.Millisecond)
			way.apply(c.a)
			c.RunFor(3 * time.Second)
			terms := c.b.terms()
			if worst := l.worstOver(5 * time.Second); worst > moment {
				t.Errorf("a commit took %v", worst)
			}
			must.Equal(t, c.b.terms(), terms)
			must.Equal(t, c.a.leads(), false)
			must.Equal(t, c.a.status().GetSlowness().GetCause(), way.cause)
			must.Equal(t, c.b.status().GetSlowness(), nil)
			must.Equal(t, c.c.status().GetSlowness(), nil)
		})
	}
}

// newBusyCluster has writers that keep every disk busy, with syncs of some length.
func newBusyCluster(t *testing.T, sync time.Duration) (*cluster, *timedLoad) {
	c := newSpreadCluster(t)
	each(c.servers(), func(s *server) { s.disk.SyncTime = sync })
	l := c.startTimedLoad(9, 40*time.Millisecond)
	c.RunFor(time.Second)
	return c, l
}

// The peers' slower writes take about 30, 55 and 110 ms.
func TestANodeWith100msMoreDelayGivesWayToBusyPeers(t *testing.T) {
	for _, sync := range []time.Duration{5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			c, _ := newBusyCluster(t, sync)
			c.a.Delay = 100 * time.Millisecond
			c.RunFor(3 * time.Second)
			terms := c.b.terms()
			c.RunFor(2 * time.Second)
			must.Equal(t, c.b.terms(), terms)
			must.Equal(t, c.a.leads(), false)
			must.Equal(t, c.a.status().GetSlowness().GetCause(), pb.Slowness_NETWORK)
			must.Equal(t, c.b.status().GetSlowness(), nil)
			must.Equal(t, c.c.status().GetSlowness(), nil)
		})
	}
}

func TestANodeWith40FsyncsASecondGivesWayToBusyPeers(t *testing.T) {
	c, l := newBusyCluster(t, time.Millisecond)
	slowWays["40 fsyncs a second"].apply(c.a)
	c.RunFor(3 * time.Second)
	must.Equal(t, tookOver(moment, l.worstOver(2*time.Second)), nil)
	must.Equal(t, c.a.leads(), false)
	must.Equal(t, c.a.status().GetSlowness().GetCause(), pb.Slowness_DISK)
}

// Its followers would take over only after half a time-out.
func TestALeaderHandsOverAsSoonAsItFindsItselfSlow(t *testing.T) {
	c, _ := newBusyCluster(t, time.Millisecond)
	c.a.disk.SyncTime = 50 * time.Millisecond
	for end := c.Now() + patience; c.a.status().GetSlowness() == nil; c.RunFor(5 * time.Millisecond) {
		must.Equal(t, c.Now() < end, true)
	}
	c.RunFor(time.Duration(c.layout.Settings.ElectionTimeoutMs) * time.Millisecond / 3)
	must.Equal(t, c.a.leads(), false)
}

func TestCallersDoNotSeeASlowAnchor(t *testing.T) {
	for name, way := range slowWays {
		t.Run(name, func(t *testing.T) {
			c := newRoomyCluster(t)
			l := c.startTimedLoad(6, 60*time.Millisecond)
			terms := c.a.terms()
			way.apply(c.anchors[0])
			if worst := l.worstOver(4 * time.Second); worst > moment {
				t.Errorf("a commit took %v", worst)
			}
			must.Equal(t, c.a.terms(), terms)
			if way.cause == pb.Slowness_PROCESSOR {
				return // From outside, an anchor that is late in everything has no one cause.
			}
			status := c.a.status()
			must.Equal(t, status.Anchors[0].Slowness != nil, true)
			// The cause comes with an answer, for which the node must first have doubled its time-out a few times.
			for end := c.Now() + time.Minute; status.Anchors[0].Slowness.GetCause() == pb.Slowness_UNKNOWN && c.Now() < end; status = c.a.status() {
				c.RunFor(time.Second)
			}
			must.Equal(t, status.Anchors[0].Slowness.GetCause(), way.cause)
			must.Equal(t, status.Anchors[1].Slowness, nil)
			must.Equal(t, status.Slowness, nil)
		})
	}
}

// eachSeed runs a script with so many seeds, from the given one on. It is for faults that only some runs show.
func eachSeed(t *testing.T, count uint64, script func(*testing.T)) {
	given := *seed
	defer func() { *seed = given }()
	for ; *seed < given+count; *seed++ {
		t.Run(fmt.Sprint("seed ", *seed), script)
	}
}

func TestAnAnchorWithFewFsyncsASecondIsAlwaysNamedWithinFourSeconds(t *testing.T) {
	eachSeed(t, 16, func(t *testing.T) {
		c := newRoomyCluster(t)
		c.startTimedLoad(6, 60*time.Millisecond)
		slowWays["40 fsyncs a second"].apply(c.anchors[0])
		c.RunFor(4 * time.Second)
		each(c.nodes, func(s *server) { must.Equal(t, s.status().Anchors[0].Slowness != nil, true) })
	})
}

// The writes that test an anchor after a slow one must not get a healthy anchor named.
func TestAnAnchorThatStallsOnceIsNotNamed(t *testing.T) {
	c := newRoomyCluster(t)
	c.startTimedLoad(6, 60*time.Millisecond)
	release := c.anchors[0].disk.Stall()
	c.RunFor(300 * time.Millisecond)
	release()
	for end := c.Now() + 4*time.Second; c.Now() < end; c.RunFor(moment) {
		must.Equal(t, c.a.status().Anchors[0].Slowness, nil)
	}
}

// Once the anchor is passed over, only writes that collide are slow.
func TestAnAnchorWithFewFsyncsASecondStaysNamed(t *testing.T) {
	c := newRoomyCluster(t)
	c.startTimedLoad(6, 60*time.Millisecond)
	slowWays["40 fsyncs a second"].apply(c.anchors[0])
	named := func() bool { return c.a.status().Anchors[0].Slowness != nil }
	c.RunFor(4 * time.Second)
	for end := c.Now() + 40*time.Second; c.Now() < end; c.RunFor(moment) {
		must.Equal(t, named(), true)
	}
	c.anchors[0].mend()
	c.RunFor(15 * time.Second)
	must.Equal(t, named(), false)
}

// A node whose disk is slow again whenever it has had its groups back is trusted less each time.
func TestLeadershipReturnsOnlyAfterAProbation(t *testing.T) {
	c := newRoomyCluster(t)
	c.startTimedLoad(1, 100*time.Millisecond)
	for _, least := range []time.Duration{10 * time.Second, 20 * time.Second} {
		c.a.disk.SyncTime = 100 * time.Millisecond
		c.RunFor(3 * time.Second)
		must.Equal(t, c.a.leads(), false)
		c.a.mend()
		c.RunFor(least)
		must.Equal(t, c.a.leads(), false)
		must.Equal(t, c.a.status().Slowness.GetRecovering(), true)
		c.awaitLeader(c.a)
		must.Equal(t, c.a.status().Slowness, nil)
	}
}

func TestIdleNodeProvesHealthyOrStaysPassedOver(t *testing.T) {
	c := newRoomyCluster(t)
	l := c.startLoad(1, 100, moment)
	c.a.disk.SyncTime = 100 * time.Millisecond
	c.RunFor(3 * time.Second)
	l.stopped = true
	terms := c.b.terms()
	c.RunFor(20 * time.Second)
	c.a.losePower() // It forgets that it was slow.
	c.RunFor(20 * time.Second)
	must.Equal(t, c.b.terms(), terms)
	must.Equal(t, c.a.status().GetSlowness().GetCause(), pb.Slowness_DISK)

	c.a.mend()
	c.RunFor(2 * patience)
	c.awaitLeader(c.a)
	c.RunFor(time.Second)
	last := c.a.replica().Last
	c.RunFor(5 * time.Second)
	must.Equal(t, c.a.replica().Last, last) // The probes have stopped.
}

func TestIdleClientLeavesANodeWithASlowNetwork(t *testing.T) {
	c := newRoomyCluster(t).overTLS()
	k := c.newClientOf([]string{"c"}, applianceID, c.NewDisk("state"))
	c.ends(k.put("v1"), "v1")
	c.c.Delay = 100 * time.Millisecond
	c.RunFor(3 * time.Second)
	began := c.Now()
	if c.ends(k.put("v2"), "v2"); c.Now()-began > moment {
		t.Errorf("the commit took %v", c.Now()-began)
	}
}

// balancer takes every dial to one node.
type balancer struct {
	transport.Network
	node string
}

func (b balancer) Dial(ctx context.Context, _ string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	return b.Network.Dial(ctx, b.node, role, timeout)
}

// A client that can reach only the slow node goes on working, and dials ever more rarely.
func TestClientWithNoOtherNodeStaysAtASlowOne(t *testing.T) {
	c := newRoomyCluster(t)
	k := c.newClient()
	k.Client = must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: c.issue(applianceID), Addresses: []string{"balancer"}}, c.compression, func(s *setup.Client) {
		s.Runtime, s.Network, s.Dir = k.process, balancer{k.process, "c"}, k.process.Dir(c.NewDisk("state"))
	}))
	c.ends(k.put("v1"), "v1")
	c.c.Delay = 50 * time.Millisecond
	dials := 0
	c.OnConnect = func(p *machine.Pipe) {
		if p.From == k.process {
			dials++
		}
	}
	for version := 2; version <= 100; version++ {
		c.ends(k.put("v"), fmt.Sprint("v", version))
		c.RunFor(400 * time.Millisecond)
	}
	if dials < 2 || dials > 8 {
		t.Errorf("it connected %d times", dials)
	}
}

// A follower holds its answers until it has anchored the new term. The leader sends its log again for each answer to a heartbeat.
func TestSlowFollowerGetsItsBacklogOnce(t *testing.T) {
	const size = 4 << 10
	c := newRoomyCluster(t)
	l := c.startLoad(1, size, 20*time.Millisecond)
	c.RunFor(time.Second)
	release := c.a.disk.Stall()
	c.RunFor(4 * time.Second)
	sent := 0
	for _, pipe := range c.Pipes() {
		if pipe.To == c.a.process {
			pipe.OnWrite = func(b []byte) { sent += len(b) }
		}
	}
	release()
	if c.RunFor(time.Second); sent < size || sent > 3*size*l.commits {
		t.Errorf("it was sent %d bytes for %d commits of %d", sent, l.commits, size)
	}
}
