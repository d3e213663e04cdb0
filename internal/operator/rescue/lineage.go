package rescue

import (
	"bytes"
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

// inheritance is an accepted loss in a shard's past, with the shard that it made.
type inheritance struct {
	*pb.Loss
	heir uint32
}

// lossesBefore returns the losses in a shard's past, as far as the map still has them. One whose epoch has never served has told no client anything.
func lossesBefore(m *pb.ClusterMap, shard *pb.ShardInfo) (losses []inheritance) {
	for _, s := range m.Shards {
		heir, first, last := s.Id, s.First, s.AsMade().Last
		// The loss that made the shard's parent is gone from the map if the parent has since gone on from an earlier backup. That one ends no later.
		if loss := s.Loss; loss != nil && loss.Lost == shard.Parent && loss.Shard != loss.Lost && control.ReleaseOf(m, loss.Lost) != nil {
			losses = append(losses, inheritance{loss, loss.Lost})
		}
		for loss := s.Loss; loss != nil; loss = loss.Earlier {
			if heir <= shard.Id && first <= shard.First && shard.Last <= last && control.ReleaseOf(m, heir) != nil {
				losses = append(losses, inheritance{loss, heir})
			}
			heir, first, last = loss.Shard, loss.First, loss.Last
		}
	}
	return losses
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
	for _, loss := range losses {
		if from < loss.heir && (from > loss.Shard || from == loss.Shard && last > loss.Index) {
			return fmt.Errorf("the backup ends at entry %d of shard %d, in an epoch that was given up after entry %d of shard %d. "+
				"It would bring back IDs that can never commit, and lacks all of the later epoch. Use a salvage, a later backup, or one that ends no later than that",
				last, from, loss.Index, loss.Shard)
		}
	}
	return nil
}
