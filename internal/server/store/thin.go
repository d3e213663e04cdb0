package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An archive has the contents of every version since its base began, though a retention may have dropped them in the cluster since.
// A Thinner repeats the cluster's sweeps (sweep.go) on the rows that an Assembler has made.

// Swept returns the position before which no record's predecessor has contents any more. It is 0 if that can't be read.
func (s *Store) Swept() uint64 {
	var swept position
	_ = s.db.use(func(p *pebble.DB) (err error) { // A restore then keeps more than it must.
		swept, err = getPosition(p, sweptRow)
		return err
	})
	return uint64(swept)
}

// Thinner takes replaced contents out of a whole copy of a store. It must see all the rows twice: first in Survey, and then in Apply.
type Thinner struct {
	// Bytes is the size of the rows that Apply leaves out.
	Bytes int64

	end         position // Only the records before this one replace anything.
	untilMillis int64
	// stays has the size of each object's last contents before the end, and of those whose receipts have yet to come.
	stays map[position]int32
	// dropped, unless it is nil, is told of each row as soon as it is known to be left out.
	dropped func(at position, size int32)
}

// NewThinner drops what was replaced both before a position that a store had swept, and before a date. So a wrong date drops nothing early.
func NewThinner(swept uint64, untilMillis int64) *Thinner {
	return &Thinner{end: position(swept), untilMillis: untilMillis, stays: map[position]int32{}}
}

// Survey takes the next rows. Contents come before their receipts.
func (t *Thinner) Survey(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		switch {
		case isPositioned(row, contentsRow) && positionIn(row.Key) < t.end:
			t.stays[positionIn(row.Key)] = int32(len(row.Key) + len(row.Value))
		case isPositioned(row, recordsRow) && positionIn(row.Key) < t.end:
			if err := eachRecord(row.Key, row.Value, t.follow); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Thinner) follow(r *Found) {
	if r.TimeMillis > t.untilMillis {
		t.end = min(t.end, r.position)
	}
	if r.isLink() && r.position < t.end {
		size := t.stays[r.previous]
		if size > 0 && t.dropped != nil {
			t.dropped(r.previous, size)
		}
		t.Bytes += int64(size)
		delete(t.stays, r.previous)
	}
}

// Apply returns the next rows without those contents.
func (t *Thinner) Apply(rows []*pb.Transfer_Row) []*pb.Transfer_Row {
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool {
		return isPositioned(row, contentsRow) && positionIn(row.Key) < t.end && t.stays[positionIn(row.Key)] == 0
	})
}
