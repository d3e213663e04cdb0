package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The values hold a shard's keys and state, and no other row has those. So each is written twice, in the same batch,
// in rows that never share a file. A copy of a store takes whichever it can read. A store that is in use reads only the first,
// so that it finds the damage and is replaced while the second is still there.
//
// An earlier release changes only the first. It also rewrites the applied row without the summary that vouches for the second.

// valueSet reads and changes the values. It keeps those in memory that the store itself follows.
type valueSet struct {
	*memtables
	db       *db
	readOnly bool

	valuesSetBy uint64 // No value but a tally has been set after this entry.
	retention   Retention
	complete    atomic.Bool // See fences.go.
}

// loadValues starts again from the last checkpoint. The caller holds the lock.
func (s *valueSet) loadValues(p *pebble.DB) (err error) {
	s.valuesSetBy = s.stored.Index
	restated, unread := get(p, namedKey(valueRow, restatedName))
	s.complete.Store(isComplete(namedValue(restated)))
	s.retention, err = storedRetention(p)
	return errors.Join(unread, err)
}

// setNamed puts heads and values in a batch, and returns what they make of a summary.
func setNamed(b *pebble.Batch, m summary, rows []*pb.Transfer_Row) summary {
	for _, row := range rows {
		if _ = b.Set(row.Key, row.Value, nil); row.Key[0] == valueRow {
			_ = b.Set(withKind(secondValueRow, row.Key), row.Value, nil)
			m = m.with(row.Key, row.Value)
		}
	}
	return m
}

func withKind(kind byte, key []byte) []byte { return append([]byte{kind}, key[1:]...) }

// writeSecondValues gives the second rows and the summary to a store that an earlier release has written. It need not be durable,
// since they are in one batch. A store with damaged values goes on without them.
func (s *Store) writeSecondValues() error {
	if s.summary.present {
		return nil
	}
	made := emptySummary
	err := s.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
		err := scan(p, []byte{valueRow}, []byte{valueRow + 1}, func(key, row []byte) error {
			made = made.with(key, row)
			return b.Set(withKind(secondValueRow, key), row, nil)
		})
		setApplied(b, s.stored, made)
		return err
	})
	if IsDamage(err) {
		return nil
	}
	s.summary = made
	return err
}

// scanNamed is scan for a range of heads or of values. Among values it changes to the other rows whenever it meets damage,
// and fails only if neither has the next value.
func scanNamed(r pebble.Reader, from, to []byte, visit func(key, row []byte) error) error {
	if from[0] != valueRow {
		return scan(r, from, to, visit)
	}
	kinds, stuck := [2]byte{valueRow, secondValueRow}, 0
	for turn := 0; ; turn++ {
		var refusal error
		kind := kinds[turn%2]
		err := scan(r, withKind(kind, from), withKind(kind+to[0]-valueRow, to), func(key, row []byte) error {
			key = withKind(valueRow, key)
			refusal, from, stuck = visit(key, row), keyAfter(key), 0
			return refusal
		})
		if stuck++; refusal != nil || !IsDamage(err) || stuck == len(kinds) || !readSummary(r).present {
			return err
		}
	}
}

// storedValue returns a value as of the last checkpoint, or nil.
func (s *valueSet) storedValue(name string) ([]byte, error) {
	value, err := s.db.getNamed(valueRow, name)
	if !s.readOnly || !IsDamage(err) {
		return value, err
	}
	key := namedKey(valueRow, name)
	err = s.db.lookUp(func(p *pebble.DB) error {
		return scanNamed(p, key, keyAfter(key), func(_, row []byte) error {
			value = bytes.Clone(namedValue(row))
			return errStop
		})
	})
	return value, err
}

