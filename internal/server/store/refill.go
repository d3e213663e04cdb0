package store

import (
	"cmp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Refill fills the holes of a copy that a Bridge has closed, with the rows of another copy of the same shard.
// It takes all the copy's frames (Note), then the other's (Borrow), and then the first again (Edit). What is Left needs a new Bridge.
type Refill struct {
	Left   Holes
	holes  Holes
	own    map[position]bool // The copy has contents at these positions in the holes.
	swept  position
	values map[string][]byte
	found  []*pb.Transfer_Row
}

// NewRefill returns nil if the other copy, whose store ends at an index, has nothing of the holes.
func NewRefill(holes Holes, index uint64, others Holes) *Refill {
	end := uint64(firstOf(index + 1))
	for _, other := range others {
		if slices.ContainsFunc(holes, func(own *pb.Hole) bool { return own.From < other.To && other.From < own.To }) {
			end = min(end, other.From)
		}
	}
	if end <= holes[0].From {
		return nil
	}
	r := &Refill{holes: holes, own: map[position]bool{}, values: map[string][]byte{}}
	for _, hole := range holes {
		if from := max(hole.From, end); from < hole.To {
			r.Left = append(r.Left, &pb.Hole{From: from, To: hole.To})
		}
	}
	return r
}

func (r *Refill) fills(row *pb.Transfer_Row, kind byte) bool {
	return isPositioned(row, kind) && r.holes.have(positionIn(row.Key)) && !r.Left.have(positionIn(row.Key))
}

// Note takes a frame of the copy.
func (r *Refill) Note(frame *pb.Transfer) error {
	r.swept = max(r.swept, position(frame.Progress.GetSwept()))
	for _, row := range frame.Rows {
		if NoteValue(r.values, row); r.fills(row, contentsRow) {
			r.own[positionIn(row.Key)] = true
		}
	}
	return nil
}

// Borrow takes a frame of the other copy. Contents that a retention has passed stay dropped.
func (r *Refill) Borrow(frame *pb.Transfer) error {
	rows := slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool {
		return !r.fills(row, recordsRow) && (!r.fills(row, contentsRow) || r.own[positionIn(row.Key)] || positionIn(row.Key) < r.swept)
	})
	for _, row := range NarrowBorrowed(rows, LastKept(r.values, nil)) {
		r.found = append(r.found, row.CloneVT()) // It would otherwise keep its whole frame in memory.
	}
	return nil
}

// Edit puts the rows that were found in a frame of the copy, and takes the records of missing versions out of the holes.
func (r *Refill) Edit(frame *pb.Transfer) (err error) {
	var rows []*pb.Transfer_Row
	for _, row := range frame.Rows {
		for len(r.found) > 0 && sentBefore(r.found[0], row) {
			rows, r.found = append(rows, r.found[0]), r.found[1:]
		}
		keep := !r.fills(row, recordsRow)
		if keep && isPositioned(row, recordsRow) && r.Left.have(positionIn(row.Key)) {
			if keep, err = keepRecords(row, func(r *Found) bool { return r.Kind != Missing }); err != nil {
				return err
			}
		}
		if keep {
			rows = append(rows, row)
		}
	}
	frame.Rows = rows
	return nil
}

// sentBefore reports whether a snapshot sends a row with a position before another row.
func sentBefore(row, other *pb.Transfer_Row) bool {
	return changes(other.Key) || cmp.Or(cmp.Compare(row.Key[0], other.Key[0]), cmp.Compare(positionIn(row.Key), positionIn(other.Key))) < 0
}
