package peer

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// DormantGroups stands in a Raft frame whose message carries only Heartbeats, as its context. No group has this ID.
const DormantGroups = HealthGroup - 1

// Heartbeats are the messages that a node repeats to one peer for its dormant replicas. Each is six unsigned varints:
// the shard, 1 for an answer or else 0, the sender, the receiver, the term and the commit index.
type Heartbeats []byte

// With adds a message.
func (b Heartbeats) With(h replica.Heartbeat) Heartbeats {
	var answer uint64
	if h.Answer {
		answer = 1
	}
	for _, n := range [...]uint64{uint64(h.Shard), answer, h.From, h.To, h.Term, h.Commit} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Each passes on the messages.
func (b Heartbeats) Each(visit func(replica.Heartbeat)) error {
	for in := wal.NewCursor(b); in.More(); {
		h := replica.Heartbeat{Shard: uint32(in.Number()), Answer: in.Number() == 1, From: in.Number(), To: in.Number(), Term: in.Number(), Commit: in.Number()}
		if !in.OK() || h.Term == 0 { // Raft takes a message without a term for its own.
			return fmt.Errorf("%w: malformed heartbeats", transport.ErrProtocol)
		}
		visit(h)
	}
	return nil
}

// SendHeartbeats sends a copy of the messages, if it can. It never waits.
func (p *Peer) SendHeartbeats(b Heartbeats) { p.SendRaft(DormantGroups, &raftpb.Message{Context: b}) }

func (p *Peer) hearHeartbeats(b Heartbeats, replicaOf func(group uint32) *replica.Replica) error {
	return b.Each(func(h replica.Heartbeat) {
		if r := replicaOf(h.Shard); r != nil {
			r.Hear(p.Id, h)
		}
	})
}
