package session

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A client that sends datagrams gets no notices, so each reply says what those would.

// ReplyingByDatagram is Session.Replying for such a client.
func (s *Set) ReplyingByDatagram(answered *call.Call) {
	reply := answered.Reply
	s.timeCommit(answered)
	s.warnIfSlow(answered)
	reply.SlowNode = reply.SlowNode || s.draining.Load()
	if answered.Request.GetPing() != nil {
		reply.KeyGeneration = s.generation.Load()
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

// NodesStamp changes whenever the list of nodes in a map has news for a client.
func NodesStamp(m *pb.ClusterMap) uint64 { return stampOf(m.NodesEdition(), m.Disowned()) }

// Exporter returns that of the connection's TLS.
func (c *Session) Exporter() func(label string, context []byte, length int) ([]byte, error) {
	return transport.ExporterOf(c.stream)
}
