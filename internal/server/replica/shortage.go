package replica

import (
	"cmp"
	"slices"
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
	*group
	replica  interface{ Lacking() uint32 }
	proposer interface{ dropCalls() }

	lacking       *atomic.Uint32  // This is where it publishes what Lacking returns.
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
func (s *peerSpace) tellSpace(message *raftpb.Message) {
	t := message.GetType()
	if (t == raftpb.MsgHeartbeatResp || acknowledges(message)) && s.Log.Disk().Short || t == raftpb.MsgHeartbeat && s.replica.Lacking() != 0 {
		message.RejectHint = new(uint64(noRoomHint))
	}
	if t == raftpb.MsgApp && s.short[message.GetTo()] && s.replica.Lacking() != 0 && message.GetCommit() <= message.GetIndex()+closeEnough {
		message.RejectHint = new(s.tail.weigh(message.GetIndex(), message.GetCommit()))
	}
}

func acknowledges(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// hearSpace takes the bit from a message that has arrived.
func (s *peerSpace) hearSpace(message *raftpb.Message) {
	switch noRoom := message.GetRejectHint() == noRoomHint; message.GetType() {
	case raftpb.MsgHeartbeat:
		s.leaderRefuses = noRoom
	case raftpb.MsgHeartbeatResp:
		s.noteShort(message.GetFrom(), noRoom)
	default:
		if noRoom && acknowledges(message) { // Only a heartbeat's answer says that there is room again.
			s.noteShort(message.GetFrom(), true)
		}
	}
}

func (s *peerSpace) noteShort(follower uint64, short bool) {
	if s.short == nil {
		s.short = map[uint64]bool{}
	}
	s.short[follower] = short
}

// reviewShortage follows an acknowledgement that may end or begin a refusal, which should not wait for the next tick.
func (s *peerSpace) reviewShortage(message *raftpb.Message) {
	if acknowledges(message) && (s.short[message.GetFrom()] || s.lacking.Load() != 0) {
		s.noteShortage()
	}
}

// hasAnswered reports whether a follower has sent this leader anything that could say that it is short of space.
func (s *peerSpace) hasAnswered(follower uint64) bool {
	_, answered := s.short[follower]
	if !answered {
		s.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			answered = answered || id == follower && p.Match > 0
		})
	}
	return answered
}

// noteShortage runs on each tick. A leader takes new commits while it has room, and most of the voters do.
func (s *peerSpace) noteShortage() {
	var lacking uint32
	if !s.isLeader() { // A new leader counts, or full followers would decline its first entry.
		clear(s.short)
	} else if s.Log.Disk().Short {
		lacking = pb.NodeOf(s.id)
	} else {
		var roomy []uint64
		for _, id := range s.members.Voters {
			if s.short[id] {
				lacking = pb.NodeOf(id)
			} else if id == s.id || s.Runtime.Elapsed()-s.heard[id] < s.Timeout() && s.hasAnswered(id) {
				roomy = append(roomy, id)
			}
		}
		if isQuorum(s.members.Voters, s.members.Swap, func(id uint64) bool { return slices.Contains(roomy, id) }) {
			lacking = 0
		}
	}
	if s.lacking.Swap(lacking) == 0 && lacking != 0 {
		s.proposer.dropCalls() // The calls are admitted again, which turns away the commits among them.
	}
}

// isShort reports whether a follower has said that it is short of space.
func (s *peerSpace) isShort(follower uint64) bool { return s.short[follower] }

// hasRoom reports whether a follower has said that it is not short of space.
func (s *peerSpace) hasRoom(follower uint64) bool {
	short, heard := s.short[follower]
	return heard && !short
}

// maxProposals bounds the entries that are proposed and not applied, so that those under way when a shortage begins fit in the reserve.
func (p *proposer) maxProposals() int {
	return int(min(maxUncommitted+max(p.Log.Disk().Spare(), 0)/(16*maxEntry), maxUnapplied))
}

// declines reports whether a follower must leave out a message's entries for lack of space. The leader sends them again.
// With its disk exhausted it follows only a leader that takes no new commits, and only if it has little to catch up.
func (s *peerSpace) declines(message *raftpb.Message) bool {
	disk := s.Log.Unowed()
	if !disk.Exhausted() || s.shard == 0 { // The control group writes next to nothing.
		return false
	}
	_, last := s.tail.end()
	if !s.leaderRefuses || message.GetCommit() > last.Index+closeEnough {
		return true
	}
	// Even a few entries may not fit, and a log that waits for room can't apply the retention that would make some.
	// If the leader does not say what those that it has committed weigh, they are taken to be as large as this message's.
	size := 0
	for _, e := range message.Entries {
		size += len(e.Data)
	}
	// Reads and resolves go on beside a checkpoint that can't begin, so they get a little room whatever that is owed.
	measured := s.Log.Disk()
	room := max(disk.Free+disk.Ballast, min(measured.Free+measured.Ballast, disk.Reserve/32))
	if int64(size) > room/3 { // They may not be committed yet. They take room twice, and a sweep needs some after them.
		return true
	}
	behind := int64(message.GetCommit()) - int64(last.Index)
	return cmp.Or(int64(message.GetRejectHint()), behind*int64(size/len(message.Entries))) > room/2
}

// fitsCheckpoint reports whether the disk has room for a write of the store. One that finds none holds up all later ones.
func (e *env) fitsCheckpoint(size int) bool {
	disk := e.Log.Disk()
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
	return advice.Contents != nil || advice.Horizon > 0 || s.Retention() != (store.Retention{})
}
