package link

import (
	"slices"
	"time"
)

// A node looks for a leader for about two seconds before it refuses a call. A client whose calls all end sooner
// must still hear that refusal, or it would never leave a node that is cut off.

const (
	maxEnded = 64
	// keepEnded is far longer than a node looks for a leader.
	keepEnded = time.Minute
)

// endedCall is what a connection remembers of a call that has ended without its reply.
type endedCall struct {
	tag, at uint64
	sentAt  time.Duration
}

// rememberEnded prefers the older calls if there are too many, since their replies come first.
func (c *conn) rememberEnded(w *Call, now time.Duration) {
	c.ended = slices.DeleteFunc(c.ended, func(e endedCall) bool { return now-e.sentAt > keepEnded })
	if !w.unsent && len(c.ended) < maxEnded {
		c.ended = append(c.ended, endedCall{w.request.Tag, w.at, w.sentAt})
	}
}

func (c *conn) takeEnded(tag uint64) (e endedCall, ok bool) {
	i := slices.IndexFunc(c.ended, func(e endedCall) bool { return e.tag == tag })
	if i < 0 {
		return e, false
	}
	e = c.ended[i]
	c.ended = slices.Delete(c.ended, i, i+1)
	return e, true
}
