package store

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// The values hold a shard's keys and state, and no other row has those. So each is written twice, in the same batch,
// in rows that never share a file. A copy of a store takes whichever it can read. A store that is in use reads only the first,
// so that it finds the damage and is replaced while the second is still there.
//
// An earlier release changes only the first. It also rewrites the applied row without the flag that vouches for the second.

// valuesTwice ends the applied row if every value has its second row.
const valuesTwice = 1

// setApplied notes the last entry that the store holds.
func (s *Store) setApplied(b *pebble.Batch, entry Point) {
	row := entry.encode()
	if s.hasValuesTwice {
		row = append(row, valuesTwice)
	}
	_ = b.Set([]byte{appliedRow}, row, nil)
}

func readValuesTwice(r pebble.Reader) bool {
	row, _ := get(r, []byte{appliedRow}) // A row that can't be read vouches for nothing.
	in := wal.NewCursor(row)
	in.Number() // These are the format, the index and the term.
	in.Number()
	in.Number()
	return in.Number() == valuesTwice
}

// setNamed puts a head or a value in a batch.
func setNamed(b *pebble.Batch, key, row []byte) {
	if _ = b.Set(key, row, nil); key[0] == valueRow {
		_ = b.Set(withKind(secondValueRow, key), row, nil)
	}
}

func withKind(kind byte, key []byte) []byte { return append([]byte{kind}, key[1:]...) }

// writeSecondValues gives the second rows to a store that an earlier release has written. It need not be durable,
// since the flag is in the same batch. A store with damaged values goes on without them.
func (s *Store) writeSecondValues() error {
	err := s.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
		if s.hasValuesTwice = s.stored.Index == 0 || readValuesTwice(p); s.hasValuesTwice {
			return nil
		}
		err := scan(p, []byte{valueRow}, []byte{valueRow + 1}, func(key, row []byte) error {
			return b.Set(withKind(secondValueRow, key), row, nil)
		})
		s.hasValuesTwice = err == nil
		s.setApplied(b, s.stored)
		return err
	})
	if IsDamage(err) {
		return nil
	}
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
		if stuck++; refusal != nil || !IsDamage(err) || stuck == len(kinds) || !readValuesTwice(r) {
			return err
		}
	}
}

// storedValue returns a value as of the last checkpoint, or nil.
func (s *Store) storedValue(name string) ([]byte, error) {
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
func (s *Store) valueNames(prefix string) (names []string, _ error) {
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
