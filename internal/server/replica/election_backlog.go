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
func (e *elector) heartbeatsHeldUp(leader uint64) bool {
	inbound, _ := e.Health.Backlogged(pb.NodeOf(leader), e.Runtime.Elapsed()-e.Timeout())
	if leader == raft.None || !inbound {
		return false
	}
	return e.Health.BackloggedFor(pb.NodeOf(leader)) < backlogPatience*e.ElectionTimeout || !e.mayDoWithout(leader)
}

// mayDoWithout reports whether the member and the peers whose links seem wide are a majority without a leader.
func (e *elector) mayDoWithout(leader uint64) bool {
	wide := 0
	for _, id := range e.members.Voters {
		if id == e.id || id != leader && e.Health.SeemsWide(pb.NodeOf(id), e.Runtime.Elapsed()) {
			wide++
		}
	}
	return 2*wide > len(e.members.Voters)
}

// excuseBacklogged keeps a leader from stepping down for want of answers that a backlogged link holds up.
func (e *elector) excuseBacklogged() {
	var excuses []*raftpb.Message
	e.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if p.RecentActive || id == e.id {
			return
		}
		if inbound, outbound := e.Health.Backlogged(pb.NodeOf(id), e.Runtime.Elapsed()-e.Timeout()); !inbound && !outbound {
			return
		}
		// Raft takes the refusal of an append that is not under way for a sign of life, and for nothing else.
		stale := p.Next
		if p.State == tracker.StateReplicate {
			stale = p.Match
		}
		excuses = append(excuses, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(id), To: &e.id, Index: new(stale), Reject: new(true)})
	})
	for _, excuse := range excuses {
		excuse.Term = new(e.raft.BasicStatus().GetTerm())
		_ = e.raft.Step(excuse)
	}
}
