package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Refill fills the holes of a copy that a Bridge has closed, with the rows of another copy of the same shard, or of one that had its range before.
// Rows keep their positions through splits and losses.
// It takes all the copy's frames (Note), then the other's (Borrow, Finish), and then the first again (Edit).
type Refill struct {
	left       Holes
	own, other copySummary
	end        position          // Nothing is borrowed from here on.
	contents   map[position]bool // The copy has contents at these positions in the holes.
	dropped    map[position]bool // A retention has dropped the contents at these.
	swept      position
	found      []*pb.Transfer_Row
}

// Copy describes one side of a Refill.
type Copy struct {
	Shard *pb.ShardInfo
	Index uint64 // Its store ends at this entry.
	Holes Holes
}

// copySummary adds what a copy's values say about the records that it may have dropped.
type copySummary struct {
	Copy
	summary
	complete bool
	splits   []*pb.Bequest // These are under way.
}

func (c *copySummary) note(rows []*pb.Transfer_Row) {
	for _, row := range rows {
		if len(row.Key) == 0 || row.Key[0] != valueRow {
			continue
		}
		name := string(row.Key[1:])
		c.summary = c.with(row.Key, row.Value)
		c.complete = c.complete || name == restatedName && isComplete(namedValue(row.Value))
		// A loss has ended the split of a child that is older than the shard.
		if child, split := SplitIn(name, namedValue(row.Value)); child > c.Shard.Id && !split.Spent {
			c.splits = append(c.splits, split)
		}
	}
}

// NewRefill takes two copies, and the last entry of the other's that no loss has given up. It returns nil if the other ends before the holes.
func NewRefill(own, other Copy, kept uint64) *Refill {
	end := firstOf(min(other.Index, kept) + 1)
	if uint64(end) <= own.Holes[0].From {
		return nil
	}
	return &Refill{
		end: end, contents: map[position]bool{}, dropped: map[position]bool{},
		own: copySummary{Copy: own, summary: emptySummary}, other: copySummary{Copy: other, summary: emptySummary},
	}
}

func (r *Refill) fills(row *pb.Transfer_Row, kind byte) bool {
	return isPositioned(row, kind) && r.own.Holes.have(positionIn(row.Key)) && positionIn(row.Key) < r.end
}

// last is the last hash of which the copy has rows.
func (r *Refill) last() uint64 { return min(r.own.lastKept, r.own.Shard.AsMade().Last) }

// Note takes a frame of the copy.
func (r *Refill) Note(frame *pb.Transfer) error {
	r.own.note(frame.Rows)
	r.swept = max(r.swept, position(frame.Progress.GetSwept()))
	for _, row := range frame.Rows {
		if r.fills(row, contentsRow) {
			r.contents[positionIn(row.Key)] = true
		}
	}
	return r.noteDropped(frame, r.swept)
}

// noteDropped finds the versions in the holes that were replaced before a position, up to which the copy has swept. A sweep keeps all others.
func (r *Refill) noteDropped(frame *pb.Transfer, swept position) error {
	for _, row := range frame.Rows {
		if !isPositioned(row, recordsRow) || positionIn(row.Key) >= swept {
			continue
		}
		err := eachRecord(row.Key, row.Value, func(f *Found) {
			if f.isLink() && f.position < swept && r.own.Holes.have(f.previous) {
				r.dropped[f.previous] = true
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Borrow takes a frame of the other copy.
func (r *Refill) Borrow(frame *pb.Transfer) error {
	if err := r.noteDropped(frame, min(r.swept, r.end)); err != nil {
		return err
	}
	r.other.note(frame.Rows)
	cut := Cut{first: r.own.Shard.First, last: r.last()}
	for _, row := range frame.Rows {
		if !r.fills(row, recordsRow) && (!r.fills(row, contentsRow) || r.contents[positionIn(row.Key)]) {
			continue
		}
		if _, lost := Lost(row); !lost { // Only its receipt can tell whose a placeholder is.
			if keep, err := cut.narrow(row); err != nil {
				return err
			} else if !keep {
				continue
			}
		}
		r.found = append(r.found, row.CloneVT()) // It would otherwise keep its whole frame in memory.
	}
	return nil
}

// Finish returns what is left of the holes, which is all that the other copy is not sure to have whole. That needs a new Bridge.
func (r *Refill) Finish() (Holes, error) {
	slices.SortStableFunc(r.found, sendingOrder) // The rows of the other's log have come last.
	r.left = r.own.Holes
	for _, filled := range r.whole() {
		r.left = r.left.without(position(filled.From), position(filled.To))
	}
	return r.left, r.dropForeign()
}

// whole returns the ranges of positions in which the other copy has every record that this one needs.
func (r *Refill) whole() Holes {
	own, other, end := r.own, r.other, r.end
	if other.Shard.First > own.Shard.First || other.Shard.AsMade().Last < r.last() {
		return nil
	}
	for _, split := range other.splits {
		if split.First <= r.last() && other.Shard.Id != own.Shard.Id { // The parent has used the later positions for entries of its own.
			end = min(end, firstOf(split.Index+1))
		}
	}
	// The other copy may have dropped records by entries that this one never had.
	borrower := Borrower{min(own.Index, end.index()-1), &pb.Kept{Horizon: own.horizon, Last: r.last()}, own.complete}
	from, to := borrower.wholeRecords(&pb.Offer{StoreIndex: other.Index, Kept: other.kept()}, r.found)
	whole := Holes{{From: uint64(from), To: uint64(min(to, end))}}
	for _, hole := range other.Holes {
		whole = whole.without(position(hole.From), position(hole.To))
	}
	return whole
}

// dropForeign takes out of the rows that were found those that are not the copy's: other ranges' placeholders, contents that a retention has dropped,
// and the records with which the other copy has bridged a hole that is left.
func (r *Refill) dropForeign() error {
	wanted := map[string]bool{}
	for _, row := range r.found {
		if !r.fills(row, recordsRow) {
			continue
		}
		left, err := keepRecords(row, func(f *Found) bool {
			if f.Kind == proof.Receipt {
				wanted[string(f.position.key(contentsRow))] = true
			}
			return f.Kind != Missing || !r.left.have(f.position)
		})
		if err != nil {
			return err
		}
		wanted[string(row.Key)] = left || supersededAfter(row, positionIn(row.Key).index())
	}
	r.found = slices.DeleteFunc(r.found, func(row *pb.Transfer_Row) bool {
		intact := r.fills(row, contentsRow) && !isPlaceholder(row.Value)
		return !intact && !wanted[string(row.Key)] || r.fills(row, contentsRow) && r.dropped[positionIn(row.Key)]
	})
	return nil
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
	return changes(other.Key) || sendingOrder(row, other) < 0
}

func sendingOrder(a, b *pb.Transfer_Row) int {
	return cmp.Or(cmp.Compare(a.Key[0], b.Key[0]), cmp.Compare(positionIn(a.Key), positionIn(b.Key)))
}

// HaveEntries reports whether the holes have a position of any entry from one index to another.
func (h Holes) HaveEntries(first, last uint64) bool {
	return first <= last && slices.ContainsFunc(h, func(hole *pb.Hole) bool {
		return hole.From < uint64(firstOf(last+1)) && uint64(firstOf(first)) < hole.To
	})
}
