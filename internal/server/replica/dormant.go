package replica

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The members of an idle group would send each other the same heartbeats and answers again and again. So a member with nothing to do
// becomes dormant: it stops ticking, and its node repeats its message for it, in one frame with those of all other groups.
//
//   - A repeated message means what the member's own would. A dormant member that expects exactly that message only has the time noted.
//     Anything else wakes the member, and goes to Raft. So members need no agreement on who is dormant, and any frame may be lost.
//   - A node repeats only for a member that is dormant at that moment. One that fails, hangs or is deleted falls silent, as it always would.
//   - The node wakes a member as soon as a peer falls silent, or the map, the disk or a node's health gives it something to do.
//
// To Raft these are duplicates of messages, which it allows for. They count for no read. See journal/dormant-groups.md.

const (
	// A leader becomes dormant after this many ticks without an entry or a read.
	dormantAfter = heartbeatTicks
	// A member wakes once a peer has been silent for this many ticks, which is well before an election is due.
	wakeAfter = electionTicks / 2
	// BeatsPerElection is how often a node should call Beat in an election time-out.
	BeatsPerElection = electionTicks / heartbeatTicks
)

// Heartbeat is a message that a node repeats for a dormant member: a leader's heartbeat, or a follower's answer.
type Heartbeat struct {
	Shard                  uint32
	Answer                 bool
	From, To, Term, Commit uint64
}

// Message returns the heartbeat as Raft would have sent it.
func (h Heartbeat) Message() *raftpb.Message {
	kind := raftpb.MsgHeartbeat
	if h.Answer {
		kind = raftpb.MsgHeartbeatResp
	}
	return &raftpb.Message{Type: &kind, From: &h.From, To: &h.To, Term: &h.Term, Commit: &h.Commit}
}

// dormancy is what a dormant member leaves with its node.
type dormancy struct {
	shard     *pb.ShardInfo // This is the group as the member last saw it in the map.
	exchanges []*exchange
}

// exchange is what a dormant member sends to one peer, and hears from it.
type exchange struct {
	sends   Heartbeat
	expects Heartbeat // This is zero for a peer that was silent already.
	heardAt atomic.Int64
}

// idleness belongs to the member.
type idleness struct {
	idleTicks  int       // A leader has had neither an entry nor a read for this many ticks.
	idleSerial uint64    // This is the serial number of its last one.
	repeated   Heartbeat // This is what a follower last heard, if its leader's node repeated it, and no tick has come since.
}

// Beat passes on what the node must repeat for the replica, if that is dormant, and wakes it if it is needed.
func (r *Replica) Beat(send func(Heartbeat)) {
	d := r.dormant.Load()
	if d == nil {
		return
	}
	for _, e := range d.exchanges {
		send(e.sends)
	}
	if !r.mayStayDormant(d) {
		r.inbox.Notify()
	}
}

// Hear takes a message that another node has repeated for its replica.
func (r *Replica) Hear(from uint32, h Heartbeat) {
	if h.To != r.id || pb.NodeOf(h.From) != from {
		return
	}
	if d := r.dormant.Load(); d != nil {
		for _, e := range d.exchanges {
			if e.expects == h {
				e.heardAt.Store(int64(r.Runtime.Elapsed()))
				return
			}
		}
	}
	if !h.Answer {
		r.repairer.noteLeader(h.Term)
	}
	r.put(event{repeated: new(h)})
}

// mayStayDormant checks all that can change without an event in the member's inbox.
func (r *Replica) mayStayDormant(d *dormancy) bool {
	now, timeout := r.Runtime.Elapsed(), r.Timeout()
	for _, e := range d.exchanges {
		if e.expects == (Heartbeat{}) {
			continue
		}
		if peer, _ := r.Health.Of(pb.NodeOf(e.sends.To), now); peer.Slow || now-time.Duration(e.heardAt.Load()) >= wakeAfter*timeout/electionTicks {
			return false
		}
	}
	mayGiveWay := r.Health.Own().Slow || r.Health.Burdens(r.shard)
	return r.Shard() == d.shard && !r.Log.Disk().Short && r.Log.Waiting() < timeout && !mayGiveWay && r.earlyReads.underWay.Load() == 0
}

