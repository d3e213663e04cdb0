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
func (e *elector) takeOver() {
	status := e.raft.BasicStatus()
	if status.RaftState != raft.StateFollower || !e.mayReplace(status.Lead) {
		return
	}
	if e.slowTerm != status.GetTerm() {
		e.takeover = takeover{slowTerm: status.GetTerm()}
	}
	// The followers take turns, so that they do not split the vote.
	due := electionTicks/2<<min(e.takeovers, maxTakeoverDoublings+1) + slices.Index(e.members.Voters, e.id)
	if e.slowTicks++; e.slowTicks >= due && e.fitness.fitToLead() {
		e.slowTicks, e.takeovers = 0, e.takeovers+1
		_ = e.raft.Campaign() // This starts only a pre-vote.
	}
}

// mayReplace reports whether another replica, which leads, is slow, and the healthy voters are a majority without it.
func (e *elector) mayReplace(leader uint64) bool {
	if leader == raft.None || leader == e.id || !e.fitness.isSlow(leader) {
		return false
	}
	// Where all links are thin, whoever leads looks slow. Those cases have their own rule (election_backlog.go).
	if !e.Health.SeemsWide(pb.NodeOf(leader), e.Runtime.Elapsed()) {
		return false
	}
	healthy := 0
	for _, id := range e.members.Voters {
		if c, known := e.fitness.conditionOf(id); known && !c.Slow {
			healthy++
		}
	}
	return 2*healthy > len(e.members.Voters)
}

// allowTakeover lets a healthy candidate have its vote. Raft grants none while it hears from a leader.
func (e *elector) allowTakeover(message *raftpb.Message) {
	if t := message.GetType(); t != raftpb.MsgPreVote && t != raftpb.MsgVote {
		return
	}
	if !e.fitness.isSlow(message.GetFrom()) && e.mayReplace(e.raft.BasicStatus().Lead) {
		_ = e.raft.ForgetLeader()
	}
}
