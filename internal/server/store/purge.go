package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// Tables keep a value's earlier versions until a compaction meets them, and after a change of the root key those are keys under the old one.
// So the store then purges its values. It compacts them, reads the tables to see that each value is left only once,
// and waits until all other tables are gone from its directory. Only then does it record the change's revision in a row.

// purging is how far a store is with that.
type purging struct {
	wanted, done atomic.Uint64 // These are revisions of the root key.
	// compacted is the revision for which only stale is left: the files that were not in use after the compaction.
	// Both belong to whoever writes a checkpoint.
	compacted uint64
	stale     []string
}

// WantPurge has the store purge its values. Its last checkpoint must have all keys under the root key of that revision.
func (s *Store) WantPurge(revision uint64) { s.purging.wanted.Store(revision) }

// Purged reports whether no file of the store has had a value from before a revision, since it was last purged.
func (s *Store) Purged(revision uint64) bool { return s.purging.done.Load() >= revision }

func (s *Store) loadPurged(p *pebble.DB) {
	row, _ := get(p, []byte{purgedRow}) // A row that can't be read vouches for nothing.
	s.purging.done.Store(wal.NewCursor(row).Number())
}

// errNotYet ends a step that should be tried again after a while.
var errNotYet = errors.New("it is too early")

// purge must run while no snapshot is open, since that would keep the earlier versions.
func (s *Store) purge() error {
	revision := s.purging.wanted.Load()
	if s.purging.compacted != revision {
		stale, err := s.db.compactValues()
		if err != nil {
			return err
		}
		s.purging.compacted, s.purging.stale = revision, stale
	}
	unused, err := s.db.unusedTables()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(unused, func(name string) bool { return slices.Contains(s.purging.stale, name) }) {
		return errNotYet
	}
	if err := syncDir(s.db.sparing, s.db.dir); err != nil { // A loss of power could otherwise bring them back.
		return err
	}
	err = s.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
		return b.Set([]byte{purgedRow}, binary.AppendUvarint(nil, revision), nil)
	})
	if err == nil {
		s.purging.done.Store(revision)
	}
	return err
}

// compactValues leaves one version of each value in the tables that are in use, and returns all other tables.
func (d *db) compactValues() (unused []string, _ error) {
	kinds := [...]byte{secondValueRow, valueRow}
	var counts [len(kinds)]int
	// A compaction passes over a table that nothing newer overlaps. So each value is written again.
	err := d.write(0, true, func(p *pebble.DB, b *pebble.Batch) (err error) {
		for i := 0; i < len(kinds) && err == nil; i++ {
			err = scan(p, []byte{kinds[i]}, []byte{kinds[i] + 1}, func(key, row []byte) error {
				counts[i]++
				return b.Set(key, row, nil)
			})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	once := true
	err = d.lookUp(func(p *pebble.DB) error {
		for i, kind := range kinds {
			if err := d.compact(p, []byte{kind}, []byte{kind, 0xff}); err != nil {
				return err
			}
			versions, err := d.countVersions(p, kind)
			once = once && err == nil && versions == counts[i] // Another compaction may have replaced a table meanwhile.
		}
		return nil
	})
	switch {
	case errors.Is(err, pebblefs.ErrPutOff), err == nil && !once:
		return nil, errNotYet
	case err != nil:
		return nil, err
	}
	return d.unusedTables()
}

// countVersions counts all that the tables in use hold for the keys of one kind, whether a look-up would see it or not.
func (d *db) countVersions(p *pebble.DB, kind byte) (count int, _ error) {
	from, to := []byte{kind}, []byte{kind + 1}
	names, err := d.tablesFor(p, from, to)
	for i := 0; i < len(names) && err == nil; i++ {
		err = d.readTable(names[i], func(rows sstable.Iterator) error {
			for kv := rows.SeekGE(from, 0); kv != nil && bytes.Compare(kv.K.UserKey, to) < 0; kv = rows.Next() {
				count++
			}
			return rows.Error()
		})
	}
	return count, err
}

// unusedTables lists the tables in the store's directory that it does not read. Some may be a compaction's that is under way.
func (d *db) unusedTables() ([]string, error) {
	if err := d.lookUp(func(p *pebble.DB) error { p.TestOnlyWaitForCleaning(); return nil }); err != nil { // Pebble deletes in the background.
		return nil, err
	}
	names, err := d.sparing.List(d.dir)
	if err != nil {
		return nil, err
	}
	live, err := d.liveTables()
	slices.Sort(live)
	return slices.DeleteFunc(names, func(name string) bool {
		_, used := slices.BinarySearch(live, name)
		return used || !pebblefs.IsTable(name) && !pebblefs.IsKept(name)
	}), err
}
