package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A slow leader's handover takes a round trip and more over its own links, and those may be what is slow. So if it has
// reported that it is slow, and still leads a moment later, its healthy followers elect one of themselves.
//
// They begin with a pre-vote, and follow the leader until that succeeds. So a leader that the majority needs stays.
// No read relies on a leader's lease, so no safety rule depends on this.

// maxTakeoverDoublings bounds the time between tries, at 64 time-outs.
const maxTakeoverDoublings = 6

type takeover struct {
	slowTerm  uint64 // The leader of this term is slow.
	slowTicks int    // This counts the ticks that it has been so, since the last try.
	takeovers int    // This counts the tries in that term.
}

// takeOver runs on each tick.
func (m *member) takeOver() {
	status := m.raft.BasicStatus()
	if status.RaftState != raft.StateFollower || !m.mayReplace(status.Lead) {
		return
	}
	if m.slowTerm != status.GetTerm() {
		m.takeover = takeover{slowTerm: status.GetTerm()}
	}
	// The followers take turns, so that they do not split the vote.
	due := electionTicks/2<<min(m.takeovers, maxTakeoverDoublings+1) + slices.Index(m.members.Voters, m.id)
	if m.slowTicks++; m.slowTicks >= due && m.fitToLead() {
		m.slowTicks, m.takeovers = 0, m.takeovers+1
		_ = m.raft.Campaign() // This starts only a pre-vote.
	}
}

// mayReplace reports whether another replica, which leads, is slow, and the healthy voters are a majority without it.
func (m *member) mayReplace(leader uint64) bool {
	if leader == raft.None || leader == m.id || !m.isSlow(leader) {
		return false
	}
	// Where all links are thin, whoever leads looks slow. Those cases have their own rule (backlog.go).
	if !m.Health.SeemsWide(pb.NodeOf(leader), m.Runtime.Elapsed()) {
		return false
	}
	healthy := 0
	for _, id := range m.members.Voters {
		if c, known := m.conditionOf(id); known && !c.Slow {
			healthy++
		}
	}
	return 2*healthy > len(m.members.Voters)
}

// fitToLead reports whether a leader would hand the group to this follower.
func (m *member) fitToLead() bool {
	return m.votes(m.id) && m.stays(m.id) && !m.isSlow(m.id) && !m.lags() && !m.mustGo() && !m.Log.Disk().Short && m.Log.Waiting() < m.Timeout()
}

// allowTakeover lets a healthy candidate have its vote. Raft grants none while it hears from a leader.
func (m *member) allowTakeover(message *raftpb.Message) {
	if t := message.GetType(); t != raftpb.MsgPreVote && t != raftpb.MsgVote {
		return
	}
	if !m.isSlow(message.GetFrom()) && m.mayReplace(m.raft.BasicStatus().Lead) {
		_ = m.raft.ForgetLeader()
	}
}
