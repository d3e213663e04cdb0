package archive

import (
	"cmp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A round sorts its pages into piles by range, so that most annexes have only one range, and a node of a restored cluster reads only its own.
// Pages keep their order within a range, and none goes ahead of a page of the control group. No other order matters to the state.

// heldAnnexes bounds the piles of a round, in annexes. Beyond that, neighbours share an annex.
const heldAnnexes = 16

// pile has pages that are yet to be written. Those of records are all within its hashes, so a range that splits stays in one pile.
type pile struct {
	first, last uint64
	pages       []*pb.SignedPage
	size        int
}

type piles struct {
	control pile
	records []*pile // These don't overlap, and are in the order of their hashes.
	size    int
}

// add returns the page's pile.
func (all *piles) add(p page) *pile {
	to := &all.control
	if from := p.records.GetAsked().GetFrom(); from != nil {
		i, _ := slices.BinarySearchFunc(all.records, from.First, func(held *pile, hash uint64) int { return cmp.Compare(held.last, hash) })
		if i == len(all.records) || all.records[i].first > from.First {
			all.records = slices.Insert(all.records, i, &pile{first: from.First, last: from.Last})
		}
		to = all.records[i]
	}
	size := p.size + p.signed.Proof.SizeVT()
	to.pages = append(to.pages, p.signed)
	to.size += size
	all.size += size
	return to
}

// take removes the control group's pages, and then a pile and those after it, until it has so many bytes. It wraps around.
func (all *piles) take(from *pile, bytes int) (body *pb.SegmentBody, held spans) {
	taken, size := []*pile{&all.control}, all.control.size
	for i := max(slices.Index(all.records, from), 0); len(all.records) > 0 && size < bytes; {
		i %= len(all.records)
		next := all.records[i]
		taken, size, held = append(taken, next), size+next.size, append(held, next.first, next.last)
		all.records = slices.Delete(all.records, i, i+1)
	}
	body = new(pb.SegmentBody)
	for _, p := range taken {
		for _, signed := range p.pages {
			addPage(body, signed)
		}
	}
	if len(all.control.pages) > 0 {
		held = nil
	}
	all.control = pile{}
	all.size -= size
	return body, held
}

// largest returns the pile of records that has most, or nil.
func (all *piles) largest() (most *pile) {
	for _, p := range all.records {
		if most == nil || p.size > most.size {
			most = p
		}
	}
	return most
}
