package node

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// A node checks each request of a client against the revocations in its map, and notes the map's version on it.
// That map may be old: the node may have been down, cut off or restored. So each shard has in its log the version
// of the last revocation, and its leader turns back any request that was checked against less. Neither answer is a verdict.

// revoked reports whether a map has revoked a certificate.
func revoked(m *pb.ClusterMap, who *pki.Identity) bool {
	return who.Role == pki.Client && m.Revoked(who.Name) > who.Enrolled
}

// vouch notes on a client's request which revocations it has passed, or else refuses it.
func (c *client) vouch(call *call) bool {
	if c.who.Role != pki.Client {
		return true
	}
	m := c.node.Map()
	if c.checked != m.Version+1 {
		if revoked(m, &c.who) {
			call.answer(c.denial())
			return false
		}
		c.checked = m.Version + 1
	}
	call.request.Checked = c.checked
	return true
}

func (c *client) denial() *pb.Reply {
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
	if c.request.Checked == 0 || l == nil || c.request.Checked > l.Revocations() {
		return false
	}
	// The map is on its way, and seldom more than a moment behind.
	c.answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: "this node has not heard of the latest revocation", RetryAfterMs: 2})
	return true
}

// dismissRevoked closes the connections of revoked clients, which may be watching or idle, after each change
// of the map. One that connects again is denied every request, and closed within a minute.
func (n *node) dismissRevoked() {
	changed := n.Runtime.NewSignal()
	n.onMap(func(_, _ *pb.ClusterMap) { changed.Notify() })
	for ; n.ctx.Err() == nil; changed.Wait(n.ctx, time.Minute) {
		m := n.Map()
		if len(m.ValuesUnder(pb.RevokedPrefix)) == 0 {
			continue
		}
		for _, owner := range n.conns.Owners() {
			if c := owner.(*client); revoked(m, &c.who) {
				c.conn.Close()
			}
		}
	}
}
