package store

import "github.com/cockroachdb/pebble/v2"

// SetSwept makes the store believe that it has swept up to an entry.
func (s *Store) SetSwept(index uint64) error {
	return s.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
		setPosition(b, sweptRow, firstOf(index))
		return nil
	})
}
