package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Heads and values are overwritten, so two stores at different entries may hold different rows under one key. A snapshot that
// can't read some of its own therefore takes a peer's row only if that is known to be the same at both entries.
//
//   - A later store knows that from the row, which names the entry that last changed it. No such row is ever deleted.
//   - An earlier store is told which objects the entries in between are about.
//
// For any other key the patch has an empty row. The snapshot then looks up its own. If that is the damaged one,
// an earlier head can still be brought forward by the snapshot's own records (forward.go).

// Patch is the rows of one kind from some key up to another.
type Patch struct {
	Rows []*pb.Transfer_Row
	*pb.Patch
}

// Changes is what the entries between two stores may have changed.
type Changes struct {
	Objects map[string]uint64 // Each has the last entry that may have moved its fence without a record, or 0.
	Values  bool
}

// Patch returns about size bytes of the heads or values from a key on, for a snapshot at another index. If that is later,
// later must say what may have changed by then. The patch ends early at damage.
func (s *Snapshot) Patch(from []byte, index uint64, later Changes, size int) (Patch, error) {
	if len(from) == 0 || !changes(from) {
		return Patch{}, ErrBadRow
	}
	if from[0] == valueRow && later.Values {
		return Patch{Patch: &pb.Patch{Until: from}}, nil
	}
	f, until, end := frame{room: size}, from, []byte{from[0] + 1}
	earlier := map[string][]byte{}
	err := s.store.db.use(func(*pebble.DB) error {
		return scanNamed(s.snapshot, from, end, func(key, row []byte) error {
			if f.room <= 0 {
				end = until
				return errStop
			}
			switch _, changed := later.Objects[string(key[1:])]; {
			case modifiedIn(row) > index:
				f.add(bytes.Clone(key), nil)
			case changed && key[0] == objectRow:
				earlier[string(key[1:])], f.room = bytes.Clone(row), f.room-2*len(key)-len(row)
			default:
				f.add(bytes.Clone(key), bytes.Clone(row))
			}
			until = keyAfter(key)
			return nil
		})
	})
	if err == nil {
		until = end
	} else if !IsDamage(err) {
		return Patch{}, err
	}
	answer := &pb.Patch{Index: s.Index, Until: until}
	for _, object := range slices.Sorted(maps.Keys(later.Objects)) { // This store may have no row for them yet.
		if key := namedKey(objectRow, object); bytes.Compare(from, key) <= 0 && bytes.Compare(key, until) < 0 {
			f.add(key, nil)
			answer.Earlier = append(answer.Earlier, &pb.Patch_Earlier{Key: key, Row: earlier[object], Opened: later.Objects[object]})
		}
	}
	slices.SortFunc(f.rows, func(a, b *pb.Transfer_Row) int { return bytes.Compare(a.Key, b.Key) })
	return Patch{f.rows, answer}, nil
}

// keyAfter returns the least key above one.
func keyAfter(key []byte) []byte { return append(bytes.Clone(key), 0) }

// NamedFrom is the key at which the heads and values go on. The snapshot must not be done.
func (s *Snapshot) NamedFrom() []byte { return s.spans[0].from }

// TakePatch goes on with a patch that starts at NamedFrom, as far as its rows are certain. It returns those, and whether it has moved on.
func (s *Snapshot) TakePatch(p Patch) (rows []*pb.Transfer_Row, moved bool) {
	rows, until := s.complete(p)
	if !s.moveTo(until) {
		return nil, false
	}
	return rows, true
}

// complete returns a patch's rows, with the empty ones filled in, as far as the key until which that can be done.
func (s *Snapshot) complete(p Patch) (rows []*pb.Transfer_Row, until []byte) {
	if p.Patch == nil || bytes.Compare(p.Until, s.spans[0].to) > 0 {
		return nil, nil
	}
	forward := sync.OnceValue(func() map[string][]byte { return s.bringForward(p.Patch) })
	for _, row := range p.Rows {
		if len(row.Value) == 0 {
			err := s.store.db.use(func(*pebble.DB) (err error) {
				row.Value, err = get(s.snapshot, row.Key)
				return err
			})
			known := err == nil
			if !known {
				row.Value, known = forward()[string(row.Key)]
			}
			if !known {
				return rows, row.Key
			}
		}
		if len(row.Value) > 0 { // Otherwise it did not exist yet.
			rows = append(rows, row)
		}
	}
	return rows, p.Until
}

// moveTo has the heads and values go on at a key, and reports whether that is further on.
func (s *Snapshot) moveTo(key []byte) bool {
	span := &s.spans[0]
	if bytes.Compare(key, span.from) <= 0 {
		return false
	}
	if span.from = key; bytes.Equal(span.from, span.to) {
		s.spans = s.spans[1:]
	}
	return true
}

// SplitAfter reports whether a split has begun or ended after an entry. The store may then lack heads that it had at that entry.
func (s *Snapshot) SplitAfter(index uint64) (split bool, err error) {
	err = s.store.db.use(func(*pebble.DB) error {
		return eachSplitSnapshot(s.snapshot, func(_ string, modified uint64, _ *pb.Bequest) { split = split || modified > index })
	})
	return split, err
}

// SkipToNamed leaves out the rows with a position.
func (s *Snapshot) SkipToNamed() { s.contents, s.records = firstOf(s.Index+1), firstOf(s.Index+1) }

// AtNamed reports whether all rows with a position have been read.
func (s *Snapshot) AtNamed() bool { return min(s.contents, s.records) >= firstOf(s.Index+1) }

// Passes reports whether a peer's progress is beyond the row with a position at which the snapshot stands.
func (s *Snapshot) Passes(p *pb.Progress) bool {
	if s.contents < firstOf(s.Index+1) {
		return position(p.GetContents()).chunk() > s.contents
	}
	return position(p.GetRecords()).chunk() > s.records
}
