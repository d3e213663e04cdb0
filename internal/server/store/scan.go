package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Position is the record's entry times MaxRecords, plus its number among that entry's records. It is the same on every replica.
func (f *Found) Position() uint64 { return uint64(f.position) }

// PreviousPosition is that of the receipt before this one, or 0.
func (f *Found) PreviousPosition() uint64 { return uint64(f.previous) }

// End is the position before which every record has been made. It is the start of the last entry, which may be half applied.
func (s *Store) End() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(firstOf(max(s.active.through.Index, s.active.after+1)))
}

// Scan visits the records from one position on, through about size bytes of rows, but not beyond End's result.
// It returns the position at which to go on. Visit must not use the store, or keep its argument.
func (s *Store) Scan(from, end uint64, size int, visit func(*Found)) (next uint64, err error) {
	start, stop := position(from), position(end)
	visitRow := func(key, row []byte) error {
		if size <= 0 {
			stop = positionIn(key)
			return errStop
		}
		size -= len(key) + len(row)
		return eachRecord(key, row, func(r *Found) {
			if r.position >= start {
				visit(r)
			}
		})
	}
	// Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
	recent, stored, reached := s.recentRows(start, stop, size)
	if start < stored {
		stop = min(stop, stored)
		err = s.db.lookUp(func(p *pebble.DB) error {
			return scan(p, start.chunk().key(recordsRow), stop.key(recordsRow), visitRow)
		})
		return uint64(stop), err
	}
	for _, row := range recent {
		if err := visitRow(row.Key, row.Value); err != nil {
			return 0, classify(err)
		}
	}
	return uint64(reached), nil
}

// recentRows returns where the records in Pebble end. If a range lies beyond that, it also copies about size bytes of its rows.
func (s *Store) recentRows(from, to position, size int) (rows []*pb.Transfer_Row, stored, reached position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stored = firstOf(s.stored.Index + 1); from < stored {
		return nil, stored, from
	}
	f := frame{room: size}
	for _, t := range slices.Backward(s.tables()) {
		for chunk, row := range t.records.from(from).chunks {
			switch at := chunk[0].chunk(); {
			case at >= to || f.room <= 0:
				return f.rows, stored, min(at, to)
			case at >= from.chunk():
				f.add(at.key(recordsRow), bytes.Clone(row))
			}
		}
	}
	return f.rows, stored, to
}
