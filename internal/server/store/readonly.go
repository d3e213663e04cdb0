package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// OpenReadOnly opens a store for snapshots, scrubs and Contents only. It writes nothing and pins nothing, so it works on
// a read-only disk. It also reads as little as it can, so it opens many a store that Open finds damaged.
func OpenReadOnly(c Config) (*Store, error) {
	d, err := openMended(c)
	if err != nil {
		return nil, err
	}
	s := newStore(d, c, true)
	s.maxObjects = 0 // No checkpoint would ever empty its cache.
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

// openMended opens a store's database for reading.
func openMended(c Config) (*db, error) {
	files := pebblefs.Mend(c.FS, true)
	d, err := openThrough(files, c)
	if err != nil && files.WentOn {
		return openThrough(pebblefs.Mend(c.FS, false), c)
	}
	return d, err
}

func openThrough(m *pebblefs.Mended, c Config) (*db, error) {
	tune := c.Tune
	c.FS, c.Tune = m, func(o *pebble.Options) {
		if tune != nil {
			tune(o)
		}
		o.ReadOnly, o.DisableConsistencyCheck, o.DisableAutomaticCompactions = true, true, true
	}
	d, err := openDB(c)
	if err != nil || !m.WentOn && !m.Unflipped {
		return d, err
	}
	if err := d.use(func(p *pebble.DB) error { return d.confirmTables(p, m.Unflipped) }); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// confirmTables fails unless each table that the manifest lists is there, with the size that it gives, and if wanted with those keys.
func (d *db) confirmTables(p *pebble.DB, keys bool) error {
	levels, err := p.SSTables()
	if err != nil {
		return err
	}
	next := nextSequence(p)
	for _, table := range slices.Concat(levels...) {
		name := table.BackingSSTNum.String() + ".sst"
		file, err := d.options.FS.Stat(d.options.FS.PathJoin(d.dir, name))
		if err != nil {
			return err
		}
		mismatch := corrupt(name + " is not as its mended manifest says")
		if uint64(file.Size()) != table.Size || table.LargestSeqNum >= next {
			return mismatch
		}
		if !keys {
			continue
		}
		err = d.readTable(name, func(rows sstable.Iterator) error {
			if kv := rows.First(); kv != nil && bytes.Compare(kv.K.UserKey, table.Smallest.UserKey) < 0 || rows.Error() != nil {
				return cmp.Or(rows.Error(), mismatch)
			}
			if kv := rows.Last(); kv != nil && bytes.Compare(kv.K.UserKey, table.Largest.UserKey) > 0 {
				return mismatch
			}
			return rows.Error()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkAgainstCopy is checkManifest for a store that has yet to be opened. A manifest that is shorter than its copy is damaged
// only if the copy leads to later rows, and has their tables.
func checkAgainstCopy(c Config, files vfs.FS, names []string) error {
	reach := func(goOn bool) pebble.SeqNum {
		d, err := openThrough(pebblefs.Mend(c.FS, goOn), c)
		if err != nil {
			return 0
		}
		defer func() { _ = d.close() }() // It is only read.
		return nextSequence(d.pebble)
	}
	err := pebblefs.CheckManifest(files, c.Dir, names)
	if errors.Is(err, pebblefs.ErrShorterThanCopy) && reach(true) <= reach(false) {
		return nil
	}
	return err
}
