package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Heartbeats and their answers wait behind long entries on a slow link. An election would not help, since the next leader
// has the same entries to send. So neither side counts the other as silent while package health finds their link backlogged.
//
// But it may be only the leader's link that is slow, and an idle link does not show its width. So a follower's patience ends
// if it has links to a majority that are not known to be slow. Where all are, the next leader shows that, and stays.
//
// This changes only when Raft's timers fire. No read or commit counts such a follower, so no safety rule depends on it.

// backlogPatience is in election time-outs.
const backlogPatience = 20

// heartbeatsHeldUp reports whether a leader's heartbeats may be waiting behind bytes that are still arriving.
func (m *member) heartbeatsHeldUp(leader uint64) bool {
	inbound, _ := m.Health.Backlogged(pb.NodeOf(leader), m.Runtime.Elapsed()-m.Timeout())
	if leader == raft.None || !inbound {
		return false
	}
	return m.Health.BackloggedFor(pb.NodeOf(leader)) < backlogPatience*m.ElectionTimeout || !m.mayDoWithout(leader)
}

// mayDoWithout reports whether the member and the peers whose links seem wide are a majority without a leader.
func (m *member) mayDoWithout(leader uint64) bool {
	wide := 0
	for _, id := range m.members.Voters {
		if id == m.id || id != leader && m.Health.SeemsWide(pb.NodeOf(id), m.Runtime.Elapsed()) {
			wide++
		}
	}
	return 2*wide > len(m.members.Voters)
}

// excuseBacklogged keeps a leader from stepping down for want of answers that a backlogged link holds up.
func (m *member) excuseBacklogged() {
	var excuses []*raftpb.Message
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.RecentActive || id == m.id {
			return
		}
		if inbound, outbound := m.Health.Backlogged(pb.NodeOf(id), m.Runtime.Elapsed()-m.Timeout()); !inbound && !outbound {
			return
		}
		// Raft takes the refusal of an append that is not under way for a sign of life, and for nothing else.
		stale := p.Next
		if p.State == tracker.StateReplicate {
			stale = p.Match
		}
		excuses = append(excuses, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(id), To: &m.id, Index: new(stale), Reject: new(true)})
	})
	for _, excuse := range excuses {
		excuse.Term = new(m.raft.BasicStatus().GetTerm())
		_ = m.raft.Step(excuse)
	}
}
