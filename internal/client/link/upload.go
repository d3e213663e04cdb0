package link

import "time"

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
func (p *Pool) pongWait(c *conn) time.Duration {
	if c.ping.behind <= large {
		return p.timing.pong(c.ping.behind)
	}
	return p.timing.pong(0) + min(max(p.timing.transfer(c.ping.behind), 2*c.upload.gap, minStall), maxStall)
}

// mayBeOnItsWay reports whether the node is still receiving or answering the requests up to a call's own. A copy would only double its work.
func (p *Pool) mayBeOnItsWay(w *Call, now time.Duration) bool {
	u := &w.conn.upload
	at := max(u.movedAt, w.conn.tookAt)
	return at > w.sentAt && now-at < p.timing.overdue(0) && u.arrivedTo <= w.sentAt
}
