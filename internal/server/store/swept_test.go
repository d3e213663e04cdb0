package store

import "github.com/cockroachdb/pebble/v2"

// SetSwept makes the store believe that it has swept up to an entry.
func (s *Store) SetSwept(index uint64) error {
	return s.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
		setPosition(b, sweptRow, firstOf(index))
		return nil
	})
}

// NarrowPins makes each pin name only its last pointer.
func (s *Store) NarrowPins() error {
	return s.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
		for _, p := range s.pins {
			_ = b.Set(p.key(), p.last.appendTo(p.last.appendTo(nil)), nil)
		}
		return nil
	})
}

// BeginIterator holds the tables that are in use, as a long read does.
func (s *Store) BeginIterator() (end func()) {
	rows, _ := s.db.pebble.NewIter(nil)
	return func() { _ = rows.Close() }
}
