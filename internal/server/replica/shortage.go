package replica

import (
	"cmp"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file is what a replica does as its node's disk fills (anchoredlog/space.go). None of it changes how an entry is applied.
//
// Heartbeats and their answers carry one more bit, in a field that Raft ignores in them.
// In an answer it says that the follower is short of space. In a heartbeat it says that the leader refuses new commits.
// A short follower's acknowledgements carry it too, so that a new leader knows before it serves.
// In a refusing leader's entries, that field holds the weight of all the committed entries that the follower lacks.

const noRoomHint = 1

// shortage is what a replica keeps for a time of too little space. Other goroutines read it.
type shortage struct {
	lacking atomic.Uint32 // This leader refuses commits because this node is short of space. It is 0 if there is no such node.
}

// peerSpace is what a member has heard of its peers' disks.
type peerSpace struct {
	short         map[uint64]bool // This says which followers are short of space, as heard since this member began to lead.
	leaderRefuses bool
}

// Lacking returns a node whose lack of space makes this leader refuse new commits, or 0 if it takes them.
func (r *Replica) Lacking() uint32 {
	if r.Log.Disk().Short {
		return pb.NodeOf(r.id)
	}
	return r.lacking.Load()
}

// Size estimates what the replica takes on its node's disk, in bytes.
func (r *Replica) Size() int64 { return r.store.Load().Size() + int64(r.unstoredAfter(0)) }

// tellSpace adds the bit, or the weight, to a message that is about to be sent.
func (m *member) tellSpace(message *raftpb.Message) {
	t := message.GetType()
	if (t == raftpb.MsgHeartbeatResp || acknowledges(message)) && m.Log.Disk().Short || t == raftpb.MsgHeartbeat && m.Lacking() != 0 {
		message.RejectHint = new(uint64(noRoomHint))
	}
	if t == raftpb.MsgApp && m.short[message.GetTo()] && m.Lacking() != 0 && message.GetCommit() <= message.GetIndex()+closeEnough {
		message.RejectHint = new(m.tail.weigh(message.GetIndex(), message.GetCommit()))
	}
}

func acknowledges(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// hearSpace takes the bit from a message that has arrived.
func (m *member) hearSpace(message *raftpb.Message) {
	switch noRoom := message.GetRejectHint() == noRoomHint; message.GetType() {
	case raftpb.MsgHeartbeat:
		m.leaderRefuses = noRoom
	case raftpb.MsgHeartbeatResp:
		m.noteShort(message.GetFrom(), noRoom)
	default:
		if noRoom && acknowledges(message) { // Only a heartbeat's answer says that there is room again.
			m.noteShort(message.GetFrom(), true)
		}
	}
}

func (m *member) noteShort(follower uint64, short bool) {
	if m.short == nil {
		m.short = map[uint64]bool{}
	}
	m.short[follower] = short
}

// reviewShortage follows an acknowledgement that may end or begin a refusal, which should not wait for the next tick.
func (m *member) reviewShortage(message *raftpb.Message) {
	if acknowledges(message) && (m.short[message.GetFrom()] || m.lacking.Load() != 0) {
		m.noteShortage()
	}
}

// hasAnswered reports whether a follower has sent this leader anything that could say that it is short of space.
func (m *member) hasAnswered(follower uint64) bool {
	_, answered := m.short[follower]
	if !answered {
		m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			answered = answered || id == follower && p.Match > 0
		})
	}
	return answered
}

// noteShortage runs on each tick. A leader takes new commits while it has room, and most of the voters do.
func (m *member) noteShortage() {
	var lacking uint32
	if m.raft.BasicStatus().RaftState != raft.StateLeader { // A new leader counts, or full followers would decline its first entry.
		clear(m.short)
	} else if m.Log.Disk().Short {
		lacking = pb.NodeOf(m.id)
	} else {
		roomy := 0
		for _, id := range m.members.Voters {
			if m.short[id] {
				lacking = pb.NodeOf(id)
			} else if id == m.id || m.Runtime.Elapsed()-m.heard[id] < m.Timeout() && m.hasAnswered(id) {
				roomy++
			}
		}
		if 2*roomy > len(m.members.Voters) {
			lacking = 0
		}
	}
	if m.lacking.Swap(lacking) == 0 && lacking != 0 {
		m.dropCalls() // The calls are admitted again, which turns away the commits among them.
	}
}

// hasRoom reports whether a follower has said that it is not short of space.
func (m *member) hasRoom(follower uint64) bool {
	short, heard := m.short[follower]
	return heard && !short
}

// maxProposals bounds the entries that are proposed and not applied, so that those under way when a shortage begins fit in the reserve.
func (m *member) maxProposals() int {
	return int(min(maxUncommitted+max(m.Log.Disk().Spare(), 0)/(16*maxEntry), maxUnapplied))
}

// declines reports whether a follower must leave out a message's entries for lack of space. The leader sends them again.
// With its disk exhausted it follows only a leader that takes no new commits, and only if it has little to catch up.
func (m *member) declines(message *raftpb.Message) bool {
	disk := m.Log.Disk()
	if !disk.Exhausted() || m.shard == 0 { // The control group writes next to nothing.
		return false
	}
	_, last := m.tail.end()
	if !m.leaderRefuses || message.GetCommit() > last.Index+closeEnough {
		return true
	}
	// Even a few entries may not fit, and a log that waits for room can't apply the retention that would make some.
	// If the leader does not say what those that it has committed weigh, they are taken to be as large as this message's.
	size := 0
	for _, e := range message.Entries {
		size += len(e.Data)
	}
	behind := int64(message.GetCommit()) - int64(last.Index)
	return cmp.Or(int64(message.GetRejectHint()), behind*int64(size/len(message.Entries))) > (disk.Free+disk.Ballast)/2
}

// fitsCheckpoint reports whether the disk has room for a write of the store. One that finds none holds up all later ones.
func (r *Replica) fitsCheckpoint(size int) bool {
	disk := r.Log.Disk()
	return disk.Free > int64(size)+disk.Reserve/256 && !disk.Inodes.Exhausted()
}

// advise tells the store how to collect, and reports whether it has a retention.
func (r *Replica) advise(s *store.Store) bool {
	disk := r.Log.Disk()
	advice := store.Advice{Scarce: disk.Free < 2*anchoredlog.MaxReserve, Urgent: disk.Spare() < disk.Reserve}
	// A segment goes only when all its shards have swept it. With the last of the space they take turns, oldest segment first.
	if !disk.Exhausted() || r.Store.Log.HoldsOldest() {
		advice.Room = max(int64(r.Share().Checkpoint), min(disk.Batch(), 2*maxEntry))
	}
	r.adviseRetention(&advice)
	s.Advise(advice)
	return advice.Contents != nil || s.Retention() != (store.Retention{})
}
