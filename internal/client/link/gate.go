package link

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A commit whose caller gives up after it was sent is in doubt, and resolving it costs the cluster as much as a commit.
// So an overload of impatient callers can be shed for free only here, before a write has its intent.
//
// Each connection has a gate, and so do the datagrams. Its node closes that by naming a queue, and opens it by saying that the queue has ended.
// A gate that has long been closed lets calls through until the next reply, unless its queue is so long that they would end in doubt.
// It then asks the node for the queue again. See journal/shedding-late-calls.md.

// Errand says how far a write has got. A closed gate holds it back if it has less time left than so many queues.
// No other call is held back, least of all one that ends a doubt.
type Errand int

const (
	// NewWrite has cost the cluster nothing so far.
	NewWrite Errand = pb.PatientQueues
	// WriteUnderWay has got through the gate, and then fetched keys.
	WriteUnderWay Errand = 2
)

// closedPatiences is how long a gate stays closed to a call, as a multiple of the time that the call has.
// It never does for longer than maxBusy.
const closedPatiences = 3

// heldSilence is how long a node may be silent before a held call watches it, as a call that was sent would.
// Earlier pings would take much of the time that the gate saves the node.
const heldSilence = 3 * time.Second

// gate is what a node has said of its queue. The zero value is open.
type gate struct {
	queue time.Duration
	// closedAt is when the node first named a queue, since the gate last let a call through. It is 0 if the gate is open.
	closedAt time.Duration
	held     holdbacks
	openings int // Each has emptied held.
	// probe is the tag of the last ping that asked for the queue, which was sent at probedAt.
	probe    uint64
	probedAt time.Duration
}

// holdbacks are calls that wait. The oldest is first. Some may have ended.
type holdbacks []*Holdback

func (list *holdbacks) add(h *Holdback) {
	for len(*list) > 0 && (*list)[0].ended {
		*list = (*list)[1:]
	}
	*list = append(*list, h)
}

func (list *holdbacks) wake() {
	for _, h := range *list {
		h.wake.Notify()
	}
}

// noteQueue sees each reply and notice. The tag of a notice is 0.
func (p *Pool) noteQueue(g *gate, reply *pb.Reply, tag uint64, now time.Duration) {
	switch {
	case reply.QueueMs != 0:
		g.queue, g.closedAt = time.Duration(reply.QueueMs)*time.Millisecond, cmp.Or(g.closedAt, now)
		if p.heardOfQueue.Store(true); tag != 0 && tag == g.probe {
			g.held.wake()
		}
	case g.queue != 0 && (reply.QueueEnded || tag != 0):
		g.open()
	}
}

func (g *gate) open() {
	g.held.wake()
	*g = gate{openings: g.openings + 1}
}

// Holdback is a call that waits at a gate. Its owner calls Advance as for a [Call], until that ends it.
type Holdback struct {
	pool     *Pool
	gate     *gate
	conn     *conn // This is nil at the gate of the datagrams.
	wake     host.Notifier
	patience time.Duration // The call had this much time when it came.
	// The gate lets it through at until, whatever the node says.
	until, deadline time.Duration
	openings        int  // This was the gate's count when the call joined its list.
	tooLate         bool // It is in the pool's list of that name.
	ended           bool
}

// HoldBack returns nil if a call on the object may go on at once. One without a deadline always may.
func (p *Pool) HoldBack(ctx context.Context, object string, errand Errand, wake host.Notifier) *Holdback {
	if !p.heardOfQueue.Load() {
		return nil
	}
	deadline, limited := ctx.Deadline()
	patience, now := deadline.Sub(p.rt.Now()), p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	g, c := p.gateFor(object, now)
	if !limited || g == nil || g.closedAt == 0 || patience >= time.Duration(errand)*g.queue {
		return nil
	}
	until := g.closedAt + min(closedPatiences*patience, maxBusy)
	if now >= until && !g.dooms(patience) {
		g.closedAt = 0
		return nil
	}
	h := &Holdback{pool: p, gate: g, conn: c, wake: wake, patience: patience, until: until, deadline: now + patience, openings: g.openings}
	g.held.add(h)
	return h
}

