package link

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// A node that has far more clients than another asks some to go there, as when a site has returned. Such a move
// is like one to the leader, so no call waits for it. See journal/spreading-connections.md.

// A load balancer may bring a client back to the same nodes for ever, so it follows only so many requests in forgetMoves.
const maxSpreads = 4

// spreads counts the requests that a pool has followed since a time.
type spreads struct {
	followed int
	since    time.Duration
}

// spreadTo follows a node's request to move to an address, unless the client is better off where it is.
func (p *Pool) spreadTo(c *conn, address string, now time.Duration) {
	m, stable := &p.mover, p.cluster.Nodes.Stable
	if now-m.spreads.since > forgetMoves {
		m.spreads = spreads{since: now}
	}
	switch {
	case c != p.main || c.doubt != nil || m.cancel != nil || m.spreads.followed == maxSpreads:
		return
	case !c.direct:
		address = c.address // The client keeps to the way that its profile names.
	case m.address == c.address && m.lead >= cmp.Or(m.firstLead, moveLead): // It would only move back.
		return
	case slices.Contains(stable, c.address) && !slices.Contains(stable, address): // Its profile may name only the nodes that are near.
		return
	}
	m.spreads.followed++
	p.startMove(c, strings.Clone(address), uint64(p.cluster.Keys.Newest()), 0)
}
