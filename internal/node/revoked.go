package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/register"
)

// A node checks each request of a client against the revocations in its map, and notes the map's version on it.
// That map may be old: the node may have been down, cut off or restored. So each shard has in its log the version
// of the last revocation, and its leader turns back any request that was checked against less. Neither answer is a verdict.

// revoked reports whether a map has revoked a certificate.
func revoked(m *pb.ClusterMap, who *pki.Identity) bool {
	return who.Revocable() && (m.Revoked(who.Name) > who.Enrolled || superseded(m, who))
}

// superseded reports whether a certificate from before the register allows more than its name has been enrolled with since.
// The command could not refuse to narrow rights that it had no record of, so here the narrowing takes effect.
func superseded(m *pb.ClusterMap, who *pki.Identity) bool {
	if who.Recorded {
		return false
	}
	entry, ok := register.Lookup(m, who.Name)
	return ok && entry.Enrolled >= who.Enrolled && !entry.Covers(*who)
}

// vouch notes on a client's request which revocations it has passed. It returns false if it has refused the request, or taken it over.
func (c *client) vouch(call *call) bool {
	if !c.who.Revocable() {
		return true
	}
	m := c.node.Map()
	if c.checked != m.Version+1 {
		if revoked(m, &c.who) {
			call.Answer(c.denial())
			return false
		}
		c.checked = m.Version + 1
	}
	call.Request.Checked = c.checked
	return c.who.Role == pki.Client || !c.vouchStaff(call)
}

func (c *client) denial() *pb.Reply {
	if c.node.Map().Revoked(c.who.Name) <= c.who.Enrolled {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been enrolled again with other rights, which ends this profile", c.who)}
	}
	return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been revoked", c.who)}
}

// forWatchers vouches for a read that this node makes for its watchers. It checks each when it passes the answer on.
func (n *node) forWatchers(read *pb.Request) *pb.Request {
	read.Checked = n.Map().Version + 1
	return read
}

// unvouched answers a client's call that a revocation may concern.
func (g *group) unvouched(c *call) bool {
	l := g.ledger.Load()
	if c.Request.Checked == 0 || l == nil || c.Request.Checked > l.Revocations() {
		return false
	}
	// The map is on its way, and seldom more than a moment behind.
	c.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: "this node has not heard of the latest revocation", RetryAfterMs: 2})
	return true
}

// dismissRevoked closes the connections of revoked clients, which may be watching or idle, after each change
// of the map. One that connects again is denied every request, and closed within a minute.
func (n *node) dismissRevoked() {
	changed := n.Runtime.NewSignal()
	n.onMap(func(_, _ *pb.ClusterMap) { changed.Notify() })
	for ; n.ctx.Err() == nil; changed.Wait(n.ctx, time.Minute) {
		m := n.Map()
		if !slices.ContainsFunc(m.Values, register.Owns) {
			continue
		}
		for _, owner := range n.conns.Owners() {
			if c := owner.(*client); revoked(m, &c.who) {
				c.conn.Close()
			}
		}
	}
}
