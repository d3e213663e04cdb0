package link

import (
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file spares a node that has said that it is busy. See journal/signs-of-life.md and journal/shedding-late-calls.md.

// mayBeUnread reports whether a request may still wait for a node that is behind with its reading. A copy would add to its work.
func (p *Pool) mayBeUnread(w *Call, now time.Duration) bool {
	return w.conn.busyUntil > w.sentAt && now-w.conn.busyUntil < p.timing.overdue(0)
}

// holdResolves applies a node's answer to one Resolve to the next ones too. In an overload every call that has run out
// of time comes back as one, and turning it away costs the node a third of a commit.
func (c *conn) holdResolves(w *Call, reply *pb.Reply, now time.Duration) {
	if reply.Status == pb.Reply_BUSY && w.request.GetResolve() != nil {
		c.resolveAt = now + host.Jitter(min(time.Duration(reply.RetryAfterMs)*time.Millisecond, maxRetryAfter)*3/2)
	}
}

var errHeld = errors.New("the cluster is overloaded")

// heldFor is how long a call must wait before it is sent on a connection.
func (p *Pool) heldFor(c *conn, w *Call) time.Duration {
	if w.request.GetResolve() == nil {
		return 0
	}
	return c.resolveAt - p.rt.Elapsed()
}
