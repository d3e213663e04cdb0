package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// laggingHint, as the index in the answer to a heartbeat, says that the follower must not be made the leader:
// it is far behind in applying, its store is damaged, or its node is stopping.
// Raft ignores that field there.
const laggingHint = 1

// fitness judges which members could lead, this one included. Elections and handovers act on it. Package health says which nodes are slow.
type fitness struct {
	*group
	proposer interface{ confirmationWaiting() time.Duration }
	applier  interface {
		lags() bool
		readWaiting() time.Duration
	}
	membership interface{ isNextToGo() bool }

	// Neither of these is ever cleared, and either makes the member give up the lead.
	retiring     bool // Its node is stopping.
	storeDamaged bool // It has to go on with a damaged store.

	lagging map[uint64]bool // This is what each follower has last said of itself.
}

func (f *fitness) retire() { f.retiring = true }

func (f *fitness) isRetiring() bool { return f.retiring }

// noteDamage records that the member goes on with a damaged store, and reports whether that is new.
func (f *fitness) noteDamage() (first bool) {
	first, f.storeDamaged = !f.storeDamaged, true
	return first
}

// reviewDamage runs on each tick. It is told whether the store has failed to apply an entry.
func (f *fitness) reviewDamage(blocked bool) {
	if f.storeDamaged = f.storeDamaged || blocked; f.storeDamaged && !f.isLeader() {
		for _, id := range f.members.Voters { // If it comes to lead, it first hears who is sound. Two such would trade the lead for ever.
			f.lagging[id] = true
		}
	}
}

// isLagging reports whether a follower has said that it must not lead.
func (f *fitness) isLagging(follower uint64) bool { return f.lagging[follower] }

// tellLag adds the hint to a message that is about to be sent.
func (f *fitness) tellLag(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp && (f.applier.lags() || f.storeDamaged || f.retiring) {
		message.Index = new(uint64(laggingHint))
	}
}

// hearLag takes the hint from a message that has arrived.
func (f *fitness) hearLag(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp {
		f.lagging[message.GetFrom()] = message.GetIndex() == laggingHint
	}
}

// mustGo reports whether any successor will do.
func (f *fitness) mustGo() bool { return f.retiring || f.membership.isNextToGo() || f.storeDamaged }

// fitToLead reports whether a leader would hand the group to this follower.
func (f *fitness) fitToLead() bool {
	return f.votes(f.id) && f.stays(f.id) && !f.isSlow(f.id) && !f.applier.lags() && !f.mustGo() && !f.Log.Disk().Short && f.Log.Waiting() < f.Timeout()
}

// conditionOf returns what is known of a replica's node.
func (f *fitness) conditionOf(replica uint64) (_ health.Condition, known bool) {
	if replica != f.id {
		return f.Health.Of(pb.NodeOf(replica), f.Runtime.Elapsed())
	}
	own := f.Health.Own()
	own.Waiting = max(f.Log.Waiting(), f.applier.readWaiting(), f.proposer.confirmationWaiting())
	return own, true
}

func (f *fitness) isSlow(replica uint64) bool {
	c, _ := f.conditionOf(replica)
	return c.Slow
}

// provedHealthy reports whether a follower may have the group back.
// While all are slow, an election would cost more than an even load gains.
func (f *fitness) provedHealthy(follower uint64) bool {
	c, _ := f.conditionOf(follower)
	return health.Sound(c, f.Health.Own(), f.ElectionTimeout) && c.LastWrite < f.Timeout()
}

// keepsUp reports whether a follower has nearly all that is committed, applies it, and answers.
func (f *fitness) keepsUp(follower uint64) bool {
	return f.caughtUp(follower) && f.heardLately(follower)
}

func (f *fitness) caughtUp(follower uint64) (caughtUp bool) {
	commit := f.raft.BasicStatus().GetCommit()
	f.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		caughtUp = caughtUp || id == follower && p.State == tracker.StateReplicate && p.Match+closeEnough >= commit
	})
	return caughtUp && !f.lagging[follower]
}
