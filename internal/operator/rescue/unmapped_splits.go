package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Without the control group, the newest map that is left may be from before a split, or from before its end. A part of the parent
// would then claim a range whose rows it has given up. So a salvage learns of splits from the parent's copy, and starts again with those in its map.

// split is one that a copy of the parent shows.
type split struct {
	parent uint32
	first  uint64
	ended  bool
}

var errUnmappedSplit = errors.New("a copy shows a split that the map lacks")

// splitsOf returns the splits that a shard's values and logged entries show, by child.
func (c *Census) splitsOf(parent uint32) map[uint32]split {
	splits := map[uint32]split{}
	for child, first := range c.loggedSplits {
		splits[child] = split{parent, first, c.endedAt[child] != 0}
	}
	for name, data := range c.Values {
		if child, snapshot := store.SplitIn(name, data); snapshot != nil {
			splits[child] = split{parent, snapshot.First, snapshot.Spent || c.endedAt[child] != 0}
		}
	}
	maps.DeleteFunc(splits, func(child uint32, _ split) bool { return child <= parent }) // Those are of a shard that this one has replaced.
	return splits
}

// learnSplits notes those of a copy's splits that take some of the range which a shard was thought to own. It reports whether any is news.
func (a *Admin) learnSplits(shard *pb.ShardInfo, shown map[uint32]split) (news bool) {
	for child, s := range shown {
		if known, found := a.splits[child]; shard.First < s.first && s.first <= shard.Last && (!found || s.ended && !known.ended) {
			a.splits[child], news = s, true
		}
	}
	return news
}

// withSplits returns a map that has the splits which a salvage has learned of. A child that it adds has no members, so every node is asked for its stores.
func withSplits(m *pb.ClusterMap, splits map[uint32]split) *pb.ClusterMap {
	if len(splits) == 0 {
		return m
	}
	m = m.CloneVT()
	for _, id := range slices.Sorted(maps.Keys(splits)) {
		s := splits[id]
		parent, child := m.Shard(s.parent), m.Shard(id)
		if parent == nil || s.first > parent.Last {
			continue
		}
		if child == nil {
			child = &pb.ShardInfo{Id: id, First: s.first, Last: parent.Last, Parent: parent.Id, Unborn: true}
			m.Shards = append(m.Shards, child)
		}
		if s.ended {
			parent.Origin, parent.Last, child.Unborn = parent.AsMade(), s.first-1, false
		}
	}
	slices.SortStableFunc(m.Shards[1:], func(a, b *pb.ShardInfo) int { return cmp.Compare(a.First, b.First) })
	return m
}

// splitsAfter returns the splits in a salvage's map that came after another map. They have not raised the first one's version.
func splitsAfter(earlier, learned *pb.ClusterMap) map[uint32]split {
	splits := map[uint32]split{}
	for _, s := range learned.Shards {
		if s.Parent != 0 && (s.Id >= control.NextShard(earlier) || earlier.Shard(s.Id).GetUnborn()) {
			splits[s.Id] = split{s.Parent, s.First, !s.Unborn}
		}
	}
	return splits
}

// CheckRanges makes sure that each part has the rows of the range that a restore would give it. The parent of an ended split
// leaves its child's range out of every copy, so a shard that went on from it with that range would lose whatever it committed there.
func CheckRanges(b *pb.Backup, censuses []Census) error {
	for i, part := range b.Parts {
		if !censuses[i].holds(part, part.Shard) {
			return fmt.Errorf("shard %d had given a part of its range to another, which the backup lacks. Salvage again with this release, or use an earlier backup", part.Shard.Id)
		}
	}
	return nil
}
