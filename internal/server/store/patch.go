package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Heads and values are overwritten, so two stores at different entries may hold different rows under one key. Each row names
// the entry that last changed it, and none is ever deleted. So a store can vouch for those that it has not changed since an earlier one's entry.
//
// The exception is a head that was remade (remake.go), which knows nothing of the closures that a retention had dropped. So a store with a later horizon
// vouches for no head, unless the asker has yet to restate its objects. Every remade head has then been changed since the asker's entry.
//
// A patch is needed for a value that has lost both of its rows, and for the heads of a store that is not complete (fences.go).

// Patch is the heads or the values from some key up to another. A row is empty if it has changed since the asker's entry.
type Patch struct {
	Rows  []*pb.Transfer_Row
	Until []byte
	Kept  *pb.Kept // This is the lender's.
}

// Patch returns about size bytes of the heads or values from a key on, for a snapshot at an index that is not later. It ends early at damage.
func (s *Snapshot) Patch(from []byte, index uint64, size int) (Patch, error) {
	if len(from) == 0 || !changes(from) {
		return Patch{}, ErrBadRow
	}
	if index > s.Index {
		return Patch{Until: from}, nil
	}
	f, until, end := frame{room: size}, from, []byte{from[0] + 1}
	err := s.store.db.use(func(*pebble.DB) error {
		return scanNamed(s.snapshot, from, end, func(key, row []byte) error {
			if f.room <= 0 {
				end = until
				return errStop
			}
			if modifiedIn(row) > index {
				row = nil
			}
			f.add(bytes.Clone(key), bytes.Clone(row))
			until = keyAfter(key)
			return nil
		})
	})
	if err == nil {
		until = end
	} else if !IsDamage(err) {
		return Patch{}, err
	}
	return Patch{f.rows, until, s.Kept()}, nil
}

// NamedFrom is the key at which the heads and values go on. The snapshot must not be done.
func (s *Snapshot) NamedFrom() []byte { return s.spans[0].from }

// TakePatch goes on with a patch that starts at NamedFrom, as far as its rows are certain. It returns those, and whether it has moved on.
// For each empty row it looks up its own.
func (s *Snapshot) TakePatch(p Patch) (rows []*pb.Transfer_Row, moved bool) {
	if s.NamedFrom()[0] == objectRow && (Borrower{Kept: s.Kept()}).hasLongerHistory(p.Kept) && s.mayHaveRestated() {
		return nil, false
	}
	for _, row := range p.Rows {
		if len(row.Value) == 0 && s.store.db.use(func(*pebble.DB) (err error) {
			row.Value, err = get(s.snapshot, row.Key)
			return err
		}) != nil {
			p.Until = row.Key
			break
		}
		if len(row.Value) > 0 { // Otherwise it did not exist yet.
			rows = append(rows, row)
		}
	}
	span := &s.spans[0]
	if bytes.Compare(p.Until, span.from) <= 0 || bytes.Compare(p.Until, span.to) > 0 {
		return nil, false
	}
	if span.from = p.Until; bytes.Equal(span.from, span.to) {
		s.spans = s.spans[1:]
	}
	return rows, true
}

// mayHaveRestated is false only if the snapshot is known to be from before the restating began.
func (s *Snapshot) mayHaveRestated() (begun bool) {
	key := namedKey(valueRow, restatedName)
	err := s.store.db.use(func(*pebble.DB) error {
		return scanNamed(s.snapshot, key, keyAfter(key), func(_, _ []byte) error {
			begun = true
			return errStop
		})
	})
	return begun || err != nil
}
