package peer

import "github.com/ledgerlock/ledgerlock/internal/server/call"

// HasClientsCalls reports whether the peer has yet to answer a call of one of this node's clients.
func (p *Peer) HasClientsCalls() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.forwarded {
		if c.Origin == call.Client {
			return true
		}
	}
	return false
}
