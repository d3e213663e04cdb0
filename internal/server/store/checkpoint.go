package store

import (
	"github.com/cockroachdb/pebble/v2"
)

// Checkpoint sets aside the changes so far, between two entries. The result writes them, and may run
// in another goroutine while more entries are applied. It must succeed before the next Checkpoint.
func (s *Store) Checkpoint() (write func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.active
	if t.through == (Point{}) {
		return func() error { return nil }
	}
	t.freeze(s.objects)
	if s.spare == nil {
		s.spare = newTable(s.seed)
	}
	s.active, s.frozen, s.spare = s.spare, t, nil
	s.active.after = t.through.Index
	return func() error {
		if err := s.save(t); err != nil {
			return err
		}
		s.retire(t)
		return s.Collect()
	}
}

// Saving reports whether a checkpoint has begun, and is not durable.
func (s *Store) Saving() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.frozen != nil
}

// save makes a frozen table durable.
func (s *Store) save(t *table) error {
	sizeHint := 32*t.records.count + 128*len(t.states)
	values, summary := t.valueRows(), s.summary
	err := s.db.write(sizeHint, true, func(p *pebble.DB, b *pebble.Batch) error {
		if err := s.checkUncompacted(p); err != nil {
			return err
		}
		summary = setNamed(b, summary, values)
		setApplied(b, t.through, summary)
		copies := s.writeTable(b, t)
		if err := s.writeRows(p, b, copies.size, copies.write); err != nil {
			return err
		}
		return s.writeRows(p, b, t.records.size, t.writeRecords)
	})
	if err == nil {
		s.summary = summary
	}
	return err
}

// writeTable puts a frozen table in a batch, but for its values, its records and the requests that it returns.
// Batch.Set fails only on an indexed batch.
func (s *Store) writeTable(b *pebble.Batch, t *table) (c copies) {
	s.writeMark(b, t.through)
	t.writeHeads(into(b))
	t.writeTo(b)
	var scratch pointers
	touched := max(len(s.pins)-1, 0)
	for chunk := range t.records.chunks {
		c.add(s.writePointers(b, chunk, &scratch))
	}
	for _, p := range s.pins[touched:] {
		_ = b.Set(p.key(), p.last.appendTo(p.first.appendTo(nil)), nil)
	}
	return c
}

// retire takes a table that Pebble now holds out of use.
func (s *Store) retire(t *table) {
	s.mu.Lock()
	s.stored, s.frozen, s.searched = t.through, nil, searched{}
	s.evict()
	s.mu.Unlock()
	t.reset() // This takes a while, so entries are applied meanwhile.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = t
}
