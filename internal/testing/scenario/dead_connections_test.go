package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// killConnections has a client's present connections carry nothing ever again, as when a NAT has forgotten them.
func (c *cluster) killConnections(of *machine.Process, behindProxy bool) {
	c.holdPipes(func(p *machine.Pipe) bool {
		p.Proxied = p.Proxied || behindProxy && p.To == of
		return p.From == of || p.To == of
	})
}

// connectionsOf counts those that the nodes hold for a process, whether or not it still does.
func (c *cluster) connectionsOf(client *machine.Process) (count int) {
	for _, p := range c.Pipes() {
		if p.To == client && !p.Closed() {
			count++
		}
	}
	return count
}

func (c *cluster) limitClients(slots int) {
	each(c.nodes, func(s *server) { s.ClientSlots = slots })
}

func (c *cluster) newStatus() *admin.Status {
	k := c.newClientOn(adminID, c.NewDisk("state"))
	defer k.process.Kill()
	return get(k, k.Admin().Status)
}

// connectBare opens a connection that says its Hello, sends some requests, and then only reads, as release 0.5 and the TypeScript client do.
func (c *cluster) connectBare(name string, to *server, requests ...*pb.Request) (*machine.Process, *pb.ConnectionID) {
	return c.connectBareAs(pki.Identity{Role: pki.Client, Name: name}, to, requests...)
}

func (c *cluster) connectBareAs(who pki.Identity, to *server, requests ...*pb.Request) (p *machine.Process, id *pb.ConnectionID) {
	p = c.NewMachine(who.Name).Start(who, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, to.address(), to.process.Identity, pb.Hello_REQUESTS, patience))
		id = must.Get(conn.ReceiveHello()).Connection
		for _, request := range requests {
			conn.Send(request)
		}
		for conn.Receive(new(pb.Reply), transport.MaxFrame) == nil {
		}
	})
	c.RunFor(time.Second / 10)
	return p, id
}

func TestANewConnectionReplacesItsPredecessorOnAnyNode(t *testing.T) {
	for _, profile := range [][]string{{"a"}, {"a", "b", "c"}} {
		t.Run(strings.Join(profile, ""), func(t *testing.T) {
			c := newCluster(t).overTLS()
			k, sibling := c.newClientOf(profile, applianceID, c.NewDisk("state")), c.newClientOf(profile, applianceID, c.NewDisk("state"))
			sibling.reads(object, 1, 0)
			siblings := slices.DeleteFunc(c.Pipes(), func(p *machine.Pipe) bool { return p.To != sibling.process })
			for range 5 {
				k.reads(object, 1, 2*time.Second)
				must.Equal(t, c.connectionsOf(k.process), 1)
				c.killConnections(k.process, false)
			}
			must.Equal(t, len(siblings) == 1 && !siblings[0].Closed(), true)
		})
	}
}

func TestOnlyItsOwnNameCanReplaceAConnection(t *testing.T) {
	c := newCluster(t)
	victim, id := c.connectBare("victim", c.a)
	ping := &pb.Request{Tag: 1, Caller: "victim", Call: &pb.Request_Ping{Ping: &pb.Ping{Replaces: []*pb.ConnectionID{{Node: 99}, {Node: id.Node}, id}}}}
	for _, via := range c.nodes {
		c.connectBare("other", via, ping)
	}
	c.RunFor(time.Second)
	must.Equal(t, c.connectionsOf(victim), 1)
	c.connectBare("victim", c.b, ping)
	c.RunFor(time.Second)
	must.Equal(t, c.connectionsOf(victim), 0)
}

