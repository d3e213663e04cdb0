package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RewindTo returns the archive as it was when it had a shard's range up to the entry from which that shard's epoch starts.
// That is this base, or an earlier state of it or of another. It returns nil if there is none.
func (b *Base) RewindTo(ctx context.Context, shard *pb.ShardInfo) (*Base, error) {
	if b.under == nil && compareCut(b.state, shard) == 0 {
		return b, nil
	}
	bases, err := listBases(ctx, b.store)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(bases[:slices.Index(bases, b.tip.base())+1]) {
		if id.epoch >= shard.Loss.Epoch {
			continue
		}
		if t, err := b.findCut(ctx, id, shard); err != nil {
			return nil, b.explain(ctx, err)
		} else if t == nil {
			continue
		} else if found, err := b.openTip(ctx, b.rt, t); err != nil || found != nil && compareCut(found.state, shard) == 0 {
			return found, err
		}
	}
	return nil, nil
}

// findCut returns the first such state of one base, or nil. A later one may have a split of the range.
func (b *Base) findCut(ctx context.Context, id baseID, shard *pb.ShardInfo) (found *tip, err error) {
	last := b.tip
	for layer := b.under; layer != nil && id != last.base(); layer = layer.under {
		last = layer.tip
	}
	if id != last.base() {
		last, err = b.lastTip(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	for low, high := max(last.ReadyIn, 1), last.Number; low <= high; {
		t, err := b.tipAt(ctx, id, low+(high-low)/2)
		if err != nil {
			return nil, err
		}
		switch order := compareCut(t.state, shard); {
		case order < 0:
			low = t.Number + 1
		case order == 0:
			found, high = t, t.Number-1
		default:
			high = t.Number - 1
		}
	}
	return found, nil
}

// compareCut orders a state's cut of a shard's range against the start of that shard. A range passes only to shards with higher IDs.
func compareCut(s *pb.ArchiveState, shard *pb.ShardInfo) int {
	cut := s.Ranges[rangeAt(s, shard.First)].Cut
	return cmp.Or(cmp.Compare(cut.GetShard(), shard.Loss.Shard), cmp.Compare(cut.GetIndex(), shard.Loss.Index))
}
