package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// The times in this file are simulated, so they are exact, and the same on any machine.

// connected returns the nodes to which the application has a connection.
func (s *stage) connected() (names []string) {
	for _, pipe := range s.Pipes() {
		if pipe.From == s.app {
			names = append(names, pipe.To.Identity.Name)
		}
	}
	return names
}

func (s *stage) putWithin(limit time.Duration, c *Client) {
	s.Helper()
	start := s.Now()
	s.expect(Committed)(c.Put(s.within(limit), object, nil))
	s.Logf("verdict after %v", s.Now()-start)
}

func TestCallLeavesAFailedNodeWithinASecond(t *testing.T) {
	for name, fault := range map[string]func(s *stage, node *machine.Process){
		"killed":      func(_ *stage, node *machine.Process) { node.Kill() },
		"powered off": func(s *stage, node *machine.Process) { s.Cut(node.Machine, s.app.Machine); node.PowerOff() },
		"paused":      func(_ *stage, node *machine.Process) { node.Pause() },
		"cut one way": func(s *stage, node *machine.Process) { s.Cut(node.Machine, s.app.Machine) },
		"cut off from its peers": func(s *stage, node *machine.Process) {
			s.script = func(name string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
				if name != node.Identity.Name {
					return decide()
				}
				if request.GetPing() == nil {
					host.Sleep(s.ctx, node, 2*time.Second)
				}
				return &pb.Reply{Status: pb.Reply_UNAVAILABLE}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				c := s.client()
				s.put(c, "a")
				fault(s, s.nodes[s.connected()[0]])
				s.putWithin(time.Second, c)
			})
		})
	}
}

func TestFirstCallPassesAPausedNode(t *testing.T) {
	play(t, func(s *stage) {
		s.nodes["node-1"].Pause()
		for range 10 {
			s.putWithin(time.Second, s.client())
		}
	})
}

func TestClientRemembersOtherNodes(t *testing.T) {
	play(t, func(s *stage) {
		s.advertise = []string{"node-2"}
		c := s.client("node-1")
		s.put(c, "a")
		s.nodes["node-1"].Pause()
		s.putWithin(time.Second, c)
	})
}

// The node of the profile was removed, and its address now belongs to a stranger.
func TestRememberedNodeOutweighsAStranger(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		s.advertise = []string{"node-2"}
		c := s.clientOn(disk, "node-1")
		s.put(c, "a")
		s.is(c.Close(), nil)
		s.network = withStranger{s.app, "node-1"}
		s.putWithin(time.Second, s.clientOn(disk, "node-1"))
		_, err := s.clientOn(disk, "node-1").NewID(s.ctx)
		s.is(err, nil)

		s.Cut(s.app.Machine, s.nodes["node-2"].Machine)
		_, err = s.clientOn(disk, "node-1").NewID(s.within(10 * time.Second))
		s.is(err, transport.ErrCertificate)
		s.equal("it ran out of time", errors.Is(err, context.DeadlineExceeded), false)
	})
}

type withStranger struct {
	transport.Network
	at string
}

func (n withStranger) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if address == n.at {
		return nil, transport.ErrCertificate
	}
	return n.Network.Dial(ctx, address, role, timeout)
}

func TestBusyNodeKeepsItsClients(t *testing.T) {
	play(t, func(s *stage) {
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			s.sleep(1900 * time.Millisecond)
			if s.Chance(0.5) {
				return &pb.Reply{Status: pb.Reply_BUSY, RetryAfterMs: 100}
			}
			return decide()
		})
		c := s.client()
		for range 10 {
			s.put(c, "a")
		}
		s.equal("connections", s.dials, 1)
	})
}

// slowly makes every node take a time over every answer, pongs included.
func (s *stage) slowly(delay time.Duration) {
	s.script = func(name string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
		host.Sleep(s.ctx, s.nodes[name], delay)
		return decide()
	}
}

func TestSlowSpellDoesNotHideALaterFailure(t *testing.T) {
	for calls := 1; calls <= 6; calls++ {
		t.Run(fmt.Sprint(calls), func(t *testing.T) {
			play(t, func(s *stage) {
				c := s.client()
				s.slowly(4 * time.Second)
				for range calls {
					s.expect(Committed)(c.Put(s.within(5*time.Minute), object, nil))
				}
				s.script = nil
				s.nodes[s.connected()[0]].Pause()
				s.putWithin(26*time.Second, c)
			})
		})
	}
}

