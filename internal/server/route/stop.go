package route

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/peer"
)

// A call that is under way when its node stops gets no answer, and a client that has sent it by datagram would find that out only by waiting.
// So the node first sends new calls elsewhere, and lets the others end.

// Finish turns away the clients' calls that this node would forward, and returns once it has answered the earlier ones, or after a time-out.
func (r *Router) Finish() {
	r.finishing.Store(true)
	r.Wake()
	for end := r.Runtime.Elapsed() + r.Election; r.Runtime.Elapsed() < end; {
		done := !slices.ContainsFunc(r.layout.Load().peers, (*peer.Peer).HasClientsCalls)
		if !r.Sleep(2*reroutePause) || done { // The last replies have this long to leave.
			return
		}
	}
}

// HasLeader reports whether this node's replica of a group knows of a leader.
func (r *Router) HasLeader(group uint32) bool {
	g := r.Group(group)
	return g != nil && g.local.Leader() != 0
}
