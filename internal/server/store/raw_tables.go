package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
)

// A look-up goes through every table whose range has its key. So one damaged block of a sweep's deletions can hide nearly
// all older contents. A row of contents never changes, and so it may be taken from any table, whatever lies above that.

// hiddenContents returns what any table has intact at a position, or nil. A retention may have dropped it.
func (d *db) hiddenContents(p *pebble.DB, at position) (placeholder []byte, _ error) {
	key := at.key(contentsRow)
	names, err := d.tablesFor(p, key, keyAfter(key))
	for _, name := range names {
		var row []byte
		err := d.readTable(name, func(rows sstable.Iterator) (err error) {
			for kv := rows.SeekGE(key, 0); kv != nil && bytes.Equal(kv.K.UserKey, key); kv = rows.Next() {
				if kind := kv.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
					row, _, err = kv.Value(nil)
					row = bytes.Clone(row)
					return err
				}
			}
			return rows.Error()
		})
		switch {
		case err != nil && !IsDamage(err):
			return nil, err
		case isPlaceholder(row):
			placeholder = row
		case row != nil:
			return row, nil
		}
	}
	return placeholder, err
}

// tableRanges are the first and last keys of the tables that a store's directory had when they were first needed. A nil key could not be read.
type tableRanges map[string][2][]byte

// tablesFor names the tables that may have a key from one up to another, the oldest first. Pebble lists none if one of them is missing.
func (d *db) tablesFor(p *pebble.DB, from, to []byte) (names []string, _ error) {
	if levels, err := p.SSTables(pebble.WithKeyRangeFilter(from, to)); err == nil {
		for _, table := range slices.Backward(slices.Concat(levels...)) {
			names = append(names, table.BackingSSTNum.String()+".sst")
		}
		return names, nil
	}
	if err := d.readRanges(); err != nil {
		return nil, err
	}
	for name, r := range *d.ranges.Load() {
		if bytes.Compare(r[0], to) < 0 && (r[1] == nil || bytes.Compare(from, r[1]) <= 0) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (d *db) readRanges() error {
	if d.ranges.Load() != nil {
		return nil
	}
	names, err := d.options.FS.List(d.dir)
	if err != nil {
		return err
	}
	ranges := tableRanges{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !pebblefs.IsTable(name) }) {
		var r [2][]byte
		err := d.readTable(name, func(rows sstable.Iterator) error {
			if kv := rows.First(); kv != nil {
				r[0] = bytes.Clone(kv.K.UserKey)
			}
			if kv := rows.Last(); kv != nil {
				r[1] = bytes.Clone(kv.K.UserKey)
			}
			return nil
		})
		if err != nil && !IsDamage(err) {
			return err
		}
		ranges[name] = r
	}
	d.ranges.Store(&ranges)
	return nil
}

// readTable reads one table alone. Its rows include deletions.
func (d *db) readTable(name string, read func(sstable.Iterator) error) error {
	return d.withTable(name, func(table *sstable.Reader) error {
		rows, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		defer rows.Close()
		return read(rows)
	})
}

// withTable opens a table without Pebble's cache.
func (d *db) withTable(name string, use func(*sstable.Reader) error) error {
	file, err := d.options.FS.Open(d.options.FS.PathJoin(d.dir, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer table.Close()
	return use(table)
}