func TestSlowNodeIsPingedEverLessOften(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			s.sleep(3 * time.Second)
			return decide()
		})
		s.requests = nil
		s.put(c, "b")
		pings := slices.DeleteFunc(s.requests, func(r *pb.Request) bool { return r.GetPing() == nil })
		s.equal("pings in 3 s", len(pings), 2)
	})
}

func TestNodeThatWasJustSlowIsNotPingedForEveryCall(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			s.sleep(time.Second)
			return decide()
		})
		s.put(c, "a")
		s.requests = nil
		for range 5 {
			s.put(c, "b")
		}
		s.equal("a ping was sent", slices.ContainsFunc(s.requests, func(r *pb.Request) bool { return r.GetPing() != nil }), false)

		s.script = nil
		s.sleep(5 * time.Second)
		s.nodes[s.connected()[0]].Pause()
		s.putWithin(time.Second, c)
	})
}

func TestClientStaysWhileTheShardHasNoLeader(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		elected := s.Now() + 20*time.Second
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if s.Now() < elected {
				return &pb.Reply{Status: pb.Reply_UNAVAILABLE, RetryAfterMs: 50}
			}
			return decide()
		})
		s.putWithin(21*time.Second, c)
		s.equal("connections", s.dials, 1)
	})
}

func TestClientLeavesANodeThatReachesOnlySomeShards(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		first := s.connected()[0]
		s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if node == first && request.Object == object {
				s.sleep(3 * time.Second)
				return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "the shard has no leader that this node can reach"}
			}
			return decide()
		}
		group, done := host.NewGroup(s.app), false
		for range 4 {
			group.Go(func() {
				for !done {
					s.expect(Committed)(c.Put(s.ctx, object+"-elsewhere", nil))
				}
			})
		}
		s.putWithin(5*time.Second, c)
		done = true
		group.Wait()
	})
}

func TestVerdictsFollowAHeal(t *testing.T) {
	play(t, func(s *stage) {
		group, last := host.NewGroup(s.app), time.Duration(0)
		for i := range 50 {
			c, name := s.client(), object+strings.Repeat("x", i)
			s.expect(Committed)(c.Put(s.ctx, name, nil))
			group.Go(func() {
				s.sleep(time.Second)
				s.expect(Committed)(c.Put(s.ctx, name, nil))
				last = s.Now()
			})
		}
		var heals []func()
		for _, pipe := range s.Pipes() {
			pipe.Hold()
		}
		for _, name := range []string{"node-1", "node-2", "node-3"} {
			heals = append(heals, s.Cut(s.app.Machine, s.nodes[name].Machine))
		}
		s.sleep(2 * time.Minute)
		s.rotate(false)
		healed := s.Now()
		for _, heal := range heals {
			heal()
		}
		group.Wait()
		if s.Logf("the last verdict came %v after the heal", last-healed); last-healed > 2*time.Second {
			s.Error("that is over 2 s")
		}
	})
}

func TestSatelliteLink(t *testing.T) {
	play(t, func(s *stage) {
		s.Latency = 300 * time.Millisecond
		c := s.client()
		s.put(c, "first")
		dials := s.dials
		for range 20 {
			s.After(s.Between(time.Millisecond, time.Second), func() { // a lost packet stalls the stream
				s.After(1500*time.Millisecond, s.Pipes()[0].Hold())
			})
			s.put(c, "a")
			s.sleep(3 * time.Second)
		}
		s.equal("connections", s.dials, dials)
	})
}

func TestBusyClientGoesToTheLeaderAndIdleClientRests(t *testing.T) {
	for leader, want := range map[string]string{"node-2": "[node-1 node-2]", "out-of-reach": "[node-1]"} {
		t.Run(leader, func(t *testing.T) {
			play(t, func(s *stage) {
				var last string
				s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
					reply := decide()
					if last = node; node != leader {
						reply.Route = &pb.Route{Last: 1<<64 - 1, Node: 2, Address: leader}
					}
					return reply
				}
				c := s.client("node-1")
				for range 30 {
					s.put(c, "now and then")
					s.sleep(time.Second)
				}
				s.equal("a quiet client's connections", s.connected(), "[node-1]")
				for range 100 {
					s.expect(Committed)(c.Put(s.within(100*time.Millisecond), object, nil))
				}
				s.equal("a busy client's connections", s.connected(), want)
				s.equal("the last request went to the leader", last == leader, slices.Contains(s.connected(), leader))
				s.sleep(2 * time.Minute)
				s.equal("an idle client's connections", s.connected(), "[node-1]")
				steps, dials := s.Steps(), s.dials
				s.requests = nil
				s.sleep(time.Hour)
				s.equal("it pings at most every five minutes", len(s.requests) <= 12 && s.Steps()-steps <= 12*16, true)
				s.equal("other calls in an idle hour", s.calls(), "[]")
				s.equal("connections", s.dials, dials)
			})
		})
	}
}

