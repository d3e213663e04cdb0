package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// OpenReadOnly opens a store for snapshots, scrubs and Contents only. It writes nothing and pins nothing, so it works on
// a read-only disk. It also reads as little as it can, so it opens many a store that Open finds damaged.
func OpenReadOnly(c Config) (*Store, error) {
	d, err := openMended(c)
	if err != nil {
		return nil, err
	}
	s := &Store{db: d, config: c, readOnly: true, log: c.Log, objects: newCache(), active: newTable(seed{})}
	err = d.use(func(p *pebble.DB) (err error) {
		if err = checkSequenceReadOnly(p); err == nil {
			s.stored, err = s.lastEntry(p)
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return s, nil
}

// lastEntry returns the last entry that the store holds. A read-only store does without a damaged row for that, if its last mark
// has a term. The marks are in other files. A store that is in use reports the damage, so that it is replaced.
func (s *Store) lastEntry(r pebble.Reader) (Point, error) {
	applied, damage := readApplied(r)
	if !s.readOnly || !IsDamage(damage) {
		return applied, damage
	}
	marks, err := r.NewIter(&pebble.IterOptions{LowerBound: []byte{markRow}, UpperBound: []byte{markRow + 1}})
	if err != nil {
		return Point{}, damage
	}
	defer marks.Close()
	if !marks.Last() {
		return Point{}, damage
	}
	row, err := marks.ValueAndErr()
	in := wal.NewCursor(row)
	in.Number() // This is the age.
	if term := in.Number(); err == nil && term != 0 {
		return Point{Index: positionIn(marks.Key()).index() - 1, Term: term}, nil
	}
	return Point{}, damage
}

// checkSequenceReadOnly is checkSequence without a write, and without a look at any table's file.
// A reader would otherwise see only the rows whose numbers a compaction has cleared, which are of no one time.
func checkSequenceReadOnly(p *pebble.DB) error {
	const firstSequence = 10 // This is Pebble's first sequence number.
	if nextSequence(p) <= firstSequence && p.Metrics().Total().TablesCount > 0 {
		return corrupt("its manifest is cut short")
	}
	return nil
}

// nextSequence is the sequence number below which rows are visible, in a database that has no snapshot.
func nextSequence(p *pebble.DB) pebble.SeqNum {
	snapshot := p.NewSnapshot()
	defer snapshot.Close()
	return p.Metrics().Snapshots.EarliestSeqNum
}

// locklessFS lets Pebble do without its lock file. The node has locked the whole data directory,
// and a reader that made that file could keep a store from being deleted.
type locklessFS struct{ vfs.FS }

func (locklessFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
