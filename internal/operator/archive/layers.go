package archive

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An accepted loss ends a base, and the new epoch's base can't become ready while any shard refuses. A reader therefore lays it over
// the one before: each range comes from the newest base that has a cut of it, and the map and the access log come from the newest of all.

// layOver returns the archive as of a base that is not ready, or nil if that adds nothing to the one under it.
// Within one epoch the old base goes on until the new one is ready. A restored cluster has other shards than the one that it replaces.
func (b *Base) layOver(ctx context.Context, t *tip) (*Base, error) {
	if t.Epoch == b.tip.Epoch || t.state.Confirmation == nil {
		return nil, nil
	}
	m, err := b.readMap(ctx, t)
	if err != nil {
		return nil, b.explain(ctx, err)
	} else if m.Settings.GetFirstEpoch() != b.Backup.Map.Settings.GetFirstEpoch() {
		return nil, nil
	}
	over := &Base{Name: t.name(), Segments: b.Segments + t.Number, Bytes: b.Bytes + t.BaseBytes, rt: b.rt, source: b.source, tip: t, under: b}
	over.state = &pb.ArchiveState{Confirmation: t.state.Confirmation, KeyGeneration: max(t.state.KeyGeneration, b.state.KeyGeneration)}
	for _, r := range t.state.Ranges {
		if r.Cut != nil {
			over.state.Ranges = append(over.state.Ranges, r)
			continue
		}
		for _, old := range rangesIn(b.state, r.Position) {
			old = old.CloneVT()
			old.Position.First, old.Position.Last = max(old.Position.First, r.Position.First), min(old.Position.Last, r.Position.Last)
			over.state.Ranges = append(over.state.Ranges, old)
		}
	}
	return over, over.describe(ctx, m)
}

// layerOf returns the base whose cut a hash is restored from.
func (b *Base) layerOf(hash uint64) *Base {
	if own := b.tip.state; b.under != nil && own.Ranges[rangeAt(own, hash)].Cut == nil {
		return b.under.layerOf(hash)
	}
	return b
}