func TestCloseEndsCalls(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { s.is(c.Close(), nil); return nil })
		s.is(s.expect(Unknown)(c.Put(s.ctx, object, nil)).Cause, ErrClientClosed)
		_, err := c.Head(s.ctx, object)
		s.is(err, ErrClientClosed)
		s.sleep(time.Second)
		s.equal("connections", s.connected(), "[]")
	})
}

func TestTimeOutSaysWhyTheNodeCannotServe(t *testing.T) {
	play(t, func(s *stage) {
		s.script = func(_ string, request *pb.Request, _ func() *pb.Reply) *pb.Reply {
			if request.GetPing() == nil {
				return nil
			}
			return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "no leader"}
		}
		_, err := s.client().Head(s.within(time.Minute), object)
		if s.is(err, context.DeadlineExceeded); !strings.Contains(err.Error(), "no leader") || s.dials > 20 {
			s.Errorf("got %v after %d connections", err, s.dials)
		}
	})
}

// handshakeQueue is a network whose nodes do one handshake at a time, even for a dialer that has given up.
type handshakeQueue struct {
	*stage
	cost, busyUntil time.Duration
	handshakes      int
	mute            bool // It sends no signs of life.
}

func (q *handshakeQueue) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if !link.Reached(ctx) {
		return nil, context.Canceled
	}
	q.handshakes++
	q.busyUntil = max(q.busyUntil, q.Now()) + q.cost
	if q.mute && q.busyUntil-q.Now() > timeout { // Only a sign of life extends a dial's time-out.
		host.Sleep(ctx, q.app, timeout)
		return nil, os.ErrDeadlineExceeded
	}
	for turn, gap := q.busyUntil, 250*time.Millisecond; q.Now() < turn; gap = time.Second {
		if !host.Sleep(ctx, q.app, min(turn-q.Now(), gap)) {
			return nil, context.Canceled
		}
		if q.Now() < turn && !q.mute {
			transport.ReportQueued(ctx, 2*time.Second)
		}
	}
	return q.app.Dial(ctx, address, role, timeout)
}

func TestQueueOfHandshakesIsNotFedFasterThanItDrains(t *testing.T) {
	play(t, func(s *stage) {
		const clients = 100
		queue, group := &handshakeQueue{stage: s, cost: 100 * time.Millisecond, mute: true}, host.NewGroup(s.app)
		s.network = queue
		for range clients {
			group.Go(func() { must.Get(s.client().NewID(s.within(time.Minute))) })
		}
		group.Wait()
		if s.Logf("%d handshakes, and the last client was in after %v", queue.handshakes, s.Now()); queue.handshakes > 4*clients || s.Now() > clients*queue.cost+time.Second {
			s.Error("clients gave up their places, or kept adding to the queue")
		}
	})
}

func TestCrowdThatStartsAtOnceShakesHandsOnceEach(t *testing.T) {
	play(t, func(s *stage) {
		const clients = 100
		queue, group := &handshakeQueue{stage: s, cost: 25 * time.Millisecond}, host.NewGroup(s.app)
		s.network = queue
		for range clients {
			group.Go(func() { must.Get(s.client().NewID(s.within(time.Minute))) })
		}
		group.Wait()
		s.equal("handshakes", queue.handshakes, clients)
	})
}

// hangsInQueue is a network whose first dial gets one sign of life, and then nothing.
type hangsInQueue struct {
	*stage
	hung bool
}

func (n *hangsInQueue) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if link.Reached(ctx); n.hung {
		return n.app.Dial(ctx, address, role, timeout)
	}
	n.hung = true
	transport.ReportQueued(ctx, 2*time.Second)
	host.Sleep(ctx, n.app, timeout)
	return nil, os.ErrDeadlineExceeded
}

