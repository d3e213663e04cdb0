package replica

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The store of a replica that has been removed may go at once only if the replica has seen its successors take over.
// Otherwise they could not ask it for what they lacked, and they may have lost everything since.

// groupKnownFor is how long that knowledge holds, in time-outs.
const groupKnownFor = 100

// lastSeenGroup belongs to the replica's goroutine.
type lastSeenGroup struct {
	group   []uint64      // These are the voters and learners as of when the replica last heard from a leader.
	groupAt time.Duration // This is when that was.
}

// noteGroup runs on each tick, and as the member leaves.
func (m *member) noteGroup() {
	at := m.heard[m.raft.BasicStatus().Lead]
	if m.term != 0 {
		at = m.Runtime.Elapsed()
	}
	if m.replica.groupAt = max(m.replica.groupAt, at); m.replica.groupAt != 0 {
		m.replica.group = append(append(m.replica.group[:0], m.members.Voters...), m.members.Learners...)
	}
}

// Succeeded reports whether the replica, which has stopped, was lately in its group with all the settled members of a shard,
// and none of those has been asking it for contents. Its successor has then read all of a copy, unless a range has been split off.
func (r *Replica) Succeeded(by *pb.ShardInfo) bool {
	now := r.Runtime.Elapsed()
	unseen := func(m *pb.Member) bool { return !m.Joining && !m.Leaving && !slices.Contains(r.group, m.Replica) }
	return by != nil && by.Last == by.AsMade().Last && now-r.groupAt < groupKnownFor*r.Timeout() &&
		now >= r.Scrubber.NeededUntil() && !slices.ContainsFunc(by.Members, unseen)
}

// Witness is a replica that can show by a check (scrub/check.go) that its shard needs no other store.
type Witness struct {
	Node uint32
	*pb.ReplicaStatus
}

// CheckRequest asks the witness for a check. A node that does not know checks answers it with an offer alone.
func (w Witness) CheckRequest(check uint64) *pb.TransferRequest {
	return &pb.TransferRequest{Promise: unkeepable(w.Shard), Applied: math.MaxUint64, Check: check}
}

// Witnesses returns one for each shard that may need an old store of a shard, or nil if any lacks something or can't tell.
// That store may also hold the ranges that have been split off since. If one of those has had a loss accepted, it may be the last copy of what was lost.
// Replaced says that the shard's own range has just been copied, and so needs no witness.
func Witnesses(m *pb.ClusterMap, id uint32, replaced bool, statusOf func(node uint32) *pb.NodeStatus) (all []Witness) {
	shard := m.Shard(id)
	if shard == nil || m.UninitializedChild(id) != nil {
		return nil
	}
	for _, s := range m.Shards {
		if own := s.Id == id && !replaced; !own && !splitOff(s, shard) {
			continue
		}
		w, whole := witnessOf(s, m.Version, statusOf)
		if !whole || s.Id != id && s.Loss != nil {
			return nil
		}
		all = append(all, w)
	}
	return all
}

func splitOff(child, from *pb.ShardInfo) bool {
	return from.Last < child.First && child.First <= from.AsMade().Last
}

// witnessOf returns a member whose store is not known to be damaged, if the shard has a leader and most of its members, and none lacks any contents.
// A member with a newer map may know of another split.
func witnessOf(shard *pb.ShardInfo, mapVersion uint64, statusOf func(node uint32) *pb.NodeStatus) (w Witness, whole bool) {
	joined, led := 0, false
	for _, m := range shard.Members {
		node := statusOf(m.Node)
		s := replicaIn(node, shard.Id)
		if node.GetMapVersion() > mapVersion || s.GetStore().GetUnmended() > 0 || s.GetStore().GetMending() {
			return w, false
		}
		if s.GetJoined() {
			if joined, led = joined+1, led || s.Leader; s.Store.GetDamage() == "" {
				w = Witness{m.Node, s}
			}
		}
	}
	return w, 2*joined > len(shard.Members) && led && w.Node != 0
}

// Led reports whether one of a shard's nodes says that it leads it.
func Led(shard *pb.ShardInfo, statusOf func(node uint32) *pb.NodeStatus) bool {
	return slices.ContainsFunc(shard.GetMembers(), func(m *pb.Member) bool { return replicaIn(statusOf(m.Node), shard.Id).GetLeader() })
}
