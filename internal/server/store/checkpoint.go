package store

import "github.com/cockroachdb/pebble/v2"

// Checkpoint freezes the changes so far, between two entries. The result writes them, and may run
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
		s.spare = newMemtable(s.seed)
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

// save makes a frozen memtable durable.
func (s *Store) save(t *memtable) error {
	sizeHint := 32*t.records.count + 128*len(t.states)
	values, summary := t.valueRows(), s.summary
	s.changedHeads.note(t)
	err := s.db.write(sizeHint, true, func(p *pebble.DB, b *pebble.Batch) error {
		if err := s.checkUncompacted(p); err != nil {
			return err
		}
		summary = setNamed(b, summary, values)
		setApplied(b, t.through, summary)
		copies := s.writeMemtable(b, t)
		if err := s.db.writeRows(p, b, copies.size, copies.write); err != nil {
			return err
		}
		return s.db.writeRows(p, b, t.records.size, t.writeRecords)
	})
	if err == nil {
		s.summary = summary
	}
	return err
}

// writeMemtable puts a frozen memtable in a batch, but for its values, its records and the requests that it returns.
// Batch.Set fails only on an indexed batch.
func (s *Store) writeMemtable(b *pebble.Batch, t *memtable) copies {
	s.writeMark(b, t.through)
	t.writeHeads(into(b))
	t.writeTo(b)
	return s.pointTo(b, &t.records)
}

// retire takes a memtable that Pebble now holds out of use.
func (s *Store) retire(t *memtable) {
	s.mu.Lock()
	s.stored, s.frozen, s.searched = t.through, nil, searched{}
	s.evict()
	s.mu.Unlock()
	t.reset() // This takes a while, so entries are applied meanwhile.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare = t
}