// gateFor returns the gate of the way that a small write would take, or nil. If the client uses both ways, that is the one with the later word.
func (p *Pool) gateFor(object string, now time.Duration) (*gate, *conn) {
	c := cmp.Or(p.routes.pick(proof.Locate(object)), p.main)
	if p.usesDatagrams() && (c == nil || !p.isBusy(now) && p.grams.heardAt >= c.heardAt()) {
		return &p.grams.gate, nil
	}
	if c != nil {
		return &c.gate, c
	}
	return nil, nil
}

// Advance returns how long to wait, which is 0 once the call may go on, or ctx has ended. The receiver may be nil.
func (h *Holdback) Advance(ctx context.Context) (wait time.Duration, err error) {
	if h == nil {
		return 0, nil
	}
	h.pool.mu.Lock()
	defer h.pool.mu.Unlock()
	g := h.gate
	if g.queue != 0 && h.openings != g.openings { // The gate has closed again before this call has seen it open.
		h.openings = g.openings
		g.held.add(h)
	}
	switch now := h.pool.rt.Elapsed(); {
	case ctx.Err() != nil:
		err = fmt.Errorf("the cluster is overloaded, so nothing was sent: %w", context.Cause(ctx))
	case h.pool.closed:
		err = ErrClosed
	case g.queue != 0 && now < h.until:
		return min(h.until-now, h.watchNode(now)), nil
	case g.dooms(h.patience):
		h.probe(now)
		return h.watchNode(now), nil
	case h.deadline-now < max(h.patience/4, time.Duration(WriteUnderWay)*g.queue): // It would probably end in doubt.
		if !h.tooLate {
			h.tooLate = true
			h.pool.tooLate.add(h)
		}
		return host.Forever, nil
	default:
		g.closedAt = 0
	}
	h.ended = true
	return 0, err
}

// dooms reports whether a write with so much time would probably end in doubt.
// An open gate dooms none, not even one whose deadline has passed. The ticket for a probe may be gone by then.
func (g *gate) dooms(patience time.Duration) bool {
	return g.queue != 0 && patience < time.Duration(WriteUnderWay)*g.queue
}

// probe asks for the node's queue, which may have shrunk, no more often than the gate would have let a write through.
func (h *Holdback) probe(now time.Duration) {
	switch p, g := h.pool, h.gate; {
	case now-g.probedAt < min(closedPatiences*h.patience, maxBusy):
	case h.conn != nil:
		g.probe, g.probedAt = p.sendPing(h.conn, new(pb.Ping)), now
	default:
		p.probe(p.ownFlow(), now)
		g.probe, g.probedAt = p.ownFlow().tag, now
	}
}

// watchNode leaves a node that has gone without closing its connection, which opens the gate. It returns how soon to look again.
// A client that uses both transports is owed a call back on each whose gate is closed, and the write may need either.
func (h *Holdback) watchNode(now time.Duration) time.Duration {
	p, c, wait := h.pool, h.conn, never
	if c == nil && p.main != nil && p.main.gate.queue != 0 {
		c = p.main
	}
	if c != nil {
		wait = p.watchHeld(c, now)
	}
	if g := p.grams; p.usesDatagrams() && g.gate.queue != 0 {
		if left := g.heardAt + heldSilence - now; left > 0 {
			return min(wait, left)
		}
		g.path.sent(g.heardAt)
		wait = min(wait, p.watchPath(now))
	}
	return wait
}

func (p *Pool) watchHeld(c *conn, now time.Duration) time.Duration {
	if left := c.heardAt() + heldSilence - now; left > 0 {
		return left
	}
	return p.watch(c, now)
}
