package session

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A client that sends datagrams gets no notices, so each reply says what those would.

// ReplyingByDatagram is Session.Replying for such a client.
func (s *Set) ReplyingByDatagram(answered *call.Call) {
	reply := answered.Reply
	if from := answered.Caller.Sender(); from != nil {
		s.noteExpiry(&from.Who, answered.Arrived)
	}
	s.timeCommit(answered)
	s.warnIfSlow(answered)
	reply.SlowNode = reply.SlowNode || s.draining.Load()
	if answered.Request.GetPing() != nil {
		reply.KeyGeneration = s.generation.Load()
		if answered.Request.WouldMove && reply.Status == pb.Reply_OK {
			reply.MoveAfterMs = uint32(s.appoint().Milliseconds())
		}
	}
	if reply.KeyGeneration != 0 {
		s.noteGeneration(reply.KeyGeneration)
		reply.DueInMs = s.dueIn(reply.KeyGeneration)
	}
	if reply.GetKeys().GetActive() != 0 {
		s.describeRotation(reply)
	}
	reply.EarliestMs = max(reply.EarliestMs, s.LossFloor())
}

// expiring is the sender of datagrams whose certificate ends first, of those that may need an admin.
// It counts as connected for heardFor after a call.
type expiring struct {
	name    string
	expires time.Time
	heard   time.Duration
}

const heardFor = time.Hour

// noteExpiry sees the sender of each call. If two loops change the record at once, either may win until the other's next call.
func (s *Set) noteExpiry(who *pki.Identity, now time.Duration) {
	first := s.expiring.Load()
	switch current := first != nil && now-first.heard < heardFor; {
	case who.Expires.IsZero():
	case current && who.Name != first.name && !who.Expires.Before(first.expires):
	case current && who.Expires.Equal(first.expires) && now-first.heard < time.Minute:
	case !s.renewsInTime(who):
		s.expiring.Store(&expiring{who.Name, who.Expires, now})
	case current && who.Name == first.name:
		s.expiring.Store(nil)
	}
}

// NodesStamp changes whenever the list of nodes in a map has news for a client.
func NodesStamp(m *pb.ClusterMap) uint64 { return stampOf(m.NodesEdition(), m.Disowned()) }

// ListStamp is NodesStamp for the map that a list was drawn from.
func ListStamp(list *pb.NodeList) uint64 { return stampOf(list.GetEdition(), list.GetDisowned()) }

// Exporter returns that of the connection's TLS.
func (c *Session) Exporter() func(label string, context []byte, length int) ([]byte, error) {
	return transport.ExporterOf(c.stream)
}
