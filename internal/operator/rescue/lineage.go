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

// A shard may go on only from a part that is a prefix of its own history. That history runs back through splits and
// accepted losses, and the entries' indexes run on through both. Shards are numbered in the order in which they were made.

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

// everyShard returns the map's shards and those that its losses describe, newest first, each with the range that it was made with.
func everyShard(m *pb.ClusterMap) (shards []*pb.ShardInfo) {
	var add func(id uint32, first, last uint64, loss *pb.Loss)
	add = func(id uint32, first, last uint64, loss *pb.Loss) {
		shards = append(shards, &pb.ShardInfo{Id: id, First: first, Last: last, Loss: loss})
		if loss != nil {
			add(loss.Shard, loss.First, loss.Last, loss.Earlier)
		}
		if lost := loss.GetReplaced(); lost != nil {
			add(loss.Lost, lost.First, lost.Last, lost.Loss)
		}
	}
	for _, s := range m.Shards[1:] {
		add(s.Id, s.First, s.AsMade().Last, s.Loss)
	}
	slices.SortStableFunc(shards, func(a, b *pb.ShardInfo) int { return cmp.Compare(b.Id, a.Id) })
	return slices.CompactFunc(shards, func(a, b *pb.ShardInfo) bool { return a.Id == b.Id })
}

// ownersOf returns a shard, and each earlier one that has had its range, newest first.
func ownersOf(m *pb.ClusterMap, shard *pb.ShardInfo) []*pb.ShardInfo {
	return slices.DeleteFunc(everyShard(m), func(s *pb.ShardInfo) bool { return s.Id > shard.Id || s.First > shard.First || s.Last < shard.Last })
}

// inheritance is an accepted loss in a shard's past, with the shard that it made.
type inheritance struct {
	*pb.Loss
	heir uint32
}

// gaveUp reports whether the loss has given up any of a shard's entries up to an index.
// The log that it kept has all that it took over from its ancestors, unless it is empty.
func (loss inheritance) gaveUp(from uint32, last uint64) bool {
	return from < loss.heir && (from > loss.Shard || (from == loss.Shard || loss.Index == 0) && last > loss.Index)
}

// lossesBefore returns the losses in a shard's past. One whose epoch has never served has told no client anything.
func lossesBefore(m *pb.ClusterMap, shard *pb.ShardInfo) (losses []inheritance) {
	for _, s := range ownersOf(m, shard) {
		if s.Loss != nil && control.ReleaseOf(m, s.Id) != nil {
			losses = append(losses, inheritance{s.Loss, s.Id})
		}
	}
	return losses
}

// unrecordedLosses stands in for the losses that release 0.4 or an earlier one has dropped from the map, and that may be in a shard's past.
// Each has left its release. The loss that dropped it went on from an ancestor's log, which it cut no later.
func unrecordedLosses(m *pb.ClusterMap, shard *pb.ShardInfo) (losses []inheritance) {
	all := everyShard(m)
	for _, s := range all {
		if s.Loss == nil || s.First > shard.First || s.Loss.Last < shard.Last {
			continue
		}
		for heir := s.Loss.Shard + 1; heir <= min(s.Loss.Lost, shard.Id); heir++ {
			if control.ReleaseOf(m, heir) != nil && pb.ByID(all, heir) == nil {
				losses = append(losses, inheritance{s.Loss, heir})
			}
		}
	}
	return losses
}

// cutOf returns the earliest point at which a loss in a shard's past has given up the log of another, which ends at an index.
// It returns nil if none has.
func cutOf(m *pb.ClusterMap, shard *pb.ShardInfo, from uint32, last uint64) (cut *pb.Loss) {
	recorded := lossesBefore(m, shard)
	unrecorded := slices.DeleteFunc(unrecordedLosses(m, shard), func(doubt inheritance) bool {
		return slices.ContainsFunc(recorded, func(later inheritance) bool { return later.heir > doubt.heir && later.Shard == from })
	})
	for _, loss := range slices.Concat(recorded, unrecorded) {
		if loss.gaveUp(from, last) && (cut == nil || loss.Index < cut.Index) {
			cut = loss.Loss
		}
	}
	return cut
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
	from, last, losses := part.LogOf().Id, part.Log.GetLastIndex(), lossesBefore(m, shard)
	// A restored cluster's first epoch moves on with its date, while its tag stays.
	tag := m.RestoreTag()
	sameLife := (part.FirstEpoch == m.Settings.FirstEpoch || tag != "" && tag == b.Map.RestoreTag()) && b.Rehearsal == rehearsal
	restoredFrom := slices.ContainsFunc(losses, func(loss inheritance) bool { return loss.FirstEpoch == part.FirstEpoch && loss.Shard == from })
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
