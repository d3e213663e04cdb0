package scenario

import (
	"encoding/binary"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// raftFrame is a message of the shard that has no entries.
type raftFrame []byte

func (f raftFrame) SizeVT() int                                  { return len(f) }
func (f raftFrame) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, f), nil }

// tell sends a Raft message in the name of a node's replica, in place of a long story that would lead to it.
func (c *cluster) tell(from, to *server, m *raftpb.Message) {
	ids := map[*server]uint64{c.a: 1, c.b: 2, c.c: 3}
	m.From, m.To = new(ids[from]), new(ids[to])
	c.NewMachine("peer").Do(from.identity, patience, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, to.Name, to.identity, pb.Hello_RAFT, patience))
		conn.Send(raftFrame(wal.AppendSized(binary.AppendUvarint(nil, 1), must.Get(proto.Marshal(m)))))
		p.NewSignal().Wait(p.Context(), moment)
	})
}

// votes reports whether b gives a candidate, which is down, its vote.
func (c *cluster) votes(candidate *server, term, lastTerm uint64) (granted bool) {
	listener := candidate.Start(candidate.identity, func(p *machine.Process) {
		_ = p.Listen(candidate.Name).Serve(func(stream transport.Stream) {
			conn := transport.NewConn(p, stream, new(pb.Hello))
			for hello, err := conn.ReceiveHello(); err == nil && hello.Purpose == pb.Hello_RAFT; {
				var m raftMessage
				err = conn.Receive(&m, transport.MaxFrame)
				granted = granted || m.GetType() == raftpb.MsgVoteResp && !m.GetReject()
			}
		})
	})
	defer listener.Kill()
	c.RunFor(moment)
	c.tell(candidate, c.b, &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &term, LogTerm: &lastTerm, Index: new(uint64(1000))})
	return granted
}

type raftMessage struct{ raftpb.Message }

func (m *raftMessage) UnmarshalVTUnsafe(frame []byte) error {
	in := wal.NewCursor(frame)
	in.Number()
	return proto.Unmarshal(in.Sized(), &m.Message)
}

func TestRestoredReplicaDoesNotVoteTwice(t *testing.T) {
	c := newCluster(t)
	c.a.kill()
	c.c.kill()
	c.RunFor(patience)
	saved := c.b.save()
	must.Equal(t, c.votes(c.c, 9, 0), false) // for its log; but b is now in term 9, with no vote
	must.Equal(t, c.votes(c.a, 9, 8), true)
	c.b.restore(saved)
	must.Equal(t, c.b.joins(), true)
	must.Equal(t, c.votes(c.c, 9, 8), false)
	must.Equal(t, c.votes(c.c, 10, 8), true)
}

// A leader counts on a follower's log being its own as far as that replica has acknowledged.
// But the acknowledgement may have come from a clone, while the original holds another entry there.
func TestHeartbeatMeantForACloneCommitsNothing(t *testing.T) {
	c := newCluster(t)
	c.a.part(c.b, c.c)
	c.send(applianceID, c.a, resolveRequest(c.newID()))
	c.RunFor(moment)
	before := c.a.replica()
	must.Equal(t, before.Last, before.Applied+1)
	c.tell(c.b, c.a, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(before.Term + 1), Commit: &before.Last})
	after := c.a.replica()
	must.Equal(t, [2]uint64{after.Term, after.Applied}, [2]uint64{before.Term + 1, before.Applied})
}
