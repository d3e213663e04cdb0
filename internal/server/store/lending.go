package store

import (
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A row that one store of a shard has is true of all of them. A row that it lacks may have been dropped.
// A store drops only what no later entry needs, so a lender that is not ahead of its borrower lacks nothing that matters.
// A later lender may have dropped a record without which the entries in between would be decided otherwise:
//
//   - with the end of a split, any record of the range that it gave up,
//   - with a history retention, any record before its horizon. The floor rises only when the horizon moves.
//   - a refusal that one of those entries has superseded (superseded.go).
//
// A rebuild, a salvage and the combining of backups all ask this file where a lender's rows are whole. Anywhere else they leave a hole, or fail.

// Borrower describes a store of which a copy takes some rows from other stores.
type Borrower struct {
	Index uint64
	Kept  *pb.Kept // If this is nil, the store is taken to have dropped nothing.
	// Complete (fences.go) shows that the previous release has applied no later entry. That release does not say
	// when it dropped a refusal, and any split or retention then takes even the refusal's place.
	Complete bool
}

// wholeRecords returns the range of positions in which some rows of a lender's have every record that the borrower needs.
func (b Borrower) wholeRecords(lender *pb.Offer, rows []*pb.Transfer_Row) (from, to position) {
	to = firstOf(lender.StoreIndex + 1)
	switch {
	case lender.StoreIndex <= b.Index:
		return 0, to
	case b.hasWiderRange(lender.Kept), !b.Complete && lender.Kept.GetLast() < math.MaxUint64:
		return 0, 0
	case b.hasLongerHistory(lender.Kept), !b.Complete:
		from = firstOf(lender.Kept.GetHorizon())
	}
	for _, row := range rows {
		if at := positionIn(row.Key); row.Key[0] == recordsRow && at >= from && (supersededAfter(row, b.Index) || !b.Complete && hasUndatedDrop(row)) {
			return from, at
		}
	}
	return from, to
}

// wholeContents reports whether a lender that has swept up to a position still has the contents of the borrower's heads.
// It lacks others only because of the shard's retention.
func (b Borrower) wholeContents(lender *pb.Offer, swept position) bool {
	return lender.StoreIndex <= b.Index || !b.hasWiderRange(lender.Kept) && swept <= firstOf(b.Index+1)
}

// hasWiderRange is also true if the lender can't say what it keeps.
func (b Borrower) hasWiderRange(lender *pb.Kept) bool {
	return lender == nil || lender.Last < math.MaxUint64 && (b.Kept == nil || lender.Last < b.Kept.Last)
}

func (b Borrower) hasLongerHistory(lender *pb.Kept) bool {
	return lender.GetHorizon() > b.Kept.GetHorizon()
}

// Whole is borrowed, but goes only as far as the rows are sure to be all that the borrower had there. That may be nowhere.
func (b Borrower) Whole(lender *pb.Offer, frame *pb.Transfer, reached *pb.Progress) ([]*pb.Transfer_Row, *pb.Progress) {
	rows, next := borrowed(frame, reached, b.Index)
	if next.Contents > reached.GetContents() {
		if !b.wholeContents(lender, position(frame.Progress.GetSwept())) {
			return nil, reached
		}
		return rows, next
	}
	from, to := b.wholeRecords(lender, rows)
	if at := position(reached.GetRecords()); at < from || at >= to {
		return nil, reached
	}
	next.Records = min(next.Records, uint64(to))
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool { return positionIn(row.Key) >= to }), next
}

// Contents and records never change, so a copy of one store can get past its damage with a frame of another's.

// ToBorrow returns what to ask another store for, if a copy of a store that ends at an index has got so far.
// It returns nil if only the heads and the values are left, which are of one time.
func ToBorrow(reached *pb.Progress, index uint64) *pb.Progress {
	switch end := uint64(firstOf(index + 1)); {
	case reached.GetContents() < end:
		return &pb.Progress{Contents: reached.GetContents()}
	case reached.GetRecords() < end:
		return &pb.Progress{Contents: math.MaxUint64, Records: reached.GetRecords()}
	}
	return nil
}

// borrowed returns the rows of the answer to that which belong in the copy, and how far they reach. The lender may have dropped some (lending.go).
func borrowed(frame *pb.Transfer, reached *pb.Progress, index uint64) ([]*pb.Transfer_Row, *pb.Progress) {
	kind, next := byte(recordsRow), &pb.Progress{Contents: reached.GetContents(), Records: max(reached.GetRecords(), frame.Progress.GetRecords())}
	if reached.GetContents() < uint64(firstOf(index+1)) {
		kind, next = contentsRow, &pb.Progress{Contents: max(reached.GetContents(), frame.Progress.GetContents()), Records: reached.GetRecords()}
	}
	return slices.DeleteFunc(slices.Clone(frame.Rows), func(row *pb.Transfer_Row) bool {
		return !isPositioned(row, kind) || positionIn(row.Key).index() > index
	}), next
}

// NarrowBorrowed takes out of such rows what is beyond a hash. The lender may be from before a split that the copy's source has ended.
func NarrowBorrowed(rows []*pb.Transfer_Row, last uint64) []*pb.Transfer_Row {
	if last == math.MaxUint64 {
		return rows
	}
	cut := Cut{last: last}
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool {
		if _, lost := Lost(row); lost { // Only its receipt could tell whose it is.
			return false
		}
		keep, err := cut.narrow(row)
		return !keep && err == nil // The check of the copy finds a malformed row.
	})
}

// Borrow takes a snapshot past its damage with a lender's frame, as far as that is sure to have all that the snapshot had there.
func (s *Snapshot) Borrow(lender *pb.Offer, frame *pb.Transfer, complete bool) (rows []*pb.Transfer_Row, moved bool) {
	reached := s.Progress()
	rows, next := Borrower{s.Index, s.Kept(), complete}.Whole(lender, frame, reached)
	if !Advances(next, reached) {
		return nil, false
	}
	s.Skip(next)
	s.swept = min(s.swept, position(frame.Progress.GetSwept()))
	return rows, true
}
