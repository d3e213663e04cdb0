package link

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// This file moves the main connection to the node that answers most of a client's requests, which spares the cluster
// their forwarding. The client says when a move is worth its handshake, and that node says when it may come.
// The old connection serves until the new one is greeted, so no call waits. See journal/moving-to-the-leader.md.

const (
	// An answer from the favourite node adds one to its lead, and one from any other takes this much away.
	// So a lead grows only while that node gives more than three quarters of the answers.
	strayAnswer = 3
	// An answer that was forwarded into the leader zone adds this much, from whichever node. It may have cost two round trips between sites.
	distantAnswer = 4
	// A node is the client's home, or is not, once the favourite has the least lead.
	// A first move waits until forwarding has cost about as much as a handshake, and each move or failed dial quadruples that.
	// Over a slow link forwarding costs the client nothing, and a handshake may cost money, so that needs the most.
	minLead, moveLead, maxLead = 2, 16, 128
	// A satellite's modem may answer TCP by itself, so a link also counts as slow if no answer was quicker than this.
	slowAnswer = 400 * time.Millisecond
	// A client rests for between half of this and all of it after it has lost its node or its leader, since either may soon
	// be back. It does so after a move too, twice as long each time, up to maxRests doublings.
	rest     = time.Minute
	maxRests = 8
	// A client's moves are forgotten after this long without one.
	forgetMoves = 24 * time.Hour
	maxMoveWait = 10 * time.Second
	drainPoll   = 50 * time.Millisecond
)

var errMoved = errors.New("the client has moved to another node")

// favourite is the node that has lately given the most answers.
type favourite struct {
	address string
	lead    int // Invariant: 0 <= lead <= maxLead.
}

// count takes an answer that has come through a node, and returns the address of the one that gave it. The route is nil if they are the same.
func (f *favourite) count(through string, route *pb.Route) (from string) {
	from = through
	if route != nil {
		from = route.Address
	}
	switch {
	case route.GetIntoLeaderZone():
		f.address, f.lead = strings.Clone(from), min(f.lead+distantAnswer, maxLead)
	case from == f.address:
		f.lead = min(f.lead+1, maxLead)
	case f.lead > strayAnswer:
		f.lead -= strayAnswer
	default:
		f.address, f.lead = strings.Clone(from), 1 // The address may point into the reply's frame.
	}
	return from
}

// mover is what a pool knows of where its requests are answered.
type mover struct {
	favourite
	moves     int // This counts dials that followed an invitation, whether or not they connected.
	firstLead int // This replaces moveLead, unless it is 0.
	restUntil time.Duration
	spreads   spreads
	cancel    context.CancelFunc // This ends the goroutine that moves. It is nil if none runs.
	leaving   *conn              // This is the former main connection, while it owes replies.
}

// MoveEagerly lets the first move come at the least lead. It is called before the first call.
func (p *Pool) MoveEagerly() { p.mover.firstLead = minLead }

func (m *mover) restFor(d, now time.Duration) { m.restUntil = max(m.restUntil, now+host.Jitter(d)) }

// wouldMove reports whether a request on this connection should ask for an invitation.
func (p *Pool) wouldMove(c *conn, now time.Duration) bool {
	m := &p.mover
	if c != p.main || !c.direct || m.address == c.address || m.cancel != nil || now < m.restUntil {
		return false
	}
	if c.fastest > slowAnswer || transport.IsDistant(c.stream.Stream) {
		return m.lead == maxLead
	}
	if now-m.restUntil > forgetMoves {
		m.moves = 0
	}
	return m.lead >= min(cmp.Or(m.firstLead, moveLead)<<(2*min(m.moves, maxRests)), maxLead)
}

// tally counts the answer to a call on an object, and accepts the invitation that it may bring.
func (p *Pool) tally(c *conn, reply *pb.Reply, now time.Duration) {
	m := &p.mover
	from := m.count(c.address, reply.Route)
	if c != p.main || from != m.address || m.lead < minLead {
		return
	}
	switch {
	case from == c.address && (c.standing == arrived || c.standing == away && now >= m.restUntil):
		c.standing = atHome
		p.keepHome(c)
	case from != c.address && c.standing != away:
		if c.standing == atHome {
			m.restFor(rest, now)
		}
		c.standing = away
		p.keepHome(nil)
	}
	if reply.MoveAfterMs != 0 && p.wouldMove(c, now) {
		p.startMove(c, m.address, reply.KeyGeneration, min(time.Duration(reply.MoveAfterMs)*time.Millisecond, maxMoveWait))
	}
}

