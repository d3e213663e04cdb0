package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// settleTicks is how long the preferred leader must keep up before it gets its group back.
	settleTicks = 4 * electionTicks
	// closeEnough is how many entries a follower may lack and still count as keeping up.
	closeEnough = 2 * maxUnapplied
	// awaitedTimeouts is for how many election time-outs a silent follower puts a handover off.
	awaitedTimeouts = 30
	// restTimeouts is for how many election time-outs a new leader keeps its group, however busy it is.
	restTimeouts = 3
)

// handover moves the leadership on purpose: to the group's preferred leader or its deputy, which spreads the work
// over the nodes, or away from a replica that is leaving, stopping, slow or busy. Calls wait meanwhile, so none is proposed twice.
type handover struct {
	*group
	replica interface {
		Lacking() uint32
		Tenure() time.Duration
		countHandover()
	}
	writer   interface{ hold(message *raftpb.Message) }
	proposer interface {
		drained() bool
		proposeEmpty(now time.Duration)
		quietSince() time.Duration
	}
	catchUp interface{ neededToCatchUp() bool }
	space   interface {
		hasRoom(follower uint64) bool
		isShort(follower uint64) bool
	}
	fitness interface {
		caughtUp(follower uint64) (caughtUp bool)
		conditionOf(replica uint64) (_ health.Condition, known bool)
		isRetiring() bool
		isSlow(replica uint64) bool
		keepsUp(follower uint64) bool
		mustGo() bool
		provedHealthy(follower uint64) bool
	}

	attempt
	keptUp int // This counts the ticks for which a successor has been fit to lead. It is negative after a failed handover.
	rest   int // The next urgent handover may begin after this many ticks.
}

// attempt is the handover that is under way. Invariant: successor is 0 exactly in the phase noHandover.
type attempt struct {
	phase     handoverPhase
	successor uint64
	ticksLeft int // The attempt is given up after this many ticks.
}

// handoverPhase is how far an attempt is. An orderly one leads from draining to transferring. An urgent one alternates
// between urgentDue and urgentAsked. Each ends when the member no longer leads, or its ticks have run out.
type handoverPhase byte

const (
	noHandover handoverPhase = iota
	// draining means that the leader waits until all that it has proposed is answered.
	draining
	// transferring means that Raft has then been told to transfer the leadership.
	transferring
	// urgentDue means that the leader is slow, and tells Raft without waiting for its answers. Those calls are proposed again.
	urgentDue
	// urgentAsked means that it has done so since the last tick.
	urgentAsked
)

func (h *handover) underWay() bool { return h.phase != noHandover }

func (h *handover) begin(phase handoverPhase, successor uint64) {
	h.attempt = attempt{phase, successor, 2 * electionTicks}
	h.Health.Pledge(h.shard, pb.NodeOf(successor), h.Runtime.Elapsed())
}

// balance runs on each tick.
func (h *handover) balance(tickLate time.Duration) {
	if !h.isLeader() {
		h.attempt, h.keptUp, h.rest = attempt{}, 0, 0
		return
	}
	if h.underWay() {
		if h.phase == urgentAsked { // Over a slow network, Raft gives up too soon.
			h.phase = urgentDue
		}
		if h.ticksLeft--; h.ticksLeft == 0 {
			h.attempt, h.keptUp, h.rest = attempt{}, -10*settleTicks, electionTicks/2
		}
		return
	}
	if h.rest = max(h.rest-1, 0); h.rest == 0 {
		if successor := h.quickerSuccessor(tickLate); successor != 0 {
			h.giveWay(urgentDue, successor, "slow")
			return
		}
	}
	if h.term == 0 {
		return
	}
	if h.keptUp >= 0 && !h.fitness.mustGo() && h.replica.Tenure() > restTimeouts*h.Timeout() {
		if successor := h.lessBusySuccessor(); successor != 0 {
			h.giveWay(draining, successor, "busy")
			return
		}
	}
	successor := h.fitSuccessor()
	if successor == 0 {
		h.keptUp = min(h.keptUp+1, 0)
	} else if h.keptUp++; h.keptUp >= settleTicks && !h.catchUp.neededToCatchUp() || h.wonInPlaceOf(successor) || h.fitness.mustGo() || h.Log.Disk().Short {
		h.begin(draining, successor)
	}
}

// abdicate hands over the lead without waiting for answers, to a sound follower if there is one.
func (h *handover) abdicate() {
	var successor uint64
	for _, id := range h.members.Voters {
		if id != h.id && h.heardLately(id) && (successor == 0 || h.fitness.keepsUp(id)) {
			successor = id
		}
	}
	if successor != 0 {
		h.begin(urgentDue, successor)
		h.keptUp, h.rest = 0, 0
	}
}

// wonInPlaceOf reports whether this leader has just been elected, and a successor is the deputy that should have been.
// A preferred leader that is slow takes long over its first answer, and is not away for that.
func (h *handover) wonInPlaceOf(successor uint64) bool {
	return successor != h.preferred() && !h.fitness.isSlow(h.preferred()) && h.keptUp > 0 && h.replica.Tenure() < 2*h.Timeout()
}

func (h *handover) fitSuccessor() (successor uint64) {
	preferred, short := h.rightfulLeader(), h.Log.Disk().Short
	if !h.fitness.mustGo() && !short && preferred == h.id {
		return 0
	}
	for _, id := range h.members.Voters {
		wanted := id == preferred && h.fitness.provedHealthy(id) && h.reachesGroup(id) && (h.space.hasRoom(id) && h.mayReturnTo(id) || h.fitness.mustGo()) ||
			(successor == 0 || h.fitness.isSlow(successor)) && h.relieves(id, short)
		if id != h.id && wanted && h.fitness.keepsUp(id) {
			successor = id
		}
	}
	return successor
}

// reachesGroup reports whether a follower has a working link to every voter that is alive. One whose large packets
// are lost keeps up as a follower, but would lose the lead again with its first large entry.
func (h *handover) reachesGroup(follower uint64) bool {
	unreached := h.Health.Unreached(pb.NodeOf(follower), h.Runtime.Elapsed())
	return !slices.ContainsFunc(h.members.Voters, func(id uint64) bool {
		return slices.Contains(unreached, pb.NodeOf(id)) && (id == h.id || h.heardLately(id))
	})
}

// relieves reports whether a follower will do in place of a leader that must go, or that is short of disk space.
func (h *handover) relieves(follower uint64, short bool) bool {
	return h.fitness.isRetiring() || h.stays(follower) && (h.fitness.mustGo() || short && h.space.hasRoom(follower))
}

// advance tells Raft to transfer the leadership, once the phase allows it. It runs in every turn of the member.
func (h *handover) advance() {
	switch {
	case h.phase == urgentDue:
		h.phase = urgentAsked
	case h.phase == draining && h.proposer.drained():
		h.phase = transferring
	default:
		return
	}
	if h.raft.BasicStatus().RaftState != raft.StateLeader { // A follower would forward the request under the successor's ID.
		return
	}
	h.tellCommit(h.successor)
	h.raft.TransferLeader(h.successor)
}

// tellCommit sends a follower a heartbeat out of turn. A successor then writes the commit index with its vote,
// so a salvage still knows the last entries to be committed if the handover is cut short.
func (h *handover) tellCommit(follower uint64) {
	status := h.raft.BasicStatus()
	h.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower && status.RaftState == raft.StateLeader {
			h.writer.hold(Heartbeat{From: h.id, To: id, Term: status.GetTerm(), Commit: min(p.Match, status.GetCommit())}.Message())
		}
	})
}
