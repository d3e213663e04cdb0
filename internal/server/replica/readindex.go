package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Reads that have no entry to share write none. They use Raft's ReadIndex: the leader notes its commit index, hears from
// a majority that it still leads, and answers once it has applied that index. See journal/reads-without-writes.md.
//
// That alone would not be safe. A superseded clone still answers heartbeats, while its successor may have voted for
// another leader. An entry rules that out, because a clone can't get it anchored. So in its place, every member that counts
// confirms its incarnation with its anchors after the round has begun:
//   - A follower holds back its answer to the round's heartbeat until then.
//   - The leader holds back the reads.

type readRounds struct {
	rounds      []readRound   // These are under way, oldest first.
	queuedReads int           // The queue is known to start with this many reads.
	readAt      time.Duration // This is when the latest round began.
}

type readRound struct {
	serial       uint64
	calls        []Call
	began        time.Duration
	confirmation uint64 // This is the number of the leader's own.
	index        uint64 // This must be applied first. It is 0 until a majority has answered.
}

// onlyReadsWait reports whether the calls in the queue can do without an entry.
func (p *proposer) onlyReadsWait() bool {
	if len(p.proposals) > 0 {
		return false
	}
	for p.queuedReads < len(p.queue) && p.IsRead(p.queue[p.queuedReads]) {
		p.queuedReads++
	}
	return p.queuedReads == len(p.queue)
}

// startReads begins a round for the queue's reads, and reports false if that has to wait.
func (p *proposer) startReads() bool {
	oldest := p.readAt
	if len(p.rounds) > 0 {
		oldest = p.rounds[0].began
	}
	if len(p.rounds) >= maxUnapplied || !p.isDue(oldest, p.readAt) {
		return false
	}
	p.serial, p.readAt = p.serial+1, p.Runtime.Elapsed()
	p.rounds = append(p.rounds, readRound{serial: p.serial, calls: p.dequeue(), began: p.readAt, confirmation: p.Log.Anchors().Confirm(p.inbox.Notify)})
	p.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, p.serial))
	return true
}

// noteReadIndex takes a round that a majority has answered.
func (p *proposer) noteReadIndex(state raft.ReadState) {
	serial := binary.BigEndian.Uint64(state.RequestCtx)
	if i := slices.IndexFunc(p.rounds, func(r readRound) bool { return r.serial == serial }); i >= 0 {
		p.rounds[i].index = state.Index
	}
}

// takeReads removes the oldest round and returns its calls, if it is complete and its index has been applied.
func (p *proposer) takeReads(applied uint64) (_ []Call, ok bool) {
	if len(p.rounds) == 0 {
		return nil, false
	}
	r := p.rounds[0]
	if r.index == 0 || r.index > applied || !p.Log.Anchors().Confirmed(r.confirmation) {
		return nil, false
	}
	p.rounds = slices.Delete(p.rounds, 0, 1)
	return r.calls, true
}

// confirmationWaiting is how long the oldest round has waited for the leader's own anchors.
func (p *proposer) confirmationWaiting() time.Duration {
	if len(p.rounds) == 0 || p.Log.Anchors().Confirmed(p.rounds[0].confirmation) {
		return 0
	}
	return p.Runtime.Elapsed() - p.rounds[0].began
}

// vouchesForReads reports whether a message would count towards a round.
func vouchesForReads(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0
}

// sendOnceConfirmed sends such a message when the anchors allow. The leader repeats its heartbeat if that takes long.
// Anchors on slow disks may take longer than the leader waits for a sign of life. So meanwhile it gets answers that count for no round.
func (w *logWriter) sendOnceConfirmed(message *raftpb.Message) {
	send, anchors, now := w.Send, w.Log.Anchors(), w.Runtime.Elapsed()
	waiting := !anchors.Confirmed(w.heldBack)
	if waiting && now-w.heldBackAt > w.ElectionTimeout/3 {
		plain := proto.CloneOf(message)
		plain.Context = nil
		send(pb.NodeOf(plain.GetTo()), plain)
	}
	if number := anchors.Confirm(func() { send(pb.NodeOf(message.GetTo()), message) }, w.relaysOf(message)...); !waiting {
		w.heldBack, w.heldBackAt = number, now
	}
}
