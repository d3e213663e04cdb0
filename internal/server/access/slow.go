package access

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A node whose network or processor is slow sends its clients to other nodes. Busy ones read that in every reply.
// Idle ones get a notice, or their next call would be slow however long the trouble has been known.

// remindEvery is how often a node that stays slow tells its idle clients, in election time-outs.
const remindEvery = 200

// warnIfSlow marks the reply to a client, and takes back any invitation to come here.
func (s *Clients) warnIfSlow(c *frontend.Call) {
	if c.Reply != nil && s.Health.DelaysClients() {
		c.Reply.SlowNode, c.Reply.MoveAfterMs = Of(c).Who.Role != pki.Node, 0
	}
}

// SendAwayWhileSlow sends the notices, until the node stops. They go out as fast as two peers like it could take the handshakes.
func (s *Clients) SendAwayWhileSlow() {
	const burstEvery = 20 * time.Millisecond
	for next := time.Duration(0); s.Sleep(s.Election / 2); {
		if !s.Health.DelaysClients() || s.Runtime.Elapsed() < next {
			continue
		}
		began, perSecond, sent := s.Runtime.Elapsed(), 2*s.listener.SpareHandshakes(), 0
		for _, owner := range s.Conns.Owners() {
			if c := owner.(*Client); c.Who.Role != pki.Node && c.served.Load() != nil && s.Health.DelaysClients() {
				c.push(&pb.Reply{SlowNode: true}, nil)
				sent++
			}
			if ahead := began + time.Duration(sent)*time.Second/time.Duration(perSecond) - s.Runtime.Elapsed(); ahead > burstEvery {
				s.Sleep(ahead)
			}
		}
		next = s.Runtime.Elapsed() + remindEvery*s.Election
	}
}
