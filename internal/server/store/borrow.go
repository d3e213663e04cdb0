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

// Thinned reports whether such rows may lack records that the copy's source had, since a later lender has dropped them.
// The entries after the source's might then be decided otherwise.
func Thinned(rows []*pb.Transfer_Row, reached *pb.Progress, lender, source *pb.Offer) bool {
	if !lendsLaterRecords(reached, lender, source) {
		return false
	}
	if horizon := lender.Kept.GetHorizon(); horizon > source.Kept.GetHorizon() && reached.GetRecords() < uint64(firstOf(horizon)) {
		return true
	}
	return slices.ContainsFunc(rows, func(row *pb.Transfer_Row) bool { return supersededAfter(row, source.StoreIndex) })
}

// MaybeThinned is Thinned for a lender to which the previous release may have applied the entries after the source's.
// That release does not say when it dropped a refusal, and a split or a retention then takes even the refusal's place.
func MaybeThinned(rows []*pb.Transfer_Row, reached *pb.Progress, lender, source *pb.Offer) bool {
	return lendsLaterRecords(reached, lender, source) && (lender.Kept.GetLast() < math.MaxUint64 ||
		reached.GetRecords() < uint64(firstOf(lender.Kept.GetHorizon())) || slices.ContainsFunc(rows, hasUndatedDrop))
}

func lendsLaterRecords(reached *pb.Progress, lender, source *pb.Offer) bool {
	return lender.StoreIndex > source.StoreIndex && reached.GetContents() >= uint64(firstOf(source.StoreIndex+1))
}

// HoleBetween is the range of records from one progress to another, in a copy of a store that ends at an index.
func HoleBetween(from, to *pb.Progress, index uint64) *pb.Hole {
	return &pb.Hole{From: from.GetRecords(), To: min(to.GetRecords(), uint64(firstOf(index+1)))}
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
// The result must decide the entries after the snapshot as they were decided, so a later lender may not have dropped anything since.
// Only feature level 2 says when it dropped a refusal, so only a snapshot that is complete can tell.
func (s *Snapshot) Borrow(lender *pb.Offer, frame *pb.Transfer, complete bool) (rows []*pb.Transfer_Row, moved bool) {
	reached := s.Progress()
	rows, next := Borrowed(frame, reached, s.Index)
	if lender.StoreIndex > s.Index {
		if !complete || !s.isKeptBy(lender.Kept, position(frame.Progress.GetSwept())) {
			return nil, false
		}
		lacking := func(row *pb.Transfer_Row) bool { return row.Key[0] == recordsRow && supersededAfter(row, s.Index) }
		if i := slices.IndexFunc(rows, lacking); i >= 0 {
			rows, next.Records = rows[:i], uint64(positionIn(rows[i].Key))
		}
	}
	if !Advances(next, reached) {
		return nil, false
	}
	s.Skip(next)
	s.swept = min(s.swept, position(frame.Progress.GetSwept()))
	return rows, true
}

// isKeptBy reports whether no split or retention has taken from a later store what the snapshot needs next.
func (s *Snapshot) isKeptBy(later *pb.Kept, swept position) bool {
	own, end := s.summary, firstOf(s.Index+1)
	if !own.present {
		own = emptySummary
	}
	switch {
	case later == nil || later.Last < own.lastKept:
		return false
	case s.contents < end:
		return swept <= end
	}
	return later.Horizon <= own.horizon || s.records >= firstOf(later.Horizon)
}
