package archive

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A reader may want only some parts. It then checks the chain of every page that concerns those, and of the control group, and no other.
// Ranges only ever split, so a page that concerns a part follows only pages that do too.
//
// A header says which ranges an annex has pages of, so that such a reader can pass over most annexes. That is only a hint:
// if it is false, a page that is wanted is missed, and the chain breaks.

// spans has the first and the last hash of each of some ranges. If it is nil, it stands for all pages.
type spans []uint64

// controlPages concerns no range.
var controlPages = spans{}

func (s spans) overlap(first, last uint64) bool {
	for span := range slices.Chunk(s, 2) {
		if span[0] <= last && first <= span[len(span)-1] {
			return true
		}
	}
	return s == nil
}

// needAnnex reports whether an annex may have a page that concerns them.
func (s spans) needAnnex(annex *pb.BodyDigest) bool {
	for span := range slices.Chunk(annex.Spans, 2) {
		if s.overlap(span[0], span[len(span)-1]) {
			return true
		}
	}
	return len(annex.Spans) == 0
}

// needPage goes by the range that was asked for, since a page that splits a range also starts the others.
func (s spans) needPage(p page) bool {
	from := p.records.GetAsked().GetFrom()
	return p.control != nil || s.overlap(from.GetFirst(), from.GetLast())
}

// agree reports whether a header's state is the one that the pages which concern them have added up to.
func (s spans) agree(header, replayed *pb.ArchiveState) bool {
	if s == nil {
		return header.EqualVT(replayed)
	}
	header, replayed = header.CloneVT(), replayed.CloneVT()
	for _, state := range []*pb.ArchiveState{header, replayed} {
		state.Ranges = slices.DeleteFunc(state.Ranges, func(r *pb.ArchiveState_Range) bool { return !s.overlap(r.Position.GetFirst(), r.Position.GetLast()) })
	}
	// The other ranges can only have raised these.
	replayed.KeyGeneration, replayed.HasGap = max(replayed.KeyGeneration, header.KeyGeneration), replayed.HasGap || header.HasGap
	return header.EqualVT(replayed)
}