// valueNames returns the names of the values that have a prefix, in order. It is for the replica's goroutine.
func (s *valueSet) valueNames(prefix string) (names []string, _ error) {
	s.mu.Lock()
	for _, t := range s.tables() { // Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
		for name := range t.values {
			if strings.HasPrefix(name, prefix) {
				names = append(names, name)
			}
		}
	}
	s.mu.Unlock()
	err := s.db.lookUp(func(p *pebble.DB) error {
		return scan(p, namedKey(valueRow, prefix), namedKey(valueRow, prefix+"\xff"), func(key, _ []byte) error {
			names = append(names, string(key[1:]))
			return nil
		})
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// Value returns what SetValue last stored under a name, or nil.
func (s *valueSet) Value(name string) ([]byte, error) {
	s.mu.Lock()
	for _, t := range s.tables() {
		if v, ok := t.values[name]; ok {
			s.mu.Unlock()
			return v.data, nil
		}
	}
	s.mu.Unlock() // Every commit needs the lock. The row is at least as new as the value was just now.
	return s.storedValue(name)
}

// SetValue stores a small value of the state machine's own, which must not change afterwards.
func (s *valueSet) SetValue(name string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active.values[name] = value{s.next.index(), data}
	if !IsTally(name) {
		s.valuesSetBy = s.next.index()
	}
}

// ChangedValues returns about size bytes of the values that an entry or a later one has set, by rising name and above one name.
// It leaves out the split snapshots, which are of use only to a child, and the tallies. Any goroutine may call it.
func (s *valueSet) ChangedValues(since uint64, after string, size int) (values []*pb.ArchiveSupplement_Value, more bool, err error) {
	found := map[string]value{}
	wanted := func(name string, modified uint64) bool {
		return name > after && modified >= since && !strings.HasPrefix(name, splitSnapshotPrefix) && !IsTally(name)
	}
	s.mu.Lock()
	for _, t := range slices.Backward(s.tables()) { // Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
		for name, v := range t.values {
			if wanted(name, v.modified) {
				found[name] = v
			}
		}
	}
	inPebble := since <= min(s.stored.Index, s.valuesSetBy)
	s.mu.Unlock()
	if room := size; inPebble {
		err = s.db.lookUp(func(p *pebble.DB) error {
			return scan(p, namedKey(valueRow, after), []byte(PastValues), func(key, row []byte) error {
				name := string(key[1:])
				if !wanted(name, modifiedIn(row)) {
					return nil
				}
				if _, inMemory := found[name]; !inMemory {
					found[name] = value{modifiedIn(row), bytes.Clone(namedValue(row))}
				}
				if room <= 0 { // This one is beyond the result, and shows that there are more.
					return errStop
				}
				room -= len(name) + len(found[name].data)
				return nil
			})
		})
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if size <= 0 {
			return values, true, err
		}
		v := found[name]
		values, size = append(values, &pb.ArchiveSupplement_Value{Name: name, Data: v.data, Modified: v.modified}), size-len(name)-len(v.data)
	}
	return values, false, err
}

// ValuesAfter returns the first values, by name, that have a prefix and are above a name. It has fewer than limit
// only if there are no more. It is for the replica's goroutine.
func (s *valueSet) ValuesAfter(prefix, after string, limit int) ([]*pb.Value, error) {
	found := map[string][]byte{}
	s.mu.Lock()
	for _, t := range slices.Backward(s.tables()) { // Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
		for name, v := range t.values {
			if name > after && strings.HasPrefix(name, prefix) {
				found[name] = v.data
			}
		}
	}
	s.mu.Unlock()
	err := s.db.lookUp(func(p *pebble.DB) error {
		stored := 0
		return scan(p, namedKey(valueRow, max(prefix, after+"\x00")), namedKey(valueRow, prefix+"\xff"), func(key, row []byte) error {
			if _, changed := found[string(key[1:])]; !changed {
				found[string(key[1:])] = bytes.Clone(namedValue(row))
			}
			if stored++; stored == limit {
				return errStop
			}
			return nil
		})
	})
	var values []*pb.Value
	for _, name := range slices.Sorted(maps.Keys(found))[:min(limit, len(found))] {
		values = append(values, &pb.Value{Name: name, Data: found[name]})
	}
	return values, err
}
