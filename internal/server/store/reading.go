package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Reading is one pass over all of a store, from its start. It is a scrub of its own, which then reads each table from the disk,
// since Pebble's cache may hide damage there.
type Reading struct {
	rows     scrubber
	rowsRead bool
	tables   []string // These have yet to be read, once the rows have been.
}

// BeginReading starts a Reading, which belongs to one goroutine.
func (s *Store) BeginReading() *Reading {
	r := &Reading{rows: scrubber{db: s.db, log: s.log}}
	r.rows.scrubbed.Store(new(scrubPlace)) // The place that the store has saved is its own scrub's.
	return r
}

// Step is like Scrub, but reads a whole table at once.
func (r *Reading) Step(size int) (step Scrubbed, err error) {
	d := r.rows.db
	if !r.rowsRead {
		if step, err = r.rows.Scrub(size); step.Finished && err == nil {
			r.tables, err = d.liveTables()
			r.rowsRead, step.Finished = true, len(r.tables) == 0
		}
		return step, err
	}
	name := r.tables[0]
	r.tables = r.tables[1:]
	step.Finished = len(r.tables) == 0
	failure := d.lookUp(func(*pebble.DB) error { return d.withTable(name, (*sstable.Reader).ValidateBlockChecksums) })
	if failure == nil {
		return step, nil
	}
	if live, err := d.liveTables(); err == nil && !slices.Contains(live, name) { // A compaction has replaced it.
		return step, nil
	}
	return step, failure
}

func (d *db) liveTables() (names []string, err error) {
	err = d.lookUp(func(p *pebble.DB) error {
		levels, err := p.SSTables()
		for _, table := range slices.Concat(levels...) {
			names = append(names, table.BackingSSTNum.String()+".sst")
		}
		return err
	})
	return names, err
}
