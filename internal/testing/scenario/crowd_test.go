package scenario

import (
	"fmt"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// sharedQueue is one queue that drops nothing, and that every machine's packets wait in, the servers' own too.
// Only the fleet's packets take room, since it stands for a far larger one, beside which the servers' own are few.
type sharedQueue struct {
	c         *cluster
	each      time.Duration // A packet takes this long.
	machines  []*machine.Machine
	emptyAt   time.Duration
	datagrams int
}

func (q *sharedQueue) add(packets int) {
	now := q.c.Now()
	q.emptyAt = max(q.emptyAt, now) + time.Duration(packets)*q.each
	wait := max(q.emptyAt-now-burst*q.each, 0)
	for _, m := range q.machines {
		m.Delay = wait
	}
}

// burst is how many packets such a queue passes at once.
const burst = 4

// newCrowd returns idle clients that have just started, on such a queue.
func (c *cluster) newCrowd(size, packetsPerSecond int) (crowd []*client, uplinks []*uplink, q *sharedQueue) {
	var all []*ticketed
	for i := range size {
		name := fmt.Sprint("appliance-", i)
		k := c.newUnticketed()
		k.process.Kill()
		k.identity = pki.Identity{Role: pki.Client, Name: name, Write: []string{name + "/"}}
		k.Name, k.credentials = name, c.issue(k.identity)
		k.start()
		must.Equal(c.t, k.writesWithin(patience, putOwn(1)), nil)
		all = append(all, k)
	}
	c.RunFor(checkIn) // The first have heard of the fleet's size by then.
	q = &sharedQueue{c: c, each: time.Second / time.Duration(packetsPerSecond)}
	for _, k := range all {
		u := k.restartOnUplink()
		u.sends = q.add
		crowd, uplinks, q.machines = append(crowd, k.client), append(uplinks, u), append(q.machines, k.Machine)
	}
	each(c.servers(), func(s *server) { q.machines = append(q.machines, s.Machine) })
	c.OnDatagram = func(*machine.Datagram) {
		q.datagrams++
		q.add(1)
	}
	c.OnConnect = func(p *machine.Pipe) {
		if slices.ContainsFunc(crowd, func(k *client) bool { return k.process == p.From }) {
			p.OnWrite = func([]byte) { q.add(2) }
			p.Back.OnWrite = p.OnWrite
			q.add(12)
		}
	}
	var drain func()
	drain = func() {
		q.add(0)
		c.After(moment/5, drain)
	}
	drain()
	return crowd, uplinks, q
}

// newCountingCluster counts its fleet, and states what it can afford on cores that are ample. Nobody has told it of its network.
func newCountingCluster(t *testing.T) *cluster {
	c := newRoomyCluster(t)
	c.recordsNames = true
	each(c.nodes, func(s *server) { s.capacity = &pb.NodeCapacity{Machine: s.Name, Processors: []uint32{0}, Cores: 1} })
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.RunFor(2 * time.Second)
	return c
}

// Each write takes four packets, so the crowd needs 3.2 s of the network. The shard loses its leader meanwhile.
func TestACrowdThatFillsTheServersOwnNetworkIsServed(t *testing.T) {
	const size, packetsPerSecond = 240, 300
	c := newCountingCluster(t)
	crowd, uplinks, q := c.newCrowd(size, packetsPerSecond)
	waiting := c.writeOnce(crowd, time.Second, putOwn(200))
	must.Equal(t, tookOver(20*time.Second, c.timeUntil(func() bool { return *waiting <= size/100 })), nil)
	handshakes := 0
	for _, u := range uplinks {
		handshakes += u.handshakes
	}
	if handshakes > size/50 || q.datagrams > 15*size {
		t.Errorf("it took %d handshakes and %d datagrams", handshakes, q.datagrams)
	}
}

// A fleet that is so small has the full depth. On a network that is narrower still, its first tries take long to drain.
func TestASmallCrowdWithTheFullDepthDoesNotKeepANetworkFull(t *testing.T) {
	const size, packetsPerSecond = 100, 125
	c := newCountingCluster(t)
	crowd, _, _ := c.newCrowd(size, packetsPerSecond)
	waiting := c.writeOnce(crowd, time.Second, putOwn(200))
	c.timeUntil(func() bool { return *waiting == 0 })
}

func TestAnIdleClientOfALargeFleetLeavesAFailedNodeWithinASecond(t *testing.T) {
	for name, fail := range map[string]func(*ticketed, *server){
		"killed":  func(_ *ticketed, s *server) { s.kill() },
		"paused":  func(_ *ticketed, s *server) { s.process.Pause() },
		"cut off": func(k *ticketed, s *server) { s.part(k.cluster.servers()...); k.cluster.Part(s.Machine, k.Machine) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withCapacity(&pb.Capacity{Clients: 60_000, Cores: 12}))
			k := c.newTicketed("a")
			c.RunFor(11 * time.Second)
			fail(k, c.a)
			k.commitsWithin(time.Second)
			must.Equal(t, k.dials, 0)
		})
	}
}

func TestAClientOfALargeFleetLeavesBlockedUDP(t *testing.T) {
	for name, test := range map[string]struct {
		packetsPerSecond uint32
		idleFor, limit   time.Duration
	}{
		"it has lately been served":   {0, 5 * time.Second, time.Second},
		"its network's rate is known": {1_000_000, 11 * time.Second, time.Second},
		"it may be one of a crowd":    {0, 11 * time.Second, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withCapacity(&pb.Capacity{Clients: 60_000, Cores: 12, PacketsPerSecond: test.packetsPerSecond}))
			k := c.newTicketed()
			c.RunFor(test.idleFor)
			k.BlocksUDP = true
			took := k.commitNext()
			must.Equal(t, tookOver(test.limit, took), nil)
			k.commitsWithin(150 * time.Millisecond)
			if test.limit > time.Second {
				known.Issue(t, "idle-client-leaves-blocked-udp-late", tookOver(time.Second, took))
			}
		})
	}
}

func withCapacity(c *pb.Capacity) func(*pb.ClusterMap) {
	return func(m *pb.ClusterMap) { m.Values = register.With(m.Values, c.Record().Values) }
}

func TestAClientOfALargeFleetStaysWithANodeThatIsOnlySlowToCommit(t *testing.T) {
	for _, clients := range []uint64{60_000, 150_000} {
		c := newCluster(t, withCapacity(&pb.Capacity{Clients: clients, Cores: 12}))
		k := c.newTicketed("a", "b", "c")
		c.RunFor(11 * time.Second)
		nodes := map[string]bool{}
		c.OnDatagram = func(d *machine.Datagram) {
			if !d.Answer && len(d.Payload) > 1000 {
				nodes[d.Flow.To] = true
			}
		}
		each(c.anchors, func(s *server) { c.After(1500*time.Millisecond, s.process.Pause()) })
		must.Equal(t, k.commitNext() > time.Second, true)
		must.Equal(t, len(nodes), 1)
	}
}
