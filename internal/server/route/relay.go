package route

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/peer"
)

// If the link to a leader is broken, its calls go through a relay: another node, which forwards each of them once more.
// A relay holds no call. If it can't reach the leader either, it answers NOT_LEADER, and
// the next one is tried. Once a call's time is up, its client is told to try another node itself.

// spareRelays is how many nodes beside a group's members may be its relay. More would leave a node with links to all others.
const spareRelays = 3

// relay sends a call on its way to a leader whose link is broken, and reports whether it has.
func (r *Router) relay(g *Group, leader *peer.Peer, c *call.Call) bool {
	relays := g.relays(leader)
	via := relays[int(g.relayMisses.Load())%len(relays)]
	g.relay.Store(via.Id)
	sent := r.forward(via, c, via != leader)
	if !sent && !via.Opening() {
		g.missedRelay(via.Id, 0)
	}
	return sent
}

// relays lists the nodes to try. The leader itself is the last, since a broken link may still carry a small call.
func (g *Group) relays(leader *peer.Peer) (relays []*peer.Peer) {
	r := g.router
	add := func(p *peer.Peer) {
		if p != nil && p.Id != r.ID && p != leader && !p.Link.Broken() && !slices.Contains(relays, p) {
			relays = append(relays, p)
		}
	}
	for _, m := range g.Info().Members {
		add(r.Peer(m.Node))
	}
	peers, most := r.layout.Load().peers, len(relays)+spareRelays
	for i := 0; i < len(peers) && len(relays) < most; i++ {
		add(peers[(int(r.ID)+i)%len(peers)])
	}
	return append(relays, leader)
}

// missedRelay moves on to the next relay, if a node is the present one. Many calls may come back from it at once, and they count as one.
func (g *Group) missedRelay(node, named uint32) {
	if g.relay.CompareAndSwap(node, 0) {
		g.relayMisses.Add(1)
		g.missed(g.guess.Load(), named)
	}
}
