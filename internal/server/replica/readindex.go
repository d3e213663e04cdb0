package replica

import (
	"context"
	"encoding/binary"
	"errors"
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
	nextReads   time.Duration // This is when the next round may begin.

	// A follower has held back an answer for this confirmation since then.
	heldBack   uint64
	heldBackAt time.Duration
}

type readRound struct {
	serial       uint64
	calls        []Call
	began        time.Duration
	confirmation uint64 // This is the number of the leader's own.
	index        uint64 // This must be applied first. It is 0 until a majority has answered.
}

// onlyReadsWait reports whether the calls in the queue can do without an entry.
func (m *member) onlyReadsWait() bool {
	if len(m.proposals) > 0 {
		return false
	}
	for m.queuedReads < len(m.queue) && m.IsRead(m.queue[m.queuedReads]) {
		m.queuedReads++
	}
	return m.queuedReads == len(m.queue)
}

// startReads begins a round for the queue's reads, and reports false if that has to wait.
func (m *member) startReads() bool {
	now := m.Runtime.Elapsed()
	if len(m.rounds) >= m.batchesUnderWay() {
		return false
	}
	if now < m.nextReads {
		m.restUntil = m.nextReads
		return false
	}
	m.serial, m.nextReads = m.serial+1, now+m.batchSpacing()
	m.rounds = append(m.rounds, readRound{serial: m.serial, calls: m.dequeue(), began: now, confirmation: m.Log.Anchors().Confirm(m.inbox.Notify)})
	m.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, m.serial))
	return true
}

// noteReadIndexes takes the rounds that a majority has answered.
func (m *member) noteReadIndexes(states []raft.ReadState) {
	for _, state := range states {
		m.noteRetentionIndex(state)
		serial := binary.BigEndian.Uint64(state.RequestCtx)
		if i := slices.IndexFunc(m.rounds, func(r readRound) bool { return r.serial == serial }); i >= 0 {
			m.rounds[i].index = state.Index
		}
	}
}

// answerReads passes the rounds that are complete to the state machine, as an entry with no requests.
func (m *member) answerReads(ctx context.Context) error {
	for len(m.rounds) > 0 && !m.midEntry() {
		r, applied := m.rounds[0], m.applied.Load()
		if r.index == 0 || r.index > applied || !m.Log.Anchors().Confirmed(r.confirmation) {
			break
		}
		m.rounds = slices.Delete(m.rounds, 0, 1)
		m.entry = Entry{Index: applied, TimeMillis: m.Runtime.Now().UnixMilli(), Requests: m.entry.Requests[:0], Calls: r.calls}
		err := m.machine.Apply(&m.entry)
		if errors.Is(err, ErrNeedsDisk) {
			m.finishInBackground(ctx)
		} else if err != nil {
			m.applying = applyFailed
			return err
		}
	}
	return nil
}

// confirmationWaiting is how long the oldest round has waited for the leader's own anchors.
func (m *member) confirmationWaiting() time.Duration {
	if len(m.rounds) == 0 || m.Log.Anchors().Confirmed(m.rounds[0].confirmation) {
		return 0
	}
	return m.Runtime.Elapsed() - m.rounds[0].began
}

// vouchesForReads reports whether a message would count towards a round.
func vouchesForReads(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeatResp && len(message.Context) > 0
}

// sendOnceConfirmed sends such a message when the anchors allow. The leader repeats its heartbeat if that takes long.
// Anchors on slow disks may take longer than the leader waits for a sign of life. So meanwhile it gets answers that count for no round.
func (m *member) sendOnceConfirmed(message *raftpb.Message) {
	send, anchors, now := m.Send, m.Log.Anchors(), m.Runtime.Elapsed()
	waiting := !anchors.Confirmed(m.heldBack)
	if waiting && now-m.heldBackAt > m.ElectionTimeout/3 {
		plain := proto.CloneOf(message)
		plain.Context = nil
		send(pb.NodeOf(plain.GetTo()), plain)
	}
	if number := anchors.Confirm(func() { send(pb.NodeOf(message.GetTo()), message) }, m.relaysOf(message)...); !waiting {
		m.heldBack, m.heldBackAt = number, now
	}
}
