package access

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A ticket stands for a handshake, and its holder's calls pass every check that a connection's do. Dropping a ticket key ends
// its tickets as a revocation ends a name: the map lists the keys, and the shards turn back what was checked against an older map.

// ticket is what a sender has shown in place of a certificate. The zero value is none.
type ticket struct {
	key  uint32
	ends time.Time
}

// NewTicketSender returns the sender of the calls that come with a ticket, which a key with an ID has opened.
func (g *Guard) NewTicketSender(who pki.Identity, key uint32, ends time.Time) Sender {
	return Sender{Who: who, guard: g, ticket: ticket{key, ends}}
}

// Passed returns the revocations that the sender has last passed.
func (s *Sender) Passed() Pass { return s.passed }

// Recall takes what Passed has returned for the same ticket, which spares the sender a search while the revocations stay the same.
func (s *Sender) Recall(passed Pass) { s.passed = passed }

// ByDatagram reports whether the sender has a ticket, and no connection.
func (s *Sender) ByDatagram() bool { return s.ticket.key != 0 }

// checkTicket refuses a ticket that has run out, or whose key is not in the map that the call is checked against.
func (s *Sender) checkTicket(checked *pb.ClusterMap, now time.Time) *pb.Reply {
	switch {
	case !s.ByDatagram():
		return nil
	case now.After(s.ticket.ends):
		return s.needHandshake("the ticket has run out")
	case slices.Contains(checked.TicketKeys, s.ticket.key):
		return nil
	case slices.Contains(s.guard.Map().TicketKeys, s.ticket.key): // The node has yet to get that map's revocations.
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: OldRevocations}
	}
	return s.needHandshake("the ticket's key has been dropped")
}

// needHandshake ends what lets the sender call without a new handshake, and returns the answer to its call.
func (s *Sender) needHandshake(detail string) *pb.Reply {
	if s.ByDatagram() {
		return &pb.Reply{Status: pb.Reply_BUSY, Detail: detail, NeedsTicket: true}
	}
	s.session.Close()
	return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: detail}
}
