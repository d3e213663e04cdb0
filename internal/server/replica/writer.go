package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// logWriter writes what Raft asks to have stored, and sends Raft's messages. It keeps the rule that
// no vote or acknowledgement leaves the node, or counts on it, before its write is anchored.
type logWriter struct {
	*group
	catchUp interface{ noteCopy() }
	replica interface {
		anchoredPromise() *pb.Promise
		currentPromise() *pb.Promise
		noteAnchored(w *anchoredlog.Write)
		splitIsNear() bool
	}
	throttle   interface{ noteEntries(entries []*raftpb.Entry) }
	space      interface{ tellSpace(message *raftpb.Message) }
	fitness    interface{ tellLag(message *raftpb.Message) }
	membership interface{ tellChanges(message *raftpb.Message) }

	writes  []*anchoredlog.Write // These have been submitted, and are not yet anchored.
	held    []*raftpb.Message    // These were made in a term, or after a vote, that is not yet anchored.
	votedAt time.Duration        // This is when the member's term or vote was last anchored.
	probing bool                 // An append without entries may be needed to find where a follower's log ends.
	decoded Entry                // This is scratch space.

	// A follower has held back an answer to a round of reads for this confirmation since then.
	heldBack   uint64
	heldBackAt time.Duration
}

// busy reports whether a write has yet to be anchored.
func (w *logWriter) busy() bool { return len(w.writes) > 0 }

// noteAnswer sees each message before Raft does.
func (w *logWriter) noteAnswer(message *raftpb.Message) {
	w.probing = w.probing || message.GetType() == raftpb.MsgHeartbeatResp || message.GetReject()
}

// take writes, sends or holds one message of a Ready.
func (w *logWriter) take(message *raftpb.Message) {
	switch {
	case message.GetTo() == raft.LocalAppendThread:
		w.persist(message)
	case message.GetTo() == raft.None: // It answers the heartbeat of hearChanges.
	case message.GetType() == raftpb.MsgPreVote:
		w.send(message)
	case message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && !w.probing && !w.replica.splitIsNear():
		// It only tells of the commit index, which can wait for the next entry or heartbeat. A split's new shard waits for it, though.
	default:
		w.hold(message)
	}
}

// hold keeps a message for the next release.
func (w *logWriter) hold(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp { // One is enough, and for each the leader may send all that this member lacks.
		w.held = slices.DeleteFunc(w.held, func(h *raftpb.Message) bool { return h.GetType() == raftpb.MsgHeartbeatResp })
	}
	w.held = append(w.held, message)
}

// endReady follows the last message of a Ready.
func (w *logWriter) endReady() {
	w.probing = false
	w.release()
}

// persist starts a write. Its responses are the votes and acknowledgements, the leader's own included,
// and none of them counts before the write, and every one before it, is anchored.
func (w *logWriter) persist(message *raftpb.Message) {
	before := w.tail.state
	state := before
	if message.Term != nil {
		state = hardState{message.GetTerm(), message.GetVote(), message.GetCommit()}
	}
	message.Responses = withoutEarlierAcks(message.Responses, state.term)
	_, last := w.tail.end()
	w.tail.append(state, message.Entries)
	w.throttle.noteEntries(message.Entries)
	switch {
	case len(message.Entries) > 0 || state.term != before.term || state.vote != before.vote:
		write := &anchoredlog.Write{
			Record:    wal.Record{Kind: wal.Append, Promise: w.replica.currentPromise(), Entries: message.Entries},
			Relays:    w.relaysOf(message.Responses...),
			Responses: message.Responses, Done: func(write *anchoredlog.Write) { w.inbox.Put(event{anchored: write}) },
		}
		write.Urgent = last.Term != state.term // It is a vote, or has a new leader's first entry.
		write.IDCeiling, write.Others = survey(message.Entries, &w.decoded)
		w.writes = append(w.writes, write)
		w.Log.Submit(write)
	case len(w.writes) > 0:
		last := w.writes[len(w.writes)-1]
		last.Responses = append(last.Responses, message.Responses...)
		if len(last.Responses) > maxHeld { // The write has stalled for a long time. The leader will ask again.
			last.Responses = slices.DeleteFunc(last.Responses, func(r *raftpb.Message) bool { return r.GetTo() != w.id })
		}
	default:
		w.deliver(message.Responses)
	}
}

// anchored takes the oldest write once it is anchored, and sends what has waited for that.
func (w *logWriter) anchored(write *anchoredlog.Write) {
	if p, before := write.Promise, w.replica.anchoredPromise(); p.Term != before.Term || p.Vote != before.Vote {
		w.votedAt = w.Runtime.Elapsed()
	}
	w.replica.noteAnchored(write)
	w.writes = slices.Delete(w.writes, 0, 1)
	w.deliver(write.Responses)
	w.release()
}

func (w *logWriter) deliver(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == w.id {
			_ = w.raft.Step(response)
		} else {
			w.send(response)
		}
	}
}

// release sends what is held, if the current term and vote are anchored.
func (w *logWriter) release() {
	if len(w.held) == 0 {
		return
	}
	sent := max(len(w.held)-maxHeld, 0) // This many are sent or dropped. Raft tolerates dropped messages.
	if w.voteAnchored() {
		for _, message := range w.held {
			w.send(message)
		}
		sent = len(w.held)
	}
	w.held = slices.Delete(w.held, 0, sent)
}

func (w *logWriter) voteAnchored() bool {
	promise := w.replica.anchoredPromise()
	return w.tail.state.term == promise.Term && w.tail.state.vote == promise.Vote
}

func (w *logWriter) lastVotedAt() time.Duration { return w.votedAt }

func (w *logWriter) send(message *raftpb.Message) {
	w.space.tellSpace(message)
	w.fitness.tellLag(message)
	w.membership.tellChanges(message)
	if vouchesForReads(message) {
		w.sendOnceConfirmed(message)
		return
	}
	w.Send(pb.NodeOf(message.GetTo()), message)
	if message.GetType() == raftpb.MsgSnap {
		w.catchUp.noteCopy()
		w.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure) // Raft then asks again when the follower is back.
	}
}
