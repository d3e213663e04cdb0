package rescue

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Each hash has one true history, which runs through splits, accepted losses and restores. Along it both the shards' IDs and the entries'
// indexes only rise. A loss or a restore keeps a prefix of it, gives up the rest, and goes on in a new epoch.
// Clients are told that the IDs which were given up can never commit, so nothing may go on from an entry beyond such a cut.

// History is the end of each epoch that a log must respect: a range, and the last entry that was kept of it.
type History []*pb.HistoryCut

// Contains reports whether an entry of a shard's log, and all before it, are part of the history of every hash in a range.
func (h History) Contains(first, last uint64, shard uint32, index uint64) bool {
	return h.cutBefore(first, last, shard, index) == nil
}

// cutBefore returns the earliest cut in a range that has given up an entry of a shard's log, or nil.
// A cut in a later shard's log has kept all that that took over from its ancestors, unless it has kept nothing.
func (h History) cutBefore(first, last uint64, shard uint32, index uint64) (earliest *pb.HistoryCut) {
	for _, cut := range h {
		concerned := cut.First <= last && first <= cut.Last && shard < cut.Heir && index > 0
		beyond := cut.Index == 0 || cmp.Or(cmp.Compare(shard, cut.Shard), cmp.Compare(index, cut.Index)) > 0
		if concerned && beyond && (earliest == nil || cut.Index < earliest.Index) {
			earliest = cut
		}
	}
	return earliest
}

// makerOf returns the shard whose entry a part has at an index. A log begins with those of the shards that it has replaced.
func makerOf(part *pb.Part, index uint64) uint32 {
	shard := part.LogOf().Id
	for loss := part.LogOf().Loss; loss != nil && index <= loss.Index; loss = loss.Earlier {
		shard = loss.Shard
	}
	return shard
}

var errForeign = errors.New("the backup is of another cluster, or of this one before it was restored")

// asPast returns what a later loss records of one, which may be nil.
func asPast(loss *pb.Loss) *pb.Loss {
	if loss = loss.CloneVT(); loss != nil {
		loss.OldNodes, loss.MovingNodes, loss.Seed = nil, nil, nil
	}
	return loss
}

// recordReplaced has a loss keep all that the map says of the lost shard's past. So no loss ever leaves the map.
func recordReplaced(loss *pb.Loss, lost *pb.ShardInfo) {
	if loss.Shard == lost.Id {
		return
	}
	loss.Replaced = &pb.Loss_Replaced{First: lost.First, Last: lost.AsMade().Last, Loss: asPast(lost.Loss)}
	for earlier := loss.Earlier; earlier != nil; earlier = earlier.Earlier { // The map has these already.
		earlier.Replaced = nil
	}
}

// ownersOf returns a shard, and each earlier one that has had its range, newest first.
func ownersOf(m *pb.ClusterMap, shard *pb.ShardInfo) []*pb.ShardInfo {
	return slices.DeleteFunc(m.EveryShard(), func(s *pb.ShardInfo) bool { return s.Id > shard.Id || s.First > shard.First || s.Last < shard.Last })
}

// releasedHeirs returns the shards in one's past that a loss has made. One whose epoch has never served has told no client anything.
func releasedHeirs(m *pb.ClusterMap, shard *pb.ShardInfo) []*pb.ShardInfo {
	return slices.DeleteFunc(ownersOf(m, shard), func(s *pb.ShardInfo) bool { return s.Loss == nil || control.ReleaseOf(m, s.Id) == nil })
}

