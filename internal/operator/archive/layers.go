package archive

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An accepted loss ends a base, and so do damage and a handover. The next base can't become ready while any shard refuses. A reader therefore lays it over
// the one before: each range comes from the newest base that has a cut of it, and the map and the access log come from the newest of all.

// layersJoin is between the segments in a name that says where each of several layers ends, the newest first.
const layersJoin = "-over-"

// mayLieOver reports whether a base that is not ready may have more than the one before it, which is of an epoch.
// Within one epoch the old base goes on until the new one is ready, unless a follower has closed it or given it up.
// Only in the last case does the new one start with bounds.
func (s source) mayLieOver(ctx context.Context, t *tip, epoch uint32, closed bool) (bool, error) {
	if t.Epoch != epoch || closed || t.state.Confirmation == nil {
		return t.state.Confirmation != nil, nil
	}
	first, err := s.read(ctx, t.base(), 1, headerOnly)
	return err == nil && len(first.FirstBounds) > 0, err
}

// withLaterLayers adds, to the name of a segment from before some damage, the last sound one of each later base that is not ready.
func (s source) withLaterLayers(ctx context.Context, name, damaged string) string {
	under, number, found := parseName(name)
	bases, _ := listBases(ctx, s.store) // The result is only advice.
	if !found {
		return name
	}
	lowest, err := s.tipAt(ctx, under, number)
	closed := err == nil && lowest.closed()
	for _, id := range bases {
		if id.String() <= under.String() {
			continue
		}
		if t, err := s.tipAt(ctx, id, s.unbrokenBefore(ctx, id, damaged)); err == nil && !t.ready() {
			if may, _ := s.mayLieOver(ctx, t, under.epoch, closed); may {
				name, under, closed = t.name()+layersJoin+name, id, false
			}
		}
	}
	return name
}

// layOver returns the archive as of a base that is not ready, or nil if that adds nothing to the one under it.
// A restored cluster has other shards than the one that it replaces.
func (b *Base) layOver(ctx context.Context, t *tip) (*Base, error) {
	behind := func(r *pb.ArchiveState_Range) bool { return r.Cut != nil && isBehind(r, b.state) }
	if may, err := b.mayLieOver(ctx, t, b.tip.Epoch, b.tip.closed()); err != nil {
		return nil, b.explain(ctx, err)
	} else if !may {
		return nil, nil
	}
	if t.Epoch == b.tip.Epoch && (!b.tip.closed() && slices.ContainsFunc(t.state.Ranges, behind) || t.state.GetMapVersion() < b.Backup.Map.Version) {
		return nil, nil // Another follower still goes on with the old one.
	}
	passed := func(old *pb.ArchiveState_Range) bool { return isBehind(old, t.state) }
	if t.Epoch == b.tip.Epoch && b.tip.closed() && !slices.ContainsFunc(b.state.Ranges, passed) && t.state.GetMapVersion() == b.Backup.Map.Version {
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
		if over.supplies(r) {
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

// supplies reports whether a layer has all that the one under it has of one of its ranges.
func (b *Base) supplies(r *pb.ArchiveState_Range) bool {
	return r.Cut != nil && (b.tip.Epoch != b.under.tip.Epoch || !isBehind(r, b.under.state))
}

// layerOf returns the base whose cut a hash is restored from.
func (b *Base) layerOf(hash uint64) *Base {
	if own := b.tip.state; b.under != nil && !b.supplies(own.Ranges[rangeAt(own, hash)]) {
		return b.under.layerOf(hash)
	}
	return b
}