// The appliances have lost their power, so none can name its predecessor. A few idle ones have lived through it.
func TestAFleetIsNotLockedOutByItsDeadConnections(t *testing.T) {
	for name, test := range map[string]struct{ bare, behindProxy bool }{"library": {}, "behind a proxy": {behindProxy: true}, "older clients": {bare: true}} {
		t.Run(name, func(t *testing.T) {
			const slots, idle = 24, 4
			c := newCluster(t)
			c.limitClients(slots)
			var before []*machine.Process
			for i := range 3 * slots {
				if node := c.nodes[i%3]; test.bare {
					p, _ := c.connectBare(fmt.Sprint("old-", i), node)
					before = append(before, p)
				} else {
					k := c.newLoggedClient(c.NewDisk("state"), node.Name)
					k.reads(object, 1, 0)
					before = append(before, k.process)
				}
			}
			for _, p := range before[idle:] {
				c.killConnections(p, test.behindProxy)
				p.Kill()
			}
			c.RunFor(30 * time.Second)

			began := c.Now()
			var heads []*pending[ledgerlock.Head]
			for range 2 * slots {
				k := c.newLoggedClient(c.NewDisk("state"), "a", "b", "c")
				heads = append(heads, begin(k.client, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }))
			}
			c.RunFor(2 * time.Second)
			status := c.newStatus()
			must.Equal(t, status.Healthy(), false)
			must.Equal(t, strings.Count(fmt.Sprint(status.Problems()), "turns them away"), 3)
			c.RunFor(began + 11*time.Second - c.Now())
			for _, head := range heads {
				must.Get(head.wait())
			}
			for i, p := range before {
				must.Equal(t, c.connectionsOf(p) == 1, i < idle)
			}
			c.RunFor(15 * time.Second)
			must.Equal(t, c.newStatus().Healthy(), true)
		})
	}
}

func TestANearlyFullNodeMakesRoomBeforeItTurnsAnyoneAway(t *testing.T) {
	const slots = 32
	c := newCluster(t)
	c.limitClients(slots)
	live, _ := c.connectBare("live", c.a)
	for i := range slots - 4 {
		p, _ := c.connectBare(fmt.Sprint("dead-", i), c.a)
		c.killConnections(p, false)
	}
	notices := 0
	for _, p := range c.Pipes() {
		if p.To == live {
			p.OnWrite = func(frame []byte) {
				if reply := new(pb.Reply); reply.UnmarshalVT(frame[transport.FrameHeader:]) == nil && reply.WantsPing {
					notices++
				}
			}
		}
	}
	c.RunFor(5 * time.Minute)
	must.Equal(t, notices, 0) // While nobody comes, nobody pays for a test.
	for i := range slots - 8 {
		c.connectBare(fmt.Sprint("new-", i), c.a) // It fails the test if it is turned away.
		c.RunFor(6 * time.Second)
	}
	must.Equal(t, fmt.Sprint(notices, c.connectionsOf(live)), "1 1")
}

func TestAFullNodeKeepsASlowTransferAndOutlastsItsOwnPause(t *testing.T) {
	c := newCluster(t)
	c.limitClients(2)
	uploader, idle := c.newLoggedClient(c.NewDisk("state"), "a"), c.newLoggedClient(c.NewDisk("state"), "a")
	uploader.reads(object, 1, 0)
	idle.reads(object, 1, 0)
	for _, p := range c.Pipes() {
		if p.From == uploader.process {
			p.Rate = 32 << 10
		}
	}
	waiting := c.newLoggedClient(c.NewDisk("state"), "a")
	waiting.process.Go(func() { _, _ = waiting.Head(waiting.process.Context(), object) })
	var upload ledgerlock.Verdict
	uploader.process.Go(func() { upload, _ = uploader.Put(uploader.process.Context(), object, make([]byte, 1<<20)) })
	c.RunFor(time.Minute)
	must.Equal(t, upload.Outcome, ledgerlock.Committed)
	must.Equal(t, uploader.dialed(), "a")

	// The node pauses just after it has sent a notice.
	var resume func()
	for _, p := range c.Pipes() {
		if p.To == idle.process {
			p.OnWrite = func([]byte) {
				p.OnWrite = nil
				resume = p.Back.Hold()
			}
		}
	}
	c.RunUntil(time.Minute, func() bool { return resume != nil })
	wake := c.a.process.Pause()
	c.RunFor(20 * time.Second)
	wake()
	c.RunFor(3 * time.Second)
	resume()
	must.Equal(t, c.connectionsOf(idle.process), 1)
}