// historyIn returns what a map says of a shard's past, for judging the log of the shard from.
//
// Release 0.4 and earlier ones dropped losses from the map. Each has left its release, and the loss that dropped it went on from
// an ancestor's log, which it cut no later. That cut stands in for it, unless a later loss has gone on from the very log that is judged.
func historyIn(m *pb.ClusterMap, shard *pb.ShardInfo, from uint32) (h History) {
	released, all := releasedHeirs(m, shard), m.EveryShard()
	for _, heir := range released {
		h = append(h, m.CutAt(heir))
	}
	for _, s := range all {
		if s.Loss == nil || s.First > shard.First || s.Loss.Last < shard.Last {
			continue
		}
		for heir := s.Loss.Shard + 1; heir <= min(s.Loss.Lost, shard.Id); heir++ {
			vouched := slices.ContainsFunc(released, func(later *pb.ShardInfo) bool { return later.Id > heir && later.Loss.Shard == from })
			if control.ReleaseOf(m, heir) != nil && pb.ByID(all, heir) == nil && !vouched {
				h = append(h, &pb.HistoryCut{Heir: heir, First: shard.First, Last: shard.Last, Shard: s.Loss.Shard, Index: s.Loss.Index})
			}
		}
	}
	return h
}

// cutOf returns the earliest cut in a shard's past that has given up the log of another, which ends at an index, or nil.
func cutOf(m *pb.ClusterMap, shard *pb.ShardInfo, from uint32, last uint64) *pb.HistoryCut {
	return historyIn(m, shard, from).cutBefore(shard.First, shard.Last, from, last)
}

// partFor returns the part that a shard would go on from: its own, or that of a shard that it came from.
// If that is an ancestor that was taken without the shard's range, only its census can tell whether it has the rows.
func partFor(b *pb.Backup, shard *pb.ShardInfo) (nearest *pb.Part) {
	for _, part := range b.Parts {
		if part.Shard.GetFirst() <= shard.First && shard.Last <= part.Shard.GetLast() {
			return part
		}
		if from := part.LogOf(); from.First <= shard.First && shard.Last <= from.AsMade().Last && (nearest == nil || from.Id > nearest.LogOf().Id) {
			nearest = part
		}
	}
	return nearest
}

// holds reports whether a part has the rows of a shard's range. A parent has its child's until the split has ended.
func (c *Census) holds(part *pb.Part, shard *pb.ShardInfo) bool {
	if c.onlyOwnRange {
		return part.Shard.First <= shard.First && shard.Last <= part.Shard.Last
	}
	last := min(part.LogOf().AsMade().Last, store.LastKept(c.Values, c.endedSplits))
	for _, child := range c.endedSplits {
		if first, logged := c.loggedSplits[child]; logged {
			last = min(last, first-1)
		}
	}
	return shard.Last <= last
}

// checkDescent makes sure that a part is a prefix of a shard's history, in the cluster that has a map.
func checkDescent(b *pb.Backup, part *pb.Part, cluster []byte, rehearsal bool, m *pb.ClusterMap, shard *pb.ShardInfo) error {
	from, last := part.LogOf().Id, part.Log.GetLastIndex()
	// A restored cluster's first epoch moves on with its date, while its tag stays.
	tag := m.RestoreTag()
	sameLife := (part.FirstEpoch == m.Settings.FirstEpoch || tag != "" && tag == b.Map.RestoreTag()) && b.Rehearsal == rehearsal
	// A restore that has left out some of its source's verdicts is marked as rolled back.
	restoredFrom := slices.ContainsFunc(releasedHeirs(m, shard), func(heir *pb.ShardInfo) bool {
		return heir.Loss.FirstEpoch == part.FirstEpoch && heir.Loss.Shard == from && !heir.Loss.RolledBack
	})
	if !bytes.Equal(part.Cluster, cluster) || b.Rehearsal && !rehearsal || !sameLife && !restoredFrom {
		return errForeign
	}
	if cut := cutOf(m, shard, from, last); cut != nil {
		return fmt.Errorf("the backup ends at entry %d of shard %d, in an epoch that was given up after entry %d of shard %d. "+
			"It would bring back IDs that can never commit, and lacks all of the later epoch. Use a salvage, a later backup, or one that ends no later than that",
			last, from, cut.Index, cut.Shard)
	}
	return nil
}
