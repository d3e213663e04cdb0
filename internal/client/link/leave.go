package link

import (
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A node whose network or processor is slow delays even the calls that it only forwards. It can compare itself with
// its peers, which a client can't, so it says so. The client then looks for another, and keeps that node until it has one.

const (
	// A load balancer may bring a client back to the same node, so the time between its tries doubles.
	minLeaveGap, maxLeaveDoublings = 2 * time.Second, 6
	forgetLeaves                   = 10 * time.Minute
)

var errSlowNode = errors.New("the node says that it is slow")

// leaver is how often a pool has lately left a slow node.
type leaver struct {
	left int
	next time.Duration // It leaves none before then.
}

// leaves reports whether the client may leave a slow node now, and if so counts that.
func (l *leaver) leaves(now time.Duration) bool {
	if now < l.next {
		return false
	}
	if now-l.next > forgetLeaves {
		l.left = 0
	}
	l.next = now + host.Jitter(minLeaveGap<<min(l.left, maxLeaveDoublings))
	l.left++
	return true
}

// leaveSlowNode replaces the main connection, if that is the one whose node says that it is slow.
// A connection to a leader needs nothing, since requests follow the leadership.
func (p *Pool) leaveSlowNode(c *conn, now time.Duration) {
	if c == p.main && c.doubt == nil && p.leaver.leaves(now) {
		p.keepHome(nil)
		p.distrust(c, errSlowNode)
	}
}

// slowAddress returns the address of the slow or cut-off node that the client is leaving, if it has heard of others, and otherwise "".
func (p *Pool) slowAddress() string {
	if c := p.main; c != nil && (errors.Is(c.doubt, errSlowNode) || errors.Is(c.doubt, errCutOff)) && c.direct && len(p.search.learned) > 0 {
		return c.address
	}
	return ""
}
