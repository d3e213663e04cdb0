package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A store with damaged records is replaced. Where there is no room for that, it can take a peer's rows over those that it can't read,
// as far as lending.go vouches for them. That serves look-ups. A scrub and a compaction still meet the damage, so it is replaced once there is room.

// RecordError is damage to a row of records.
type RecordError struct {
	error
	chunk position
}

func (e *RecordError) Unwrap() error { return e.error }

// atRecord names the record that a read has failed on, if that is damage.
func atRecord(at position, err error) error {
	if !IsDamage(err) {
		return err
	}
	return &RecordError{classify(err), at.chunk()}
}

// ToBorrow is what to ask a peer for.
func (e *RecordError) ToBorrow() *pb.Progress {
	return &pb.Progress{Contents: math.MaxUint64, Records: uint64(e.chunk)}
}

// MendRecords takes the first frame of the answer, and reports whether the store can now read the row. No entry may wait for a checkpoint.
func (s *Store) MendRecords(damage *RecordError, lender *pb.Offer, frame *pb.Transfer) (mended bool, err error) {
	rows, _ := Borrower{s.Stored().Index, s.summary.kept(), s.Complete()}.Whole(lender, frame, damage.ToBorrow())
	if len(rows) == 0 || positionIn(rows[0].Key) != damage.chunk {
		return false, nil
	}
	s.db.dropMu.Lock()
	defer s.db.dropMu.Unlock()
	err = s.db.write(0, true, func(p *pebble.DB, b *pebble.Batch) error {
		for _, row := range rows {
			if _, err := get(p, row.Key); !IsDamage(err) || eachRecord(row.Key, row.Value, func(*Found) {}) != nil {
				break
			}
			_ = b.Set(row.Key, row.Value, nil)
		}
		mended = !b.Empty()
		return nil
	})
	return mended && err == nil, err
}
