package replica

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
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
// and none of those has been asking it for contents.
func (r *Replica) Succeeded(by *pb.ShardInfo) bool {
	now := r.Runtime.Elapsed()
	unseen := func(m *pb.Member) bool { return !m.Joining && !m.Leaving && !slices.Contains(r.group, m.Replica) }
	return by != nil && now-r.groupAt < groupKnownFor*r.Timeout() && now >= r.Scrubber.NeededUntil() && !slices.ContainsFunc(by.Members, unseen)
}

// Superfluous reports whether nobody needs an old store of a shard. That may also hold the ranges that have been split off since.
// If one of those has had a loss accepted, it may be the last copy of what was lost.
func Superfluous(m *pb.ClusterMap, id uint32, statusOf func(node uint32) *pb.NodeStatus) bool {
	shard := m.Shard(id)
	return shard != nil && whole(shard, statusOf) && !slices.ContainsFunc(m.Shards, func(s *pb.ShardInfo) bool {
		return splitOff(s, shard) && (s.Loss != nil || !whole(s, statusOf))
	})
}

func splitOff(child, from *pb.ShardInfo) bool {
	return from.Last < child.First && child.First <= from.AsMade().Last
}

// awaitedFor is how long a repair waits for the shards that were split off, in election time-outs. Each asks several times meanwhile.
const awaitedFor = 4 * scrub.MendAgainAfter

// awaitChildren lets those shards search a store that is quarantined, before it is deleted. Its replacement lacks their rows.
func (r *Replica) awaitChildren(ctx context.Context) {
	seeks := func(child *pb.ShardInfo) bool {
		return splitOff(child, r.Shard()) && slices.ContainsFunc(child.Members, func(m *pb.Member) bool {
			return replicaIn(r.StatusOf(m.Node), child.Id).GetStore().GetSeeking()
		})
	}
	if quarantined, _ := store.Quarantined(r.Store); len(quarantined) == 0 { // Deleting them meets any error again.
		return
	}
	for end := r.elections(awaitedFor); r.Runtime.Elapsed() < end && slices.ContainsFunc(r.Map().Shards, seeks); {
		r.setProblem("waiting for a shard that was split from it to search its damaged store")
		if !host.Sleep(ctx, r.Runtime, r.ElectionTimeout) {
			return
		}
	}
}

// whole reports whether the statuses of a shard's nodes show that it needs no other store: it has a leader and most of its members,
// none lacks any contents, and one has read all of its store without finding damage.
func whole(shard *pb.ShardInfo, statusOf func(node uint32) *pb.NodeStatus) bool {
	joined, led, scrubbed := 0, false, false
	for _, m := range shard.Members {
		s := replicaIn(statusOf(m.Node), shard.Id)
		if s.GetStore().GetUnmended() > 0 || s.GetStore().GetMending() {
			return false
		}
		if s.GetJoined() {
			joined, led = joined+1, led || s.Leader
			scrubbed = scrubbed || s.Store.GetScrubs() > 0 && s.Store.GetDamage() == ""
		}
	}
	return 2*joined > len(shard.Members) && led && scrubbed
}

// Led reports whether one of a shard's nodes says that it leads it.
func Led(shard *pb.ShardInfo, statusOf func(node uint32) *pb.NodeStatus) bool {
	return slices.ContainsFunc(shard.GetMembers(), func(m *pb.Member) bool { return replicaIn(statusOf(m.Node), shard.Id).GetLeader() })
}
