package pb

import (
	"cmp"
	"fmt"
	"slices"
)

// A map keeps every loss in its shards' past, so it has the exact cut of each. See internal/operator/rescue/history.go.

func (m *ClusterMap) released(heir uint32) bool {
	return m.Value(fmt.Sprint(ReleasePrefix, heir)) != nil
}

// CutAt returns the cut by which a shard of a map was made. A shard that was never released has decided nothing,
// so a loss that goes on from its log keeps only what that shard had kept.
func (m *ClusterMap) CutAt(heir *ShardInfo) *HistoryCut {
	loss := heir.Loss
	for loss.Earlier != nil && loss.Index > 0 && !m.released(loss.Shard) {
		loss = loss.Earlier
	}
	return &HistoryCut{Heir: heir.Id, First: heir.First, Last: heir.AsMade().Last, Shard: loss.Shard, Index: loss.Index}
}

// EveryShard returns the map's shards and those that its losses describe, newest first, each with the range that it was made with.
func (m *ClusterMap) EveryShard() (shards []*ShardInfo) {
	var add func(id uint32, first, last uint64, loss *Loss)
	add = func(id uint32, first, last uint64, loss *Loss) {
		shards = append(shards, &ShardInfo{Id: id, First: first, Last: last, Loss: loss})
		if loss != nil {
			add(loss.Shard, loss.First, loss.Last, loss.Earlier)
		}
		if lost := loss.GetReplaced(); lost != nil {
			add(loss.Lost, lost.First, lost.Last, lost.Loss)
		}
	}
	for _, s := range m.Shards[min(1, len(m.Shards)):] { // The first is the control group.
		add(s.Id, s.First, s.AsMade().Last, s.Loss)
	}
	slices.SortStableFunc(shards, func(a, b *ShardInfo) int { return cmp.Compare(b.Id, a.Id) })
	return slices.CompactFunc(shards, func(a, b *ShardInfo) bool { return a.Id == b.Id })
}

// AcceptedLosses returns the cuts of those that this cluster has released. It leaves out its restore's, and all before that.
func (m *ClusterMap) AcceptedLosses() (cuts []*HistoryCut) {
	for _, s := range m.EveryShard() {
		if s.Loss.GetEpoch() > m.Settings.GetFirstEpoch() && m.released(s.Id) {
			cuts = append(cuts, m.CutAt(s))
		}
	}
	return cuts
}

// OwnRestore returns the cuts of the restore that has made this cluster. It returns nil unless the map has them all,
// and they are all that was given up: a restore that has left anything out of its source has more.
func (m *ClusterMap) OwnRestore() *Recovery_MapRestore {
	heirs := slices.DeleteFunc(m.EveryShard(), func(s *ShardInfo) bool { return s.Loss == nil || s.Loss.Epoch > m.Settings.GetFirstEpoch() })
	if len(heirs) == 0 {
		return nil
	}
	newest := heirs[0].Loss // The others with its epoch are the restore's, and the rest are of earlier clusters.
	heirs = slices.DeleteFunc(heirs, func(s *ShardInfo) bool { return s.Loss.Epoch != newest.Epoch })
	slices.SortFunc(heirs, func(a, b *ShardInfo) int { return cmp.Compare(a.First, b.First) })
	restore, next := &Recovery_MapRestore{SourceEpoch: newest.FirstEpoch}, uint64(0)
	for _, heir := range heirs {
		if heir.First != next || heir.Loss.RolledBack {
			return nil
		}
		restore.Cuts, next = append(restore.Cuts, m.CutAt(heir)), heir.Last+1
	}
	if next != 0 {
		return nil
	}
	return restore
}