func (p *Pool) startMove(from *conn, address string, generation uint64, wait time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	timeout := p.timing.dial(0)
	p.mover.cancel = cancel
	p.rt.Go(func() { p.move(ctx, from, address, generation, wait, timeout) })
}

// standing says whether a main connection leads to the favourite node.
type standing byte

const (
	arrived standing = iota
	atHome
	away
)

// move is the goroutine that replaces the main connection. It changes nothing unless the other node greets it in time.
// That node is asked for the notices of rotations after a generation, so the client's keys stay fresh.
func (p *Pool) move(ctx context.Context, from *conn, address string, generation uint64, wait, timeout time.Duration) {
	var c *conn
	var hello *pb.Hello
	if host.Sleep(ctx, p.rt, wait) {
		c, hello = p.dialAndGreet(ctx, address, timeout, &pb.Hello{KeyGeneration: generation})
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	m := &p.mover
	m.restFor(rest<<min(m.moves, maxRests), p.rt.Elapsed())
	m.moves++
	switch {
	case c == nil:
	case p.main != from || p.closed:
		c.wire.Close()
	default:
		c.direct, c.fastest, c.standing = hello.Address == address, from.fastest, atHome
		p.rt.Go(func() { p.readAfter(c, hello, nil) })
		p.keepHome(c)
		p.handOver(ctx, from, c)
	}
	m.cancel()
	m.cancel, m.leaving = nil, nil
}

// dialAndGreet returns nil unless a node sends its Hello in time. One that is full closes the connection instead.
func (p *Pool) dialAndGreet(ctx context.Context, address string, timeout time.Duration, own *pb.Hello) (*conn, *pb.Hello) {
	c, err := p.dial(ctx, address, timeout, own)
	if err != nil {
		return nil, nil
	}
	var ended atomic.Bool // This is set by the greeting or the time-out, whichever comes first.
	greeted := p.rt.NewSignal()
	defer greeted.Notify()
	p.rt.Go(func() {
		greeted.Wait(ctx, timeout)
		if !ended.Swap(true) {
			c.wire.Close()
		}
	})
	hello, err := c.wire.ReceiveHello()
	if ended.Swap(true) || err != nil {
		c.wire.Close()
		return nil, nil
	}
	return c, hello
}

// handOver makes a connection the main one. The watches follow at once, and the old one is closed when it owes no reply.
func (p *Pool) handOver(ctx context.Context, old, c *conn) {
	p.main, p.mover.leaving = c, old
	p.stopSearch()
	p.tender.noteConnection()
	old.failWatches(errMoved)
	for old.doubt == nil && len(old.pending) > 0 && ctx.Err() == nil {
		p.unlocked(func() { host.Sleep(ctx, p.rt, drainPoll) })
	}
	if c.pending != nil {
		p.cluster.Keys.Moved(old, c)
	}
	p.drop(old, errMoved)
}

// stopMoving ends a move that is under way, and closes the connection that it has replaced.
func (p *Pool) stopMoving(why error) {
	if m := &p.mover; m.cancel != nil {
		m.cancel()
		if m.leaving != nil {
			p.drop(m.leaving, why)
		}
	}
}

// A node that has far more clients than another asks some to go there, as when a site has returned. Such a move
// is like one to the leader, so no call waits for it. See journal/spreading-connections.md.

// A load balancer may bring a client back to the same nodes for ever, so it follows only so many requests in forgetMoves.
const maxSpreads = 4

// spreads counts the requests that a pool has followed since a time.
type spreads struct {
	followed int
	since    time.Duration
}

// spreadTo follows a node's request to move to an address, unless the client is better off where it is.
func (p *Pool) spreadTo(c *conn, address string, now time.Duration) {
	m, stable := &p.mover, p.cluster.Nodes.Stable
	if now-m.spreads.since > forgetMoves {
		m.spreads = spreads{since: now}
	}
	switch {
	case c != p.main || c.doubt != nil || m.cancel != nil || m.spreads.followed == maxSpreads:
		return
	case !c.direct:
		address = c.address // The client keeps to the way that its profile names.
	case m.address == c.address && m.lead >= cmp.Or(m.firstLead, moveLead): // It would only move back.
		return
	case slices.Contains(stable, c.address) && !slices.Contains(stable, address): // Its profile may name only the nodes that are near.
		return
	}
	m.spreads.followed++
	p.startMove(c, strings.Clone(address), uint64(p.cluster.Keys.Newest()), 0)
}
