package link

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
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

// A call gets a new tag for each try. If a node has turned one copy away, it may still have another with the old tag, and decide that first.
// The call takes that answer too. Otherwise it would wait for the log once more, while a turn that the answer has brought runs out.

// retag notes that a call, of which so many copies are still unanswered, goes on under another tag.
func (c *conn) retag(old, next uint64, copies int) {
	for earlier, current := range c.retagged {
		if current == old {
			c.retagged[earlier] = next
		} else if c.pending[current] == nil && len(c.retagged) >= maxRetagged {
			clear(c.retagged)
		}
	}
	if copies > 0 && len(c.retagged) < maxRetagged {
		if c.retagged == nil {
			c.retagged = map[uint64]uint64{}
		}
		c.retagged[old] = next
	}
}

// maxRetagged bounds the old tags that a connection remembers. Forgetting one costs only time.
const maxRetagged = 64

// redirect gives the answer to such a copy its call's present tag.
func (c *conn) redirect(reply *pb.Reply) {
	if current, ok := c.retagged[reply.Tag]; ok && reply.Status == pb.Reply_OK {
		delete(c.retagged, reply.Tag)
		reply.Tag, reply.CiphertextKept = current, false // The node keeps a ciphertext under the old tag.
	}
}
