package peer

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// HealthGroup stands in a Raft frame whose message carries only a health report, as its context. No group has this ID.
// Reports travel with Raft's messages, since it is their delay that matters.
const HealthGroup = 1<<32 - 1

// SendHealth tells the peer how quick this node is, which nodes it can't reach, and its room for clients. It never waits.
func (p *Peer) SendHealth(unreached []uint32, room *pb.ClientRoom) {
	report := p.env.Health.ReportFor(p.Id, p.env.Runtime.Elapsed())
	report.Unreached, report.Room = unreached, room
	if encoded, err := report.MarshalVT(); err == nil {
		p.SendRaft(HealthGroup, &raftpb.Message{Context: encoded})
	}
}

// hearHealth takes the peer's report. One that echoes this node's saves it a ping.
func (p *Peer) hearHealth(encoded []byte) error {
	report, now := new(pb.HealthReport), p.env.Runtime.Elapsed()
	if err := report.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("%w: malformed health report: %w", transport.ErrProtocol, err)
	}
	if p.env.Health.Hear(p.Id, report, now) {
		p.raftAnswered(false)
	}
	return nil
}
