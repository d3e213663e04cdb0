package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Size estimates what the store takes on disk, with its part of the log, in bytes. It never waits for Pebble.
func (s *Store) Size() int64 { return max(s.db.tables.bytes.Load(), 0) + s.log.Size() }

// tableTotals follows the tables that are in use through Pebble's events. A list of them takes long,
// and Pebble's own metrics wait for any write of the manifest.
type tableTotals struct{ count, bytes atomic.Int64 }

// add counts some tables in, with a sign of 1, or out, with -1.
func (t *tableTotals) add(sign int64, tables ...pebble.TableInfo) {
	for i := range tables {
		t.count.Add(sign)
		t.bytes.Add(sign * int64(tables[i].Size))
	}
}

func (t *tableTotals) listener() pebble.EventListener {
	return pebble.EventListener{
		FlushEnd: func(info pebble.FlushInfo) {
			if info.Err == nil && !info.Ingest {
				t.add(1, info.Output...)
			}
		},
		TableIngested: func(info pebble.TableIngestInfo) {
			for i := 0; i < len(info.Tables) && info.Err == nil; i++ {
				t.add(1, info.Tables[i].TableInfo)
			}
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if info.Err != nil {
				return
			}
			t.add(1, info.Output.Tables...)
			for _, level := range info.Input {
				t.add(-1, level.Tables...)
			}
		},
	}
}

// listTables returns the tables of all levels, in the order of their first keys, and puts the totals right.
func (d *db) listTables(p *pebble.DB) ([]*pebble.SSTableInfo, error) {
	count, size := d.tables.count.Load(), d.tables.bytes.Load()
	levels, err := p.SSTables()
	if err != nil {
		return nil, err
	}
	tables := byFirstKey(levels)
	for _, table := range tables {
		size -= int64(table.Size)
	}
	d.tables.count.Add(int64(len(tables)) - count)
	d.tables.bytes.Add(-size)
	return tables, nil
}

func byFirstKey(levels [][]pebble.SSTableInfo) (tables []*pebble.SSTableInfo) {
	for _, level := range levels {
		for i := range level {
			tables = append(tables, &level[i])
		}
	}
	slices.SortStableFunc(tables, func(a, b *pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	return tables
}

// keyAtSize returns about how far the rows of one kind reach that follow a key, and take some bytes in tables.
func keyAtSize(p *pebble.DB, from []byte, size uint64) ([]byte, error) {
	end := []byte{from[0] + 1}
	levels, err := p.SSTables(pebble.WithKeyRangeFilter(from, end), pebble.WithApproximateSpanBytes())
	for _, table := range byFirstKey(levels) {
		if table.ApproximateSpanBytes > size {
			return table.Smallest.UserKey, nil
		}
		size -= table.ApproximateSpanBytes
	}
	return end, err
}

// LeftoverBytes estimates what the contents take that copies have left beyond the store's last entry.
func (s *Store) LeftoverBytes() int64 {
	var size uint64
	from := firstOf(s.Stored().Index + 1).key(contentsRow)
	_ = s.db.use(func(p *pebble.DB) (err error) { // Those whose size can't be read count for nothing.
		size, err = bytesBetween(p, from, []byte{contentsRow + 1})
		return err
	})
	return int64(size)
}

// bytesBetween estimates what the rows from one key through another take in tables.
// Pebble's EstimateDiskUsage would race with its compactions, over the sums that both cache.
func bytesBetween(p *pebble.DB, first, last []byte) (size uint64, _ error) {
	levels, err := p.SSTables(pebble.WithKeyRangeFilter(first, keyAfter(last)), pebble.WithApproximateSpanBytes())
	for _, level := range levels {
		for i := range level {
			size += level[i].ApproximateSpanBytes
		}
	}
	return size, err
}
