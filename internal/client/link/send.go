package link

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// What the wire has been given can't be taken back. So on a link that is behind, requests wait here as calls,
// and one that ends meanwhile is never sent.

const (
	// The wire is given no request while more than this many bytes wait in it.
	maxAhead = 64 << 10
	// A frame that begins this long after a request does not put off its next copy, since the request may have been lost.
	maxPutOff = time.Minute
	// The queue is looked at this often while it has only calls that wait for a retry (kept.go).
	heldPoll = 10 * time.Millisecond
)

// send hands a request to the wire, or else queues its call.
func (c *conn) send(w *Call, now time.Duration) {
	c.dropSuperseded(w)
	if held := c.awaitsRetry(now) && w.size > large; !held && !c.feeding && c.wire.Backlog() <= maxAhead || c.findKept(w) >= 0 {
		c.write(w, now)
		return
	}
	w.unsent, c.unsent = true, append(c.unsent, w.request.Tag)
	if !c.feeding {
		c.feeding = true
		c.rt.Go(c.feed)
	}
}

// feed is the goroutine that sends the queued calls as the wire drains. If the wire fails, its reader ends them.
func (c *conn) feed() {
	for more := true; more && c.wire.Drain(context.Background(), maxAhead) == nil; {
		c.mu.Lock()
		allHeld := c.sendQueued()
		more = len(c.unsent) > 0
		c.feeding = more
		c.mu.Unlock()
		if allHeld {
			host.Sleep(context.Background(), c.rt, heldPoll)
		}
	}
}

// sendQueued sends calls until the wire is full, and reports whether it has stopped because the rest must wait for a retry.
func (c *conn) sendQueued() (allHeld bool) {
	var held []uint64
	now := c.rt.Elapsed()
	for hold := c.awaitsRetry(now); len(c.unsent) > 0 && c.wire.Backlog() <= maxAhead; c.unsent = c.unsent[1:] {
		if last := len(c.unsent) - 1; c.hasWaited(c.pending[c.unsent[0]], 1, now) { // In order, each would arrive as its caller gave up.
			c.unsent[0], c.unsent[last] = c.unsent[last], c.unsent[0]
		}
		switch w := c.pending[c.unsent[0]]; {
		case w == nil:
		case hold && w.size > large:
			held = append(held, c.unsent[0])
		default:
			c.write(w, now)
		}
	}
	if len(held) == 0 {
		return false
	}
	allHeld, c.unsent = len(c.unsent) == 0, append(held, c.unsent...)
	return allHeld
}

// hasWaited reports whether a queued call has less time left than so many times its wait so far. The call may be nil.
func (c *conn) hasWaited(w *Call, times int, now time.Duration) bool {
	return w != nil && !w.deadline.IsZero() && w.deadline.Sub(c.rt.Now()) < time.Duration(times)*(now-w.sentAt)
}

// isLineBehind reports whether the queue is long for the calls in it. New writes should then wait before they have their intents.
func (c *conn) isLineBehind(now time.Duration) bool {
	return len(c.unsent) > 0 && c.hasWaited(c.pending[c.unsent[0]], 16, now)
}

func (c *conn) write(w *Call, now time.Duration) {
	w.unsent, w.resendAfter = false, 2*(now-w.sentAt)+c.timing.overdue(w.size)+w.request.Waits()
	if w.request.Object != "" {
		w.request.PatienceMs, w.request.SentMs = c.patienceOf(w), uint32(now/time.Millisecond)
	}
	w.copies++
	c.wire.SendAfter(w.message(), c.gap())
}

// patienceOf is the time that a call has left, in milliseconds, or 0 if that is not known.
func (c *core) patienceOf(w *Call) uint32 {
	if w.deadline.IsZero() {
		return 0
	}
	return uint32(min(max(w.deadline.Sub(c.rt.Now()).Milliseconds(), 1), math.MaxUint32))
}

// withdraw spares the node the copies of a read that it has yet to answer, once the call has ended.
func (c *conn) withdraw(w *Call) {
	if w.copies > 0 && w.request.Withdrawable() {
		c.wire.Send(pb.Withdrawal(w.request.Tag))
	}
}