func TestNodeThatHangsAfterASignOfLifeIsPassedOver(t *testing.T) {
	play(t, func(s *stage) {
		s.network = &hangsInQueue{stage: s}
		s.putWithin(3*time.Second, s.client())
	})
}

// A node that the client has had can resume its session, and may be its leader.
// sluggish is a network whose every dial takes longer.
type sluggish struct {
	*healing
	delay time.Duration
}

func (n sluggish) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if !host.Sleep(ctx, n.app, n.delay) {
		return nil, context.Canceled
	}
	return n.healing.Dial(ctx, address, role, timeout)
}

func TestClientsReturnToTheirOwnNodesAfterAnOutage(t *testing.T) { returnToOwnNodes(t, 0) }

func TestClientsReturnToTheirOwnNodesAlthoughDialsAreSlow(t *testing.T) {
	returnToOwnNodes(t, 200*time.Millisecond)
}

func returnToOwnNodes(t *testing.T, dialDelay time.Duration) {
	play(t, func(s *stage) {
		const clients = 40
		returned := 0
		for range clients {
			network := &healing{handshakeQueue: &handshakeQueue{stage: s}}
			s.network = sluggish{network, dialDelay}
			c := s.client()
			s.put(c, "a")
			before := s.connected()[0]
			network.at = s.Now() + s.Between(10*time.Second, 20*time.Second)
			s.Pipes()[0].Reset()
			if s.put(c, "b"); s.connected()[0] == before {
				returned++
			}
			s.is(c.Close(), nil)
			s.sleep(time.Second)
		}
		if returned < clients*3/4 {
			s.Errorf("%d of %d clients returned to their nodes", returned, clients)
		}
	})
}

func TestDialThatWasGivenUpHoldsUpNoLaterOne(t *testing.T) {
	play(t, func(s *stage) {
		queue := &handshakeQueue{stage: s}
		s.network = queue
		c := s.client()
		s.put(c, "a")
		s.sleep(10 * time.Second)
		node := s.nodes[s.connected()[0]]
		queue.cost = time.Second
		s.After(700*time.Millisecond, node.Pause()) // it is back after another was reached, and before that handshake ends
		s.put(c, "b")
		s.equal("handshakes", queue.handshakes, 2)

		queue.cost, queue.busyUntil = 0, 0
		node.Kill()
		s.putWithin(2*time.Second, c)
	})
}

// answeringStranger is a black hole, but for a learned address that another cluster now has.
type answeringStranger struct{ *blackHole }

func (n answeringStranger) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if address != "node-2" || !link.Reached(ctx) {
		return n.blackHole.Dial(ctx, address, role, timeout)
	}
	n.sleep(time.Millisecond)
	return nil, transport.ErrCertificate
}

func TestStrangerThatAnswersDoesNotSlowTheSearch(t *testing.T) {
	play(t, func(s *stage) {
		network := &struct{ transport.Network }{s.app}
		s.network, s.advertise = network, []string{"node-2"}
		c, hole := s.client("node-1"), &blackHole{stage: s}
		s.put(c, "a")
		network.Network = answeringStranger{hole}
		s.nodes["node-1"].Kill()
		s.app.Go(func() { _, _ = c.Head(s.ctx, object) })
		if s.sleep(4 * time.Second); hole.started < 3 {
			s.Errorf("its own address was dialed %d times", hole.started)
		}
	})
}

func TestCrowdThatKnowsOtherNodesComesBackToOneEach(t *testing.T) {
	play(t, func(s *stage) {
		const clients = 50
		network, group := &healing{handshakeQueue: &handshakeQueue{stage: s, cost: 25 * time.Millisecond}}, host.NewGroup(s.app)
		s.network, s.advertise = network, []string{"node-2", "node-3"}
		for i := range clients {
			c, name := s.client("node-1"), fmt.Sprint(object, i)
			s.expect(Committed)(c.Put(s.ctx, name, nil))
			group.Go(func() {
				s.sleep(5 * time.Second)
				s.expect(Committed)(c.Put(s.ctx, name, nil))
			})
		}
		for _, pipe := range s.Pipes() {
			pipe.Hold()
		}
		network.at, network.handshakes = s.Now()+20*time.Second, 0
		group.Wait()
		s.equal("handshakes", network.handshakes, clients)
	})
}

