package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft commits at the pace of its quickest majority. Under an overload, a follower that is only a little slower would fall behind
// the log in memory, and leave to copy a store, just when its group can least spare it. So the leader stops proposing while
// such a follower lacks more than its peers keep. Two rules stop a dead or really slow follower from holding the shard up:
//
//   - The leader waits only for a follower in step: one that has caught up, and has not since been silent, slow, short of space, or given up.
//   - It waits only on credit. It earns credit while it has large entries under way, and spends it at all other times.
//     So a leader with time to spare never waits, and an overloaded one is idle for at most a quarter of the time.
//     An overload that follows a calm begins with all the credit, so one slow write of a follower does not use it up.
//     When the credit runs out, it gives the follower up.
//
// This changes only when entries are proposed, so no safety rule depends on it.

// An entry of largeEntry bytes shows that its leader has little time to spare.
const largeEntry = 192 << 10

// workPerWait is how long a leader must be busy for each unit of time that it may wait.
const workPerWait = 3

// headStart is how many times as fast it earns while all followers are close. So a heavy load has some credit before it fills the pipeline.
const headStart = 8

// maxCredit is the longest that a leader waits at a stretch. It grows only a little with an overloaded node's time-out.
func (m *member) maxCredit() time.Duration { return 3 * min(m.Timeout(), 2*m.ElectionTimeout) }

type throttle struct {
	inStep    []uint64 // These are the followers that the leader would wait for.
	credit    time.Duration
	earning   bool          // A large entry was under way at the last look.
	lookedAt  time.Duration // This is the time of that look.
	calmAt    time.Duration // An overload after this time is a new one.
	lastLarge uint64        // This is the index of the newest large entry.
}

// noteEntries sees the entries that are added to the log. With a very short log in memory, less counts as large.
func (m *member) noteEntries(entries []*raftpb.Entry) {
	for _, e := range entries {
		if len(e.Data) >= min(largeEntry, m.Sizes.Keep/8) {
			m.lastLarge = e.GetIndex()
		}
	}
}

// throttled reports whether the leader must hold back its proposals for a follower. It runs in every turn of the member.
func (m *member) throttled() bool {
	now := m.Runtime.Elapsed()
	gain := m.lookedAt - now
	if m.earning {
		gain = (now - m.lookedAt) / workPerWait
		if !m.tail.outweighs(m.slowestInStep(), m.applied.Load(), m.Sizes.Keep/2) {
			gain *= headStart
		}
	}
	if m.overloaded() {
		if now >= m.calmAt {
			gain = m.maxCredit()
		}
		m.calmAt = now + workPerWait*m.maxCredit()
	}
	had := m.credit
	if m.credit = min(max(had+gain, 0), m.maxCredit()); had > 0 && m.credit == 0 {
		m.reviewFollowers() // By the next tick it would have earned some again.
	}
	m.earning, m.lookedAt = m.term != 0 && m.lastLarge > m.applied.Load(), now
	if m.term == 0 || m.credit == 0 {
		return false
	}
	return m.tooFarBehind(m.slowestInStep())
}

// overloaded reports whether the leader has all the entries under way that it may, and calls for another large one.
func (m *member) overloaded() bool {
	return m.earning && len(m.proposals) >= m.maxProposals() && m.Backlog() >= largeEntry
}

// tooFarBehind reports whether a follower that has the log up to an index lacks nearly as much as every replica keeps.
// Within that, it can also catch up from the next leader.
func (m *member) tooFarBehind(match uint64) bool {
	return m.tail.outweighs(match, m.applied.Load(), m.Sizes.Keep*3/4)
}

// slowestInStep returns the index up to which all followers in step have the log.
func (m *member) slowestInStep() uint64 {
	slowest := uint64(math.MaxUint64)
	if len(m.inStep) > 0 {
		m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if slices.Contains(m.inStep, id) {
				slowest = min(slowest, p.Match)
			}
		})
	}
	return slowest
}

// reviewFollowers decides which of them are in step. It runs on each tick, and when the credit runs out.
func (m *member) reviewFollowers() {
	before := m.inStep
	if m.inStep = nil; m.raft.BasicStatus().RaftState != raft.StateLeader { // A leader that has stalled for a moment keeps them.
		return
	}
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		inStep := false
		switch {
		case id == m.id || p.IsLearner || m.short[id] || m.isSlow(id) || m.Runtime.Elapsed()-m.heard[id] > m.Timeout():
		case slices.Contains(before, id):
			inStep = m.credit > 0 || !m.tooFarBehind(p.Match)
		default:
			inStep = p.State == tracker.StateReplicate && !m.tail.outweighs(p.Match, m.applied.Load(), m.Sizes.Keep/2)
		}
		if inStep {
			m.inStep = append(m.inStep, id)
		}
	})
}