// settleOnFullNode returns clients of one name, and the pipes to them from their leader. It then fills every node,
// and has the leader turn one more client away for good.
func (c *cluster) settleOnFullNode(count int) (clients []*client, fromNode []*machine.Pipe) {
	const slots = 48
	c.limitClients(slots)
	for range count {
		k := c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state"))
		k.reads(object, 5, time.Second)
		clients = append(clients, k)
		fromNode = append(fromNode, slices.DeleteFunc(c.Pipes(), func(p *machine.Pipe) bool { return p.To != k.process })...)
	}
	must.Equal(c.t, len(fromNode), count)
	leader := c.nodes[slices.IndexFunc(c.nodes, func(s *server) bool { return s.process == fromNode[0].From })]
	for _, node := range c.nodes {
		for i := range slots {
			if node != leader || i >= count {
				c.connectBare(fmt.Sprint("idle-", i), node)
			}
		}
	}
	waiting := c.newLoggedClient(c.NewDisk("state"), leader.Name)
	waiting.process.Go(func() { _, _ = waiting.Head(waiting.process.Context(), object) })
	return clients, fromNode
}

// The proxy acknowledges the notice at once, and the client gets it only after the contents.
func TestAFullNodeKeepsASlowDownloadThroughAProxy(t *testing.T) {
	c := newCluster(t).overTLS()
	clients, fromNode := c.settleOnFullNode(1)
	k := clients[0]
	get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Put(ctx, object, make([]byte, 200<<10))
	})
	fromNode[0].Rate, fromNode[0].Proxied = 4<<10, true
	failure := context.DeadlineExceeded
	k.process.Go(func() { _, failure = k.Get(k.process.Context(), object) })
	c.RunFor(time.Minute)
	must.Equal(t, fromNode[0].Closed(), false)
	must.Do(failure)
}

// The name's budget has room for four of the uploads. The node reads nothing from the fifth meanwhile, so it can't see its answer.
func TestAFullNodeKeepsAConnectionThatItDoesNotRead(t *testing.T) {
	c := newCluster(t).overTLS()
	clients, fromNode := c.settleOnFullNode(5)
	for i, k := range clients {
		fromNode[i].Back.Rate = 16 << 10
		k.process.Go(func() { _, _ = k.Put(k.process.Context(), object, make([]byte, 1<<20)) })
	}
	c.RunFor(time.Minute)
	for _, p := range fromNode {
		must.Equal(t, p.Closed(), false)
	}
}

// A wave excuses an appliance that is off. This agent's new connection is known to the cluster, but carries no watch yet.
func TestAnAgentIsNotOffBecauseItHasReplacedItsConnection(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.agents[0].Kill()
	f.RunFor(overdue)
	f.contactsAre("off")
	marker := fleet.ReportMarker("fleet/a0/status", configOf(0))
	old, id := f.connectBareAs(applianceNumber(0), f.a, &pb.Request{Tag: 1, Object: marker, Call: &pb.Request_Watch{Watch: &pb.Watch{HeartbeatMs: 20_000}}})
	f.killConnections(old, false)
	f.RunFor(20 * time.Second)
	f.connectBareAs(applianceNumber(0), f.b, &pb.Request{Tag: 1, Call: &pb.Request_Ping{Ping: &pb.Ping{Replaces: []*pb.ConnectionID{id}}}})
	for range 20 {
		f.RunFor(time.Second)
		must.Equal(t, f.connectionsOf(old), 0)
		f.contactsAre("online")
	}
	f.RunFor(15 * time.Second)
	f.contactsAre("off")
}

func TestAnIdleClientDialsEverMoreRarelyInAnOutage(t *testing.T) {
	c := newCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "a")
	k.reads(object, 1, 0)
	each(c.nodes, (*server).kill)
	c.RunFor(20 * time.Minute)
	var longestPause time.Duration
	for i := 1; i < len(k.times); i++ {
		longestPause = max(longestPause, k.times[i]-k.times[i-1])
	}
	must.Equal(t, longestPause > 2*time.Minute, true)
	each(c.nodes, (*server).start)
	must.Equal(t, c.RunUntil(11*time.Minute, func() bool { return c.connectionsOf(k.process) == 1 }), true)
}

func TestACallDoesNotWaitForAnIdleClientsNextDial(t *testing.T) {
	c := newCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "a")
	k.reads(object, 1, 0)
	each(c.nodes, (*server).kill)
	c.RunFor(40 * time.Minute)
	for dials := -1; dials != len(k.times); c.RunFor(time.Minute) { // This finds a long pause.
		dials = len(k.times)
	}
	each(c.nodes, (*server).start)
	c.RunFor(patience)
	must.Equal(t, c.connectionsOf(k.process), 0)
	k.reads(object, 1, 0)
}