// healing is a queue of handshakes that no dial reaches until a time.
type healing struct {
	*handshakeQueue
	at time.Duration
}

func (h healing) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if h.Now() < h.at {
		host.Sleep(ctx, h.app, timeout)
		return nil, os.ErrDeadlineExceeded
	}
	return h.handshakeQueue.Dial(ctx, address, role, timeout)
}

// blackHole is a network in which no dial reaches anything.
type blackHole struct {
	*stage
	started, open int
}

func (b *blackHole) Dial(ctx context.Context, _ string, _ pki.Role, timeout time.Duration) (transport.Stream, error) {
	b.started++
	b.open++
	host.Sleep(ctx, b.app, timeout)
	b.open--
	return nil, os.ErrDeadlineExceeded
}

// callInto starts a call that keeps dialing, and returns once that is an outage.
func (s *stage) callInto(hole *blackHole) {
	s.network = hole
	c := s.client()
	s.app.Go(func() { _, _ = c.NewID(s.ctx) })
	s.sleep(10 * time.Second)
}

// Each would connect at the heal.
func TestFewDialsStayOpenInAnOutage(t *testing.T) {
	play(t, func(s *stage) {
		hole := &blackHole{stage: s}
		s.callInto(hole)
		for range 60 {
			if s.sleep(time.Second); hole.open > 4 {
				s.Errorf("%d dials are open, and only the last and three patient ones should be", hole.open)
				return
			}
		}
	})
}

// slowTo is a black hole, from which one address comes back behind a slow link.
type slowTo struct {
	*blackHole
	address string
}

func (n slowTo) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	if address != n.address || n.started < 10 {
		return n.blackHole.Dial(ctx, address, role, timeout)
	}
	if !host.Sleep(ctx, n.app, 2*time.Second) {
		return nil, context.Canceled
	}
	return n.app.Dial(ctx, address, role, timeout)
}

func TestOnlyLiveNodeIsFoundOverALinkThatCameBackSlower(t *testing.T) {
	play(t, func(s *stage) {
		for range 8 {
			s.network = slowTo{&blackHole{stage: s}, "node-1"}
			s.putWithin(2*time.Minute, s.client("node-1", "dead"))
		}
	})
}

func TestStarvedClientLooksAtItsDialsBeforeItStartsMore(t *testing.T) {
	play(t, func(s *stage) {
		hole := &blackHole{stage: s}
		s.callInto(hole)
		before := hole.started
		s.After(2*time.Second, s.app.Pause())
		s.sleep(3 * time.Second)
		s.equal("dials just after a stall", hole.started, before)
		s.sleep(2 * time.Second)
		s.equal("it dials again", hole.started > before, true)
	})
}

func TestCrowdThatComesBackShakesHandsOnceEach(t *testing.T) {
	play(t, func(s *stage) {
		const clients = 100
		queue, group := &handshakeQueue{stage: s, cost: 25 * time.Millisecond}, host.NewGroup(s.app)
		s.network = healing{queue, 10 * time.Second}
		for range clients {
			group.Go(func() { must.Get(s.client().NewID(s.within(time.Minute))) })
		}
		if group.Wait(); queue.handshakes != clients {
			s.Errorf("%d handshakes for %d clients", queue.handshakes, clients)
		}
	})
}

// A client that sends everything to the leader doesn't replace its main connection, so it may have no other.
func TestClientWithOnlyItsLeadersConnectionLeavesIt(t *testing.T) {
	play(t, func(s *stage) {
		s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			if node != "node-2" {
				reply.Route = &pb.Route{Last: 1<<64 - 1, Node: 2, Address: "node-2"}
			}
			return reply
		}
		for range 12 {
			c := s.client()
			for range 30 {
				s.put(c, "a")
			}
			for _, pipe := range s.Pipes() {
				if pipe.From == s.app && pipe.To != s.nodes["node-2"] {
					pipe.Reset()
				}
			}
			s.put(c, "b")
			resume := s.nodes["node-2"].Pause()
			s.putWithin(time.Second, c)
			resume()
			s.is(c.Close(), nil)
		}
	})
}

