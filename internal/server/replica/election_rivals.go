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

func (e *elector) yields() bool { return e.Runtime.Elapsed() < e.yieldUntil }

// noteRival sees each message before Raft does.
func (e *elector) noteRival(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgPreVote {
		return
	}
	status, trip, now := e.raft.BasicStatus(), e.Health.MajorityTrip(), e.Runtime.Elapsed()
	led := status.Lead == e.id || status.Lead != raft.None && now-e.heard[status.Lead] < e.Timeout() || e.heartbeatsHeldUp(status.Lead)
	if led || message.GetTerm() <= max(status.GetTerm(), e.yieldTerm) {
		return
	}
	_, last := e.tail.end()
	lead := cmp.Or(cmp.Compare(message.GetLogTerm(), last.Term), cmp.Compare(message.GetIndex(), last.Index))
	if lead < 0 && status.RaftState == raft.StateFollower && e.quietTicks >= electionTicks { // The rival can't have this vote, so waiting gains nothing.
		e.campaignIfFit()
	}
	if lead < 0 || lead == 0 && status.RaftState == raft.StatePreCandidate && e.id < message.GetFrom() {
		return
	}
	// The answer must get there, the rival must anchor its vote, and its request must come back.
	wait := max(2*(trip+e.Health.Own().LastWrite), e.Timeout()/electionTicks)
	e.rivalry = rivalry{message.GetTerm(), now + min(wait, 2*e.Timeout())}
	_ = e.raft.ForgetLeader()
}

// voidGrant reports whether a message is a pre-vote that the member must not count. Raft would count
// a late one for the term that it has reached since, and then depose a leader that no majority has missed.
func (e *elector) voidGrant(message *raftpb.Message) bool {
	granted := message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()
	return granted && (message.GetTerm() <= e.raft.BasicStatus().GetTerm() || e.yields())
}
