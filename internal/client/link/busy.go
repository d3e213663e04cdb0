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

// Turning a commit away costs a node a third as much as serving it, and leaves its caller in doubt. So a node that has done that
// asks the client to hold back its next commits. Those then ask for the keys, and that request waits here.
// A commit that runs out of time meanwhile has no intent yet, so it fails without any doubt.

var errHeld = errors.New("the cluster is overloaded")

func (p *Pool) holdCommits(reply *pb.Reply, now time.Duration) {
	p.keys.heldUntil = now + host.Jitter(min(time.Duration(reply.HoldCommitsMs)*time.Millisecond, maxRetryAfter))
}

// heldFor is how long a call must wait before it is sent.
func (p *Pool) heldFor(w *Call) time.Duration {
	if w.request.GetPrepare() == nil {
		return 0
	}
	return p.keys.heldUntil - p.rt.Elapsed()
}
