package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// settleTicks is how long the preferred leader must keep up before it gets its group back.
	settleTicks = 4 * electionTicks
	// closeEnough is how many entries a follower may lack and still count as keeping up.
	closeEnough = 2 * maxUnapplied
	// awaitedTimeouts is for how many election time-outs a silent follower puts a handover off.
	awaitedTimeouts = 30
)

// handover moves the leadership on purpose: to the group's preferred leader or its deputy, which spreads the work
// over the nodes, or away from a replica that is leaving, stopping or slow. Calls wait meanwhile, so none is proposed twice.
type handover struct {
	retiring  bool
	keptUp    int    // This counts the ticks for which a successor has been fit to lead. It is negative after a failed handover.
	successor uint64 // This is set while a handover is under way.
	ticksLeft int    // The handover is given up after this many ticks.
	asked     bool   // Raft has been told to transfer the leadership.
	urgent    bool   // The leader is slow, so it doesn't wait for its own answers. Those calls are proposed again.
	rest      int    // The next urgent handover may begin after this many ticks.
}

// balance runs on each tick.
func (m *member) balance() {
	if m.raft.BasicStatus().RaftState != raft.StateLeader {
		m.handover = handover{retiring: m.retiring}
		return
	}
	if m.successor != 0 {
		m.asked = m.asked && !m.urgent // Over a slow network, Raft gives up too soon.
		if m.ticksLeft--; m.ticksLeft == 0 {
			m.handover = handover{retiring: m.retiring, keptUp: -10 * settleTicks, rest: electionTicks / 2}
		}
		return
	}
	if m.rest = max(m.rest-1, 0); m.rest == 0 {
		m.successor, m.ticksLeft = m.quickerSuccessor(), 2*electionTicks
	}
	if m.urgent = m.successor != 0; m.urgent || m.term == 0 {
		return
	}
	successor := m.fitSuccessor()
	if successor == 0 {
		m.keptUp = min(m.keptUp+1, 0)
	} else if m.keptUp++; m.keptUp >= settleTicks && !m.neededToCatchUp() || m.wonInPlaceOf(successor) || m.mustGo() || m.Log.Disk().Short {
		m.successor, m.ticksLeft = successor, 2*electionTicks
	}
}

// preferred is the replica that the map would have lead.
func (m *member) preferred() uint64 { return m.Shard().Members[0].Replica }

// wonInPlaceOf reports whether this leader has just been elected, and a successor is the deputy that should have been.
func (m *member) wonInPlaceOf(successor uint64) bool {
	return successor != m.preferred() && m.keptUp > 0 && m.Tenure() < 2*m.Timeout()
}

// neededToCatchUp reports whether a follower may need the segments that only this leader keeps for it. A leader waits that long
// for a follower that is catching up, but not for one that has been silent for awaitedTimeouts.
func (m *member) neededToCatchUp() bool {
	return m.tooFarBehind(m.slowestHeardWithin(awaitedTimeouts*m.ElectionTimeout, 0))
}

// mustGo reports whether any successor will do.
func (m *member) mustGo() bool { return m.retiring || m.nextToGo || m.storeDamaged }

func (m *member) fitSuccessor() (successor uint64) {
	preferred, short := m.rightfulLeader(), m.Log.Disk().Short
	if !m.mustGo() && !short && preferred == m.id {
		return 0
	}
	for _, id := range m.members.Voters {
		wanted := id == preferred && m.provedHealthy(id) && m.reachesGroup(id) && (m.hasRoom(id) || m.mustGo()) ||
			(successor == 0 || m.isSlow(successor)) && m.relieves(id, short)
		if id != m.id && wanted && m.keepsUp(id) {
			successor = id
		}
	}
	return successor
}

// reachesGroup reports whether a follower has a working link to every voter that is alive. One whose large packets
// are lost keeps up as a follower, but would lose the lead again with its first large entry.
func (m *member) reachesGroup(follower uint64) bool {
	unreached := m.Health.Unreached(pb.NodeOf(follower), m.Runtime.Elapsed())
	return !slices.ContainsFunc(m.members.Voters, func(id uint64) bool {
		return slices.Contains(unreached, pb.NodeOf(id)) && (id == m.id || m.heardLately(id))
	})
}

// relieves reports whether a follower will do in place of a leader that must go, or that is short of disk space.
func (m *member) relieves(follower uint64, short bool) bool {
	return m.retiring || m.stays(follower) && (m.mustGo() || short && m.hasRoom(follower))
}

// keepsUp reports whether a follower has nearly all that is committed, applies it, and answers.
func (m *member) keepsUp(follower uint64) bool {
	return m.caughtUp(follower) && m.heardLately(follower)
}

func (m *member) caughtUp(follower uint64) (caughtUp bool) {
	commit := m.raft.BasicStatus().GetCommit()
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		caughtUp = caughtUp || id == follower && p.State == tracker.StateReplicate && p.Match+closeEnough >= commit
	})
	return caughtUp && !m.lagging[follower]
}

// heardLately reports whether a replica has sent anything within two heartbeats.
func (m *member) heardLately(replica uint64) bool {
	return m.Runtime.Elapsed()-m.heard[replica] < 2*heartbeatTicks*m.Timeout()/electionTicks
}

// advanceHandover tells Raft, once all that was proposed has been answered.
func (m *member) advanceHandover() {
	if m.successor != 0 && !m.asked && (m.urgent || len(m.proposals) == 0) {
		m.asked = true
		m.tellCommit(m.successor)
		m.raft.TransferLeader(m.successor)
	}
}

// tellCommit sends a follower a heartbeat out of turn. A successor then writes the commit index with its vote,
// so a salvage still knows the last entries to be committed if the handover is cut short.
func (m *member) tellCommit(follower uint64) {
	status := m.raft.BasicStatus()
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower && status.RaftState == raft.StateLeader {
			m.held = append(m.held, Heartbeat{From: m.id, To: id, Term: status.GetTerm(), Commit: min(p.Match, status.GetCommit())}.Message())
		}
	})
}
