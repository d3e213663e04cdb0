package store

import (
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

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
		return len(row.Key) != len(position(0).key(0)) || row.Key[0] != kind || positionIn(row.Key).index() > index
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
