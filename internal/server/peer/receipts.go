package peer

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A ping waits behind long entries too. So while a Raft link is backlogged, its receiver sends receipts: empty frames
// that nobody has asked for. Every release takes one for an answer, and keeps the link.

// receiptsPerElection is how many receipts a link may get in an election time-out.
const receiptsPerElection = 5

// sendReceipts watches the long frames that arrive on the peer's connection.
func (p *Peer) sendReceipts(conn *transport.Conn) {
	e := p.env
	var next time.Duration
	conn.OnPart(func() {
		if now := e.Runtime.Elapsed(); e.Health.Arriving(p.Id, now) && now >= next {
			next = now + e.Election/receiptsPerElection
			conn.SendParts()
		}
	})
}

// hearEmptyFrame takes the answer to a ping, or else a receipt.
func (p *Peer) hearEmptyFrame() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.raft.pongs > 0 {
		p.raft.pongs--
	} else {
		p.env.Health.Receipt(p.Id, p.env.Runtime.Elapsed())
	}
}