// A call whose request the intent writer has sent sleeps on, which must not pass for a stall of this process.
func TestLaterCallsDoNotDelayLeavingAFailedNode(t *testing.T) {
	took := func(later ...time.Duration) (first time.Duration) {
		play(t, func(s *stage) {
			c, group := s.client(), host.NewGroup(s.app)
			for i := range len(later) + 1 {
				s.expect(Committed)(c.Put(s.ctx, fmt.Sprint(object, i), nil))
			}
			s.nodes[s.connected()[0]].Pause()
			start := s.Now()
			for i, after := range later {
				group.Go(func() {
					s.sleep(after)
					s.expect(Committed)(c.Put(s.ctx, fmt.Sprint(object, i+1), nil))
				})
			}
			s.expect(Committed)(c.Put(s.ctx, fmt.Sprint(object, 0), nil))
			first = s.Now() - start
			group.Wait()
		})
		return first
	}
	alone := took()
	for after := 20 * time.Millisecond; after < alone; after += 20 * time.Millisecond {
		if beside := took(after); beside > alone+20*time.Millisecond {
			t.Errorf("a call took %v alone, and %v with another that began %v later", alone, beside, after)
		}
	}
}

// expiring is a network on which the client's certificate expires. As in TLS 1.3, a dial still succeeds, and the first read fails.
type expiring struct {
	transport.Network
	expired bool
	only    string // If this is set, no other node thinks so.
}

func (n *expiring) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, role, timeout)
	if err == nil && n.expired && (n.only == "" || n.only == address) {
		stream = refusedStream{stream}
	}
	return stream, err
}

type refusedStream struct{ transport.Stream }

func (refusedStream) Read([]byte) (int, error) {
	return 0, &net.OpError{Op: "remote error", Err: errors.New("tls: expired certificate")}
}

func TestSilentConnectionHidesNoExpiredCertificate(t *testing.T) {
	play(t, func(s *stage) {
		network := &expiring{Network: s.network}
		s.network = network
		c := s.client()
		s.put(c, "a")
		network.expired = true
		s.script = func(string, *pb.Request, func() *pb.Reply) *pb.Reply { return nil }
		for range 2 {
			_, err := c.Head(s.within(5*time.Second), object)
			s.is(err, transport.ErrCertificate)
		}
	})
}

// One node's clock is wrong, and the others are overloaded for a while.
func TestOneNodesRefusalEndsNoCallOnASilentConnection(t *testing.T) {
	play(t, func(s *stage) {
		network := &expiring{Network: s.network}
		s.network = network
		c := s.client()
		s.put(c, "a")
		s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if network.only = "node-1"; node == network.only {
				network.only = "node-2"
			}
			return decide()
		}
		s.put(c, "b")
		network.expired = true
		until := s.Now() + time.Minute
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			s.sleep(until - s.Now())
			return decide()
		}
		_, err := c.Head(s.within(45*time.Second), object)
		s.is(err, context.DeadlineExceeded)
		s.is(err, transport.ErrCertificate)
		_, err = c.Head(s.within(time.Minute), object)
		s.is(err, nil)
	})
}

// thin is a network that brings 4 kB a second. As with TLS, a read returns only once its record of up to 16 KiB is whole.
type thin struct {
	transport.Network
	stage *stage
}

func (n thin) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, role, timeout)
	return &thinStream{Stream: stream, stage: n.stage, onBytes: func() {}}, err
}

type thinStream struct {
	transport.Stream
	stage   *stage
	onBytes func()
}

func (s *thinStream) OnBytes(fn func()) { s.onBytes = fn }

func (s *thinStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p[:min(len(p), 16<<10)])
	for range n / 1000 {
		s.stage.sleep(time.Second / 4)
		s.onBytes()
	}
	return n, err
}

func TestARecordThatIsStillArrivingIsNotSilence(t *testing.T) {
	play(t, func(s *stage) {
		s.put(s.client(), strings.Repeat("x", 50_000))
		s.network, s.dials, s.requests = thin{s.network, s}, 0, nil
		_, err := s.client().Get(s.within(15*time.Second), object)
		s.is(err, nil)
		reads := 0
		for _, request := range s.requests {
			if request.GetRead() != nil {
				reads++
			}
		}
		if s.dials != 1 || reads != 1 {
			s.Fatalf("it took %d dials and %d reads", s.dials, reads)
		}
	})
}

const busyFleet = 100