// Tell sends a small request on an object once, if that needs no dial, and ignores the reply.
func (p *Pool) Tell(request *pb.Request) {
	p.addAcknowledgement(request)
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.ready(&Call{request: request, at: proof.Locate(request.Object)}); c != nil {
		p.lastTag++
		request.Tag = p.lastTag
		c.wire.Send(request)
	} else if !p.closed && p.grams != nil {
		p.grams.tell(request)
	}
}

// arrival is what a connection knows of the frames that take long to arrive.
type arrival struct {
	began      time.Duration // This is when the first part of the present frame came, or 0. Only the reader uses it.
	reportedAt time.Duration // The leaders were last told of a slow frame then. Only the reader uses it.
	// The last slow frame began then, and its latest part came then.
	slowBegan, slowAt atomic.Int64
}

func (a *arrival) notePart(now time.Duration) {
	if a.began == 0 {
		a.began = now
	} else if now-a.began >= minQuiet {
		a.slowBegan.Store(int64(a.began))
		a.slowAt.Store(int64(now))
	}
}

// notePart takes the arrival of a part of a frame. If that is slow, each read that may hold a turn keeps it.
func (c *conn) notePart() {
	now, a := c.heardAt(), &c.arrival
	c.lastArrival.Store(int64(now))
	a.notePart(now)
	if now-max(a.began, a.reportedAt) < pb.TransferReportEvery {
		return
	}
	a.reportedAt = now
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tag := range slices.Sorted(maps.Keys(c.pending)) {
		if request := c.pending[tag].request; request.GetRead().GetContents() && request.TransfersInTurn() {
			c.wire.Send(request.TransferReport())
		}
	}
}

// LastArrival is when a part of a large reply last came, or 0.
func (p *Pool) LastArrival() time.Duration { return time.Duration(p.lastArrival.Load()) }

// replyMayBeArriving reports whether a slow frame may be a call's reply, or be holding it up. The node would answer a copy in full.
func (c *conn) replyMayBeArriving(w *Call, now time.Duration) bool {
	began, at := time.Duration(c.arrival.slowBegan.Load()), time.Duration(c.arrival.slowAt.Load())
	return at > w.sentAt && now-at < c.timing.overdue(0) && began < w.sentAt+maxPutOff
}

// These bound what a large request adds to the wait for a pong, if its node would report any progress. The least covers
// the time between reports. The most leaves TCP time to resend several times, since a new connection starts the upload afresh.
const minStall, maxStall = 500 * time.Millisecond, 8 * time.Second

// upload is what a connection knows of the requests that take long to reach the node.
type upload struct {
	movedAt   time.Duration // Its last report came then.
	gap       time.Duration // This is the longest time between two reports while one ping was waiting.
	arrivedTo time.Duration // A request that was made then has been answered, so all earlier ones have arrived.
}

// noteReport takes a report of progress. A ping that has waited since before the last one shows that the link was not idle between them.
func (c *conn) noteReport(now time.Duration) {
	u := &c.upload
	if c.ping.tag != 0 && c.ping.sentAt <= u.movedAt {
		u.gap = max(u.gap, now-u.movedAt)
	}
	u.movedAt = now
}

// pongWait is how long a node that has been pinged may be silent. A link may deliver in bursts, and the node
// does not report the first part of a request, so that can take two gaps.
func (c *conn) pongWait() time.Duration {
	if c.ping.behind <= large {
		return c.timing.pong(c.ping.behind)
	}
	return c.timing.pong(0) + min(max(c.timing.transfer(c.ping.behind), 2*c.upload.gap, minStall), maxStall)
}

// mayBeOnItsWay reports whether the node is still receiving or answering the requests up to a call's own. A copy would only double its work.
func (c *conn) mayBeOnItsWay(w *Call, now time.Duration) bool {
	u := &c.upload
	at := max(u.movedAt, c.tookAt)
	return at > w.sentAt && now-at < c.timing.overdue(0) && u.arrivedTo <= w.sentAt
}

// mayBeUnread reports whether a request may still wait for a node that has said that it is behind with its reading.
// A copy would add to its work. See journal/signs-of-life.md.
func (c *conn) mayBeUnread(w *Call, now time.Duration) bool {
	return c.busyUntil > w.sentAt && now-c.busyUntil < c.timing.overdue(0)
}