// stepRepeated takes a repeated message that the member did not expect, or was awake for.
func (m *member) stepRepeated(h Heartbeat) {
	m.step(h.Message())
	m.repeated = h
}

// noteIdleness runs on each tick.
func (m *member) noteIdleness() {
	if m.idleTicks++; m.idleSerial != m.proposer.lastSerial() {
		m.idleTicks = 0
	}
	m.idleSerial, m.repeated = m.proposer.lastSerial(), Heartbeat{}
}

// idle reports whether the member has nothing under way, and nothing to do on its next tick.
func (m *member) idle() bool {
	_, last := m.tail.end()
	settled := last.Index == m.applied.Load() && !m.writer.busy() && m.writer.voteAnchored() && !m.applier.midEntry() && !m.stalled
	return settled && !m.fitness.mustGo() && !m.applier.blocked() && !m.checkpointer.confirmsRetention() && m.Shard().Settled()
}

// exchangesAsFollower returns nil unless the leader is dormant.
func (m *member) exchangesAsFollower() []*exchange {
	h := m.repeated
	if status := m.raft.BasicStatus(); h.Answer || h.From != status.Lead || h.Term != status.GetTerm() {
		return nil
	}
	return []*exchange{{sends: Heartbeat{Shard: m.shard, Answer: true, From: m.id, To: h.From, Term: h.Term}, expects: h}}
}

// exchangesAsLeader returns nil unless a majority has the whole log and answers, and the others have long been silent.
func (m *member) exchangesAsLeader() (exchanges []*exchange) {
	if !m.proposer.awaitsCalls() || m.handover.underWay() || m.rightfulLeader() != m.id || m.replica.Lacking() != 0 {
		return nil
	}
	answering, accounted := 1, true
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		e := &exchange{sends: Heartbeat{Shard: m.shard, From: m.id, To: id, Term: m.term, Commit: min(p.Match, m.applied.Load())}}
		switch {
		case id == m.id:
			return
		case m.silent(id):
		case p.Match == m.applied.Load() && !p.IsLearner && !m.fitness.isLagging(id) && !m.space.isShort(id):
			answering, e.expects = answering+1, Heartbeat{Shard: m.shard, Answer: true, From: id, To: m.id, Term: m.term}
		default:
			accounted = false
		}
		exchanges = append(exchanges, e)
	})
	if !accounted || 2*answering <= len(m.members.Voters) {
		return nil
	}
	return exchanges
}

// lieDormant waits without ticking until the member is needed, if it may, and reports whether it has.
func (m *member) lieDormant(ctx context.Context) bool {
	leads := m.term != 0
	if leads && m.idleTicks < dormantAfter || !leads && m.repeated.Term == 0 || !m.idle() {
		return false
	}
	d := &dormancy{shard: m.Shard()}
	if leads {
		d.exchanges = m.exchangesAsLeader()
	} else {
		d.exchanges = m.exchangesAsFollower()
	}
	for _, e := range d.exchanges {
		e.heardAt.Store(int64(m.heard[e.sends.To]))
	}
	wait := m.checkpointer.nextChore() - m.Runtime.Elapsed()
	if d.exchanges == nil || wait <= 0 || !m.replica.mayStayDormant(d) {
		return false
	}
	m.replica.dormant.Store(d)
	m.inbox.Wait(ctx, wait)
	m.replica.dormant.Store(nil)
	m.wake(d)
	return true
}

// wake tells the member what its node has heard meanwhile. Raft gets the ticks that have passed since any peer was last heard,
// so an idle group fails over as soon as a busy one. It never gets a whole time-out's, since this process may have been paused.
func (m *member) wake(d *dormancy) {
	var latest time.Duration
	for _, e := range d.exchanges {
		if e.expects != (Heartbeat{}) {
			m.heard[e.sends.To] = time.Duration(e.heardAt.Load())
			latest = max(latest, m.heard[e.sends.To])
		}
	}
	if missed := int((m.Runtime.Elapsed() - latest) * electionTicks / m.Timeout()); missed >= wakeAfter {
		for range min(missed, wakeAfter+heartbeatTicks) {
			m.elector.tickRaft()
		}
	}
	if m.Runtime.Elapsed() >= m.checkpointer.nextChore() {
		m.doChores()
	}
}
