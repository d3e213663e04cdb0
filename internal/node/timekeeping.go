package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/clock"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// A node dates and admits IDs, dates receipts and judges certificates by the cluster's time (package clock).
// It reads another machine's clock from the Hello of a connection that it opens for that alone.

const (
	// surveyedNodes is how many others one survey asks, so its cost doesn't grow with the cluster.
	surveyedNodes = 4
	// surveyEvery is in election time-outs. Surveys come sooner after a start, and if this machine's clock jumps or is outvoted.
	surveyEvery = 32
	// A clock that moves by more than maxDrift against monotonic time, between two looks, has jumped.
	maxDrift = 2 * time.Second
)

const unknownTime = "this node has reached too few machines to know the time"

// timekeeping is a node's part in the cluster's time.
type timekeeping struct {
	clock *clock.Clock
	// surveyedFor is what bootTime was when the last whole survey began, or nil before the first.
	surveyedFor atomic.Pointer[time.Time]
	// inTouch means that two nodes or most anchors greeted the last survey. If the node has heard
	// too few clocks even so, it has none to go by but its own: anchors of the first release tell no time.
	inTouch atomic.Bool
}

// bootTime is the wall clock less monotonic time. It changes if the clock is set, or the machine is suspended.
func (n *node) bootTime() time.Time { return n.Runtime.Now().Round(0).Add(-n.Runtime.Elapsed()) }

// surveyed reports whether a survey has been made since this machine's clock last jumped.
func (n *node) surveyed() bool {
	was := n.surveyedFor.Load()
	return was != nil && n.bootTime().Sub(*was).Abs() < maxDrift
}

// keepTime makes the surveys.
func (n *node) keepTime() {
	for pause := n.election; n.ctx.Err() == nil; {
		if !n.surveyed() {
			pause = n.election
		}
		bootTime := n.bootTime()
		n.inTouch.Store(n.survey())
		n.surveyedFor.Store(&bootTime)
		if pause = min(2*pause, surveyEvery*n.election); !n.knowsTime() {
			pause = n.election / 2
		} else if n.clock.Skew() != 0 { // it relies on what it has heard, so that must be fresh
			pause = 2 * n.election
		}
		for due := n.Runtime.Elapsed() + host.Jitter(pause); host.Sleep(n.ctx, n.Runtime, n.election/2); {
			if n.Runtime.Elapsed() >= due || !n.surveyed() {
				break
			}
		}
	}
}

// survey asks a few nodes, and then the anchors unless two nodes have answered. It reports whether enough did.
func (n *node) survey() bool {
	var nodes, anchors []clockSource
	for _, p := range n.peers() {
		if p.Id != n.ID {
			nodes = append(nodes, clockSource{pki.Identity{Role: pki.Node, Name: p.Name}, p.Address, pb.Hello_MAP, n.clock.NoteNode})
		}
	}
	first := host.Random() % uint64(max(len(nodes), 1))
	if n.askClocks(slices.Concat(nodes[first:], nodes[:first])[:min(len(nodes), surveyedNodes)]) >= 2 {
		return true
	}
	if m := n.Map(); m.Node(n.ID) != nil {
		for _, a := range m.AnchorsOf(m.Node(n.ID)) {
			anchors = append(anchors, clockSource{pki.Identity{Role: pki.Anchor, Name: a.Name}, a.Address, pb.Hello_ANCHOR, n.clock.NoteAnchor})
		}
	}
	return n.askClocks(anchors) > len(anchors)/2
}

// clockSource is a machine whose clock can be read.
type clockSource struct {
	who     pki.Identity
	address string
	purpose pb.Hello_Purpose
	note    func(name string, unixMillis int64)
}

// askClocks returns how many of the machines answer promptly. Later answers are noted too.
func (n *node) askClocks(sources []clockSource) int {
	var ended, answered atomic.Int64
	done := n.Runtime.NewSignal()
	for _, source := range sources {
		n.tasks.Go(func() {
			if hello, err := n.askClock(source); err == nil {
				if hello.TimeMs != 0 {
					source.note(source.who.Name, hello.TimeMs)
				}
				answered.Add(1)
			}
			if int(ended.Add(1)) == len(sources) {
				done.Notify()
			}
		})
	}
	if len(sources) > 0 {
		done.Wait(n.ctx, n.election/2+n.dialer.Allowance())
	}
	return int(answered.Load())
}

func (n *node) askClock(source clockSource) (*pb.Hello, error) {
	conn, err := wire.DialMachine(n.ctx, n.Runtime, n.Network, source.address, source.who, source.purpose, 3*n.timeout())
	if err != nil {
		return nil, err
	}
	defer n.conns.Add(conn, nil)()
	_, stop := wire.Watch(n.ctx, n.Runtime, conn, 3*n.timeout())
	defer stop()
	return conn.ReceiveHello()
}

// knowsTime reports whether the node has heard enough clocks, or all that there are.
func (n *node) knowsTime() bool {
	if n.inTouch.Load() {
		return true
	}
	_, basis := n.clock.Read()
	return basis == clock.Nodes || basis == clock.Anchors && n.surveyedFor.Load() != nil
}

// awaitTime is knowsTime, but just after the node has started it waits for the first survey.
func (n *node) awaitTime() bool {
	for n.surveyedFor.Load() == nil && !n.knowsTime() && host.Sleep(n.ctx, n.Runtime, n.election/64) {
	}
	return n.knowsTime()
}

// timeFor is the time to tell the other end of a connection, in milliseconds. A node gets this machine's own clock,
// for its survey. Anyone else gets the cluster's time, or 0 if this node does not know it.
func (n *node) timeFor(who *pki.Identity) int64 {
	switch {
	case who.Role == pki.Node:
		return n.Runtime.Now().UnixMilli()
	case n.awaitTime():
		return n.clock.Now().UnixMilli()
	}
	return 0
}

// pong answers a ping. A client that was greeted without the time is sent that, or else sent on to another node.
func (n *node) pong(c *call) {
	reply := &pb.Reply{Detail: n.holdingUp(clientOf(c))}
	if from := clientOf(c); from != nil && from.untimed {
		if reply.Keys = (&pb.Keys{TimeMs: n.timeFor(&from.who)}); reply.Keys.TimeMs == 0 {
			c.Fail(pb.Reply_UNAVAILABLE, unknownTime)
			return
		}
	}
	c.Answer(reply)
}

// expired reports whether a certificate's end has passed. A fast clock refuses nobody before the first survey.
func (n *node) expired(notAfter time.Time) bool {
	if n.clock.Now().After(notAfter) {
		n.awaitTime()
	}
	return n.clock.Now().After(notAfter)
}
