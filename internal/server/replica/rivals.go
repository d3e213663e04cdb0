package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft's random time-outs keep candidates apart only while an election is much shorter than a time-out. On slow links
// it is not, and about half of all votes would be split. On quick ones a few still are.
// So a member makes way for a rival whose pre-vote it grants.
// If both are asking already, each has the other's request before its answer, and they agree on who goes on.
//
// It makes way only once in a term, since the rival may be unable to win. All this only puts off a campaign,
// so no safety rule depends on it.

type rivalry struct {
	yieldTerm  uint64 // The member has made way for a rival that asked for this term.
	yieldUntil time.Duration
}

func (m *member) yields() bool { return m.Runtime.Elapsed() < m.yieldUntil }

// noteRival sees each message before Raft does.
func (m *member) noteRival(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgPreVote {
		return
	}
	status, trip, now := m.raft.BasicStatus(), m.Health.MajorityTrip(), m.Runtime.Elapsed()
	led := status.Lead == m.id || status.Lead != raft.None && now-m.heard[status.Lead] < m.Timeout() || m.heartbeatsHeldUp(status.Lead)
	if led || message.GetTerm() <= max(status.GetTerm(), m.yieldTerm) {
		return
	}
	_, last := m.tail.end()
	lead := cmp.Or(cmp.Compare(message.GetLogTerm(), last.Term), cmp.Compare(message.GetIndex(), last.Index))
	if lead < 0 && status.RaftState == raft.StateFollower && m.quietTicks >= electionTicks { // The rival can't have this vote, so waiting gains nothing.
		m.campaignIfFit()
	}
	if lead < 0 || lead == 0 && status.RaftState == raft.StatePreCandidate && m.id < message.GetFrom() {
		return
	}
	// The answer must get there, the rival must anchor its vote, and its request must come back.
	wait := max(2*(trip+m.Health.Own().LastWrite), m.Timeout()/electionTicks)
	m.rivalry = rivalry{message.GetTerm(), now + min(wait, 2*m.Timeout())}
	_ = m.raft.ForgetLeader()
}

// voidGrant reports whether a message is a pre-vote that the member must not count. Raft would count
// a late one for the term that it has reached since, and then depose a leader that no majority has missed.
func (m *member) voidGrant(message *raftpb.Message) bool {
	granted := message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()
	return granted && (message.GetTerm() <= m.raft.BasicStatus().GetTerm() || m.yields())
}
