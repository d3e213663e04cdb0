package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
)

// elector drives Raft's clock, and so decides when this member campaigns. These files refine that:
//
//	election_deputy.go    who goes first when a leader fails
//	election_rivals.go    who goes on when two campaign at once
//	election_takeover.go  replacing a leader that is slow
//	election_backlog.go   keeping a leader whose heartbeats wait behind long entries
//
// An election takes two writes in a row, so its clock stands still while they can be under way.
// Heartbeats need none, so a dead leader is missed as soon as ever.
//
// All of it changes only when Raft's timers fire, so no safety rule depends on it.
type elector struct {
	*group
	writer interface {
		lastVotedAt() time.Duration
		voteAnchored() bool
	}
	fitness interface {
		conditionOf(replica uint64) (_ health.Condition, known bool)
		fitToLead() bool
		isSlow(replica uint64) bool
	}

	succession
	rivalry
	takeover

	awaitsFirstLeader bool // The group was split from another, and has had no leader yet.
	age               int  // This counts the ticks spent waiting for the first leader.
}

// writesPerElection is how many times as long as a write has waited an election may take.
const writesPerElection = 3

// tickRaft advances Raft's clock, unless the member must not campaign yet.
func (e *elector) tickRaft() {
	status := e.raft.BasicStatus()
	quiet := e.Runtime.Elapsed() - max(e.writer.lastVotedAt(), e.heard[status.Lead])
	switch {
	case status.RaftState == raft.StateLeader:
		e.excuseBacklogged()
		e.raft.Tick()
	case e.heartbeatsHeldUp(status.Lead), e.yields() && status.Lead == raft.None:
	case e.writer.voteAnchored() && quiet >= writesPerElection*e.electionWrite(status.Lead):
		e.tickElection()
	case status.Lead != raft.None && quiet > e.Timeout():
		_ = e.raft.ForgetLeader() // Raft grants no vote until it misses its leader, which takes ticks.
	}
}

// electionWrite is how long the slowest write that the member's election needs has waited so far.
// A follower counts only its own, if that is very late, which gives quicker ones the first try.
func (e *elector) electionWrite(leader uint64) (longest time.Duration) {
	if own := e.Log.Waiting(); own > e.Timeout() {
		longest = own
	}
	if leader != raft.None {
		return longest
	}
	var waits []time.Duration
	for _, id := range e.members.Voters {
		if c, known := e.fitness.conditionOf(id); known {
			waits = append(waits, c.Waiting)
		}
	}
	return max(longest, longestThatCounts(waits, len(e.members.Voters), e.Log.Expected()))
}

// longestThatCounts picks among the times that the voters' writes have waited. An idle voter may be a rival, so every write counts
// that is about as slow as this node's are expected to be. A slower one may hang, and counts only if there is no majority without it.
func longestThatCounts(waits []time.Duration, voters int, expected time.Duration) (longest time.Duration) {
	slices.Sort(waits)
	for i, wait := range waits {
		if i <= voters/2 || wait < expected {
			longest = max(longest, wait)
		}
	}
	return longest
}

// campaignIfFit starts a pre-vote, unless the member is past that.
func (e *elector) campaignIfFit() {
	if state := e.raft.BasicStatus().RaftState; (state == raft.StateFollower || state == raft.StatePreCandidate) && e.fitness.fitToLead() && !e.yields() {
		_ = e.raft.Campaign()
	}
}

// campaignEarly campaigns in a group that has never had a leader, since its range waits. The founders take turns.
func (e *elector) campaignEarly() {
	if !e.awaitsFirstLeader {
		return
	}
	status := e.raft.BasicStatus()
	e.age++
	if e.awaitsFirstLeader = status.Lead == 0 && e.age < electionTicks; e.awaitsFirstLeader && status.RaftState != raft.StateCandidate && e.votes(e.id) &&
		e.age > 2*slices.Index(e.members.Voters, e.id) {
		_ = e.raft.Campaign() // This starts only a pre-vote.
	}
}
