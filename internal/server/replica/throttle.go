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

type throttle struct {
	*group
	proposer interface {
		Backlog() int
		saturated() bool
	}
	space   interface{ isShort(follower uint64) bool }
	fitness interface{ isSlow(replica uint64) bool }

	inStep    []uint64 // These are the followers that the leader would wait for.
	credit    time.Duration
	earning   bool          // A large entry was under way at the last look.
	lookedAt  time.Duration // This is the time of that look.
	calmAt    time.Duration // An overload after this time is a new one.
	lastLarge uint64        // This is the index of the newest large entry.
}

// maxCredit is the longest that a leader waits at a stretch. It grows only a little with an overloaded node's time-out.
func (t *throttle) maxCredit() time.Duration { return 3 * min(t.Timeout(), 2*t.ElectionTimeout) }

// noteEntries sees the entries that are added to the log. With a very short log in memory, less counts as large.
func (t *throttle) noteEntries(entries []*raftpb.Entry) {
	for _, e := range entries {
		if len(e.Data) >= min(largeEntry, t.Sizes.Keep/8) {
			t.lastLarge = e.GetIndex()
		}
	}
}

// throttled reports whether the leader must hold back its proposals for a follower. It runs in every turn of the member.
func (t *throttle) throttled() bool {
	now := t.Runtime.Elapsed()
	gain := t.lookedAt - now
	if t.earning {
		gain = (now - t.lookedAt) / workPerWait
		if !t.tail.outweighs(t.slowestInStep(), t.applied.Load(), t.Sizes.Keep/2) {
			gain *= headStart
		}
	}
	if t.overloaded() {
		if now >= t.calmAt {
			gain = t.maxCredit()
		}
		t.calmAt = now + workPerWait*t.maxCredit()
	}
	had := t.credit
	if t.credit = min(max(had+gain, 0), t.maxCredit()); had > 0 && t.credit == 0 {
		t.reviewFollowers() // By the next tick it would have earned some again.
	}
	t.earning, t.lookedAt = t.term != 0 && t.lastLarge > t.applied.Load(), now
	if t.term == 0 || t.credit == 0 {
		return false
	}
	return t.tooFarBehind(t.slowestInStep())
}

// overloaded reports whether the leader has all the entries under way that it may, and calls for another large one.
func (t *throttle) overloaded() bool {
	return t.earning && t.proposer.saturated() && t.proposer.Backlog() >= largeEntry
}

func (t *throttle) isInStep(follower uint64) bool { return slices.Contains(t.inStep, follower) }

// slowestInStep returns the index up to which all followers in step have the log.
func (t *throttle) slowestInStep() uint64 {
	slowest := uint64(math.MaxUint64)
	if len(t.inStep) > 0 {
		t.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			if t.isInStep(id) {
				slowest = min(slowest, p.Match)
			}
		})
	}
	return slowest
}

// reviewFollowers decides which of them are in step. It runs on each tick, and when the credit runs out.
func (t *throttle) reviewFollowers() {
	before := t.inStep
	if t.inStep = nil; !t.isLeader() { // A leader that has stalled for a moment keeps them.
		return
	}
	t.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		inStep := false
		switch {
		case id == t.id || p.IsLearner || t.space.isShort(id) || t.fitness.isSlow(id) || t.Runtime.Elapsed()-t.heard[id] > t.Timeout():
		case slices.Contains(before, id):
			inStep = t.credit > 0 || !t.tooFarBehind(p.Match)
		default:
			inStep = p.State == tracker.StateReplicate && !t.tail.outweighs(p.Match, t.applied.Load(), t.Sizes.Keep/2)
		}
		if inStep {
			t.inStep = append(t.inStep, id)
		}
	})
}
