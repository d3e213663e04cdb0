package link

import (
	"context"
	"errors"
	"slices"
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
	if c := p.main; c != nil && (errors.Is(c.doubt, errSlowNode) || errors.Is(c.doubt, errCutOff)) && c.direct && len(p.cluster.Nodes.Learned) > 0 {
		return c.address
	}
	return ""
}

var errCutOff = errors.New("the node cannot reach the control group")

// LeaveCutOffNode adds the main connection's node to those that have been asked, and reports whether it has soon found another.
func (p *Pool) LeaveCutOffNode(ctx context.Context, asked *[]string) bool {
	const maxAsked = 3
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.main == nil || len(*asked)+1 == maxAsked {
		return false
	}
	*asked = append(*asked, p.main.node)
	signal, timeout := p.rt.NewSignal(), 2*p.timing.handshake(false)
	w := &Call{wake: signal}
	p.search.moves++ // The search then tries the addresses that it has learned, too.
	p.distrust(p.main, errCutOff)
	if p.lacksMain() {
		p.waitForMain(w)
		p.unlocked(func() { signal.Wait(ctx, timeout) })
		p.stopWaiting(w)
	}
	return p.main != nil && !slices.Contains(*asked, p.main.node)
}
