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

// Borrowed returns the rows of the answer to that which belong in the copy, and how far it has got with them.
func Borrowed(frame *pb.Transfer, reached *pb.Progress, index uint64) ([]*pb.Transfer_Row, *pb.Progress) {
	kind, next := byte(recordsRow), &pb.Progress{Contents: reached.GetContents(), Records: max(reached.GetRecords(), frame.Progress.GetRecords())}
	if reached.GetContents() < uint64(firstOf(index+1)) {
		kind, next = contentsRow, &pb.Progress{Contents: max(reached.GetContents(), frame.Progress.GetContents()), Records: reached.GetRecords()}
	}
	return slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool {
		return len(row.Key) != len(position(0).key(0)) || row.Key[0] != kind || positionIn(row.Key).index() > index
	}), next
}

// NarrowBorrowed takes out of such rows what is beyond a hash. The lender may be from before a split that the copy's source has ended.
func NarrowBorrowed(rows []*pb.Transfer_Row, last uint64) []*pb.Transfer_Row {
	cut := Cut{last: last}
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool {
		if _, lost := Lost(row); lost { // Only its receipt could tell whose it is.
			return false
		}
		keep, err := cut.narrow(row)
		return !keep && err == nil // The check of the copy finds a malformed row.
	})
}
