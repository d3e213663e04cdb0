package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Refill fills the holes of a copy that a Bridge has closed, with the rows of another copy of the same shard.
// It takes all the copy's frames (Note), then the other's (Borrow, Finish), and then the first again (Edit).
type Refill struct {
	holes, left Holes
	own, other  copySummary
	end         position          // Nothing is borrowed from here on.
	contents    map[position]bool // The copy has contents at these positions in the holes.
	swept       position
	found       []*pb.Transfer_Row
}

// copySummary is what a copy's values say about the records that it may have dropped.
type copySummary struct {
	summary
	index    uint64
	complete bool
}

func (c *copySummary) note(rows []*pb.Transfer_Row) {
	for _, row := range rows {
		if len(row.Key) > 0 && row.Key[0] == valueRow {
			c.summary = c.with(row.Key, row.Value)
			c.complete = c.complete || string(row.Key[1:]) == restatedName && isComplete(namedValue(row.Value))
		}
	}
}

// NewRefill takes the holes of two copies, and the indexes at which their stores end. It returns nil if the other has nothing of the first one's holes.
func NewRefill(holes Holes, index uint64, others Holes, othersIndex uint64) *Refill {
	end := uint64(firstOf(othersIndex + 1))
	for _, other := range others {
		if slices.ContainsFunc(holes, func(own *pb.Hole) bool { return own.From < other.To && other.From < own.To }) {
			end = min(end, other.From)
		}
	}
	if end <= holes[0].From {
		return nil
	}
	return &Refill{
		holes: holes, end: position(end), contents: map[position]bool{},
		own: copySummary{summary: emptySummary, index: index}, other: copySummary{summary: emptySummary, index: othersIndex},
	}
}

func (r *Refill) fills(row *pb.Transfer_Row, kind byte) bool {
	return isPositioned(row, kind) && r.holes.have(positionIn(row.Key)) && positionIn(row.Key) < r.end
}

// Note takes a frame of the copy.
func (r *Refill) Note(frame *pb.Transfer) error {
	r.own.note(frame.Rows)
	r.swept = max(r.swept, position(frame.Progress.GetSwept()))
	for _, row := range frame.Rows {
		if r.fills(row, contentsRow) {
			r.contents[positionIn(row.Key)] = true
		}
	}
	return nil
}

// Borrow takes a frame of the other copy. Contents that a retention has passed stay dropped.
func (r *Refill) Borrow(frame *pb.Transfer) error {
	r.other.note(frame.Rows)
	rows := slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool {
		return !r.fills(row, recordsRow) && (!r.fills(row, contentsRow) || r.contents[positionIn(row.Key)] || positionIn(row.Key) < r.swept)
	})
	for _, row := range NarrowBorrowed(rows, r.own.lastKept) {
		r.found = append(r.found, row.CloneVT()) // It would otherwise keep its whole frame in memory.
	}
	return nil
}

// Finish returns what is left of the holes, which is all that the other copy is not sure to have whole. That needs a new Bridge.
func (r *Refill) Finish() Holes {
	borrower := Borrower{r.own.index, r.own.kept(), r.own.complete}
	from, to := borrower.wholeRecords(&pb.Offer{StoreIndex: r.other.index, Kept: r.other.kept()}, r.found)
	r.left = r.holes.without(from, min(to, r.end))
	return r.left
}

// Edit puts the rows that were found in a frame of the copy, and takes the records of missing versions out of the holes.
// In the holes that are left, the result has the records of both copies.
func (r *Refill) Edit(frame *pb.Transfer) (err error) {
	var rows []*pb.Transfer_Row
	for _, row := range frame.Rows {
		for len(r.found) > 0 && sentBefore(r.found[0], row) {
			rows, r.found = append(rows, r.found[0]), r.found[1:]
		}
		keep := !r.fills(row, recordsRow)
		if isPositioned(row, recordsRow) && r.left.have(positionIn(row.Key)) {
			if keep, err = keepRecords(row, func(r *Found) bool { return r.Kind != Missing }); err != nil {
				return err
			}
			if keep && len(r.found) > 0 && bytes.Equal(r.found[0].Key, row.Key) {
				row.Value, r.found = unionOfRecords(row.Value, r.found[0].Value), r.found[1:]
			}
		}
		if keep {
			rows = append(rows, row)
		}
	}
	frame.Rows = rows
	return nil
}

// unionOfRecords returns a row with every record that either of two copies of it has.
func unionOfRecords(one, other []byte) (row []byte) {
	for a, b := wal.NewCursor(one), wal.NewCursor(other); a.More() || b.More(); {
		link, body := a.Number(), a.Sized()
		if othersLink, othersBody := b.Number(), b.Sized(); len(body) == 0 {
			link, body = othersLink, othersBody
		}
		row = wal.AppendSized(binary.AppendUvarint(row, link), body)
	}
	return row
}

// sentBefore reports whether a snapshot sends a row with a position before another row.
func sentBefore(row, other *pb.Transfer_Row) bool {
	return changes(other.Key) || cmp.Or(cmp.Compare(row.Key[0], other.Key[0]), cmp.Compare(positionIn(row.Key), positionIn(other.Key))) < 0
}