// commitOnBusyNodes has a fleet make one commit each. It returns how many connections that took, and how many commits
// had no verdict in ten times as long as all need. The nodes share one processor, which takes every request in its turn,
// pings included, and even one whose connection has closed. Handshakes cost nothing here.
// The nodes say so many times that they are behind, as a real one does once a request has waited for a while.
func (s *stage) commitOnBusyNodes(notices int, busyFor time.Duration) (dials, undecided int) {
	const clients, cost = busyFleet, 50 * time.Millisecond
	var fleet []*Client
	for i := range clients {
		fleet = append(fleet, s.client())
		s.expect(Committed)(fleet[i].Put(s.ctx, fmt.Sprint(object, i), nil))
	}
	var busyUntil time.Duration
	s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
		busyUntil = max(busyUntil, s.Now()) + cost
		host.Sleep(s.ctx, s.nodes[node], busyUntil-s.Now())
		return decide()
	}
	before, group := s.dials, host.NewGroup(s.app)
	if s.requests = nil; notices > 0 {
		group.Go(func() {
			for range notices {
				s.sleep(200 * time.Millisecond)
				s.sayBusy(busyFor)
			}
		})
	}
	for i, c := range fleet {
		group.Go(func() {
			if v, _ := c.Put(s.within(10*clients*cost), fmt.Sprint(object, i), nil); v.Outcome != Committed {
				undecided++
			}
		})
	}
	group.Wait()
	return s.dials - before, undecided
}

func TestFleetGetsItsVerdictsFromNodesThatAreOnlyBusy(t *testing.T) {
	play(t, func(s *stage) {
		_, undecided := s.commitOnBusyNodes(0, 0)
		s.equal("commits with no verdict", undecided, 0)
	})
}

func (s *stage) sayBusy(d time.Duration) {
	for _, c := range s.conns {
		c.Send(&pb.Reply{BusyForMs: uint32(d.Milliseconds())})
	}
}

func TestFleetAddsNoWorkToNodesThatAreOnlyBusy(t *testing.T) {
	for notices, busyFor := range map[int]time.Duration{1: 10 * time.Second, 30: 500 * time.Millisecond} {
		play(t, func(s *stage) {
			dials, undecided := s.commitOnBusyNodes(notices, busyFor)
			s.equal("commits with no verdict", undecided, 0)
			s.equal("new connections", dials, 0)
			s.equal("requests other than pings", len(s.calls()), busyFleet)
		})
	}
}

func TestNodeThatFailsWhileBusyIsLeftOnceItsTimeIsUp(t *testing.T) {
	for asked, within := range map[time.Duration]time.Duration{2 * time.Second: 3 * time.Second, time.Hour: 11 * time.Second} {
		play(t, func(s *stage) {
			c := s.client()
			s.put(c, "a")
			s.sayBusy(asked)
			s.sleep(time.Millisecond)
			s.nodes[s.connected()[0]].Pause()
			s.putWithin(within, c)
		})
	}
}

// withDeadline gives a simulated context the deadline that it lacks.
type withDeadline struct {
	context.Context
	at time.Time
}

func (c withDeadline) Deadline() (time.Time, bool) { return c.at, true }

func TestEachCopyOfACommitSaysWhenItWasSent(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
		s.calls()
		s.expect(Unknown)(c.Put(withDeadline{s.within(10 * time.Second), s.app.Now().Add(10 * time.Second)}, object, nil))
		copies := slices.DeleteFunc(s.requests, func(r *pb.Request) bool { return r.GetCommit() == nil })
		first, second := copies[0], copies[1]
		if apart := int(first.SentMs+first.PatienceMs) - int(second.SentMs+second.PatienceMs); second.SentMs <= first.SentMs || apart*apart > 1 {
			s.Errorf("their deadlines are %d ms apart", apart)
		}
	})
}

func TestReadsAndLookupsSayHowLongTheirCallersWait(t *testing.T) {
	play(t, func(s *stage) {
		c, told := s.client(), 0
		id := s.put(c, "a").ID
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if request.PatienceMs > 0 && request.SentMs > 0 {
				told++
			}
			return decide()
		}
		ctx := withDeadline{s.ctx, s.app.Now().Add(time.Second)}
		must.Get(c.Head(ctx, object))
		must.Get(c.Lookup(ctx, object, id))
		s.equal("the requests that a node can shed", told, 2)
	})
}
