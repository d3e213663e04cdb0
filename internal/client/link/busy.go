package link

import "time"

// mayBeUnread reports whether a request may still wait for a node that has said that it is behind with its reading.
// A copy would add to its work. See journal/signs-of-life.md.
func (p *Pool) mayBeUnread(w *Call, now time.Duration) bool {
	return w.conn.busyUntil > w.sentAt && now-w.conn.busyUntil < p.timing.overdue(0)
}
