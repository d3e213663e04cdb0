package archive

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// sizes counts a base's bytes by the first and the last hash of their pages. A range that has split keeps its count, beside those of its halves.
type sizes map[[2]uint64]int64

// sizesIn takes a header that has the state. An earlier release has counted nothing, so all its bytes may be of any range.
func sizesIn(h *pb.SegmentHeader) sizes {
	if len(h.Sizes) == 0 {
		return sizes{{0, math.MaxUint64}: h.BaseBytes}
	}
	all := sizes{}
	for _, size := range h.Sizes {
		all[[2]uint64{size.First, size.Last}] = size.Bytes
	}
	return all
}

func (s sizes) encode() (all []*pb.RangeSize) {
	inOrder := func(a, b [2]uint64) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) }
	for _, hashes := range slices.SortedFunc(maps.Keys(s), inOrder) {
		all = append(all, &pb.RangeSize{First: hashes[0], Last: hashes[1], Bytes: s[hashes]})
	}
	return all
}

// BytesOf returns the most that the archive may have of some of Backup.Parts together, by their places. It reads nothing.
// What a range had before it was split counts for either half, since one object may have most of it.
func (b *Base) BytesOf(parts []int) (bytes int64) {
	for layer := b; layer != nil; layer = layer.under {
		var own spans
		for _, i := range parts {
			if shard := b.Backup.Parts[i].Shard; b.layerOf(shard.First) == layer {
				own = append(own, shard.First, shard.Last)
			}
		}
		for hashes, size := range layer.tip.sizes {
			if own != nil && own.overlap(hashes[0], hashes[1]) {
				bytes += size
			}
		}
	}
	return bytes
}
