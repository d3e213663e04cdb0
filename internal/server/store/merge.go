package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
)

// Each checkpoint adds a table for each kind of row whose keys only rise. Pebble rewrites only tables that overlap, so it would keep
// those for ever, however small. Upkeep therefore merges runs of small neighbours. It writes a run's first and last rows again,
// unchanged, and has Pebble compact all that lies between them. journal/merging-tables.md has the costs.

const (
	// smallTable is the size below which a table is worth merging. Pebble's own are about twice as large, or more.
	smallTable = 2 << 20
	// A run has at least minRun tables. The others bound one step, since the next checkpoint waits for it.
	minRun, maxRun, maxRunBytes = 8, 512, 16 << 20
	// A run is this many times as large as its largest table, so a row is rewritten only a few times in its life.
	// For that a table counts as at least leastTable bytes, since fewer cost less than the file does.
	runGrowth, leastTable = 4, 16 << 10
	// The tables are searched for runs once their number has grown by this many, and by this part of it.
	surveyAfter, surveyPart = 32, 16
)

// run is some small tables that follow each other.
type run struct {
	from, through []byte
	size          int64
}

// merging is how far a store is with that. It belongs to whoever writes a checkpoint.
type merging struct {
	runs     []run // The last survey has found these, and they have yet to be merged.
	surveyed int64 // The store had so many tables then.
	fewest   int64 // It has had no fewer since, or this is 0 to have another survey.
}

// dueMerge returns the next step, or nil.
func (s *Store) dueMerge(room int64) func() ([]Chunk, error) {
	m, count := &s.merging, s.db.tables.count.Load()
	m.fewest = min(m.fewest, count)
	switch {
	case s.db.options.DisableAutomaticCompactions:
		return nil
	case len(m.runs) > 0 && m.runs[0].size <= room:
		return only(s.mergeNext)
	case count-m.fewest >= max(surveyAfter, m.fewest/surveyPart):
		return only(func() error { return s.survey(min(room, maxRunBytes)) })
	}
	return nil
}

// survey finds the runs of up to some bytes.
func (s *Store) survey(limit int64) error {
	return s.db.lookUp(func(p *pebble.DB) error {
		tables, err := s.db.listTables(p)
		count := s.db.tables.count.Load()
		s.merging = merging{surveyed: count, fewest: count}
		for _, neighbours := range smallNeighbours(tables) {
			s.merging.runs = append(s.merging.runs, runsIn(neighbours, limit)...)
		}
		return err
	})
}

// smallNeighbours returns the groups of small tables that could share a file, with no large one between, above or below them.
// It leaves out a table that overlaps the next, since Pebble merges those by itself.
func smallNeighbours(tables []*pebble.SSTableInfo) (groups [][]*pebble.SSTableInfo) {
	var largeEnd, groupEnd []byte
	for i, table := range tables {
		first, last := table.Smallest.UserKey, table.Largest.UserKey
		switch {
		case table.Size >= smallTable:
			groupEnd = nil
			if bytes.Compare(last, largeEnd) > 0 {
				largeEnd = last
			}
		case bytes.Compare(first, largeEnd) <= 0:
		case i+1 < len(tables) && bytes.Compare(tables[i+1].Smallest.UserKey, last) <= 0:
		case bytes.Compare(first, groupEnd) < 0:
			groups[len(groups)-1] = append(groups[len(groups)-1], table)
		default:
			groups, groupEnd = append(groups, []*pebble.SSTableInfo{table}), endOfFile(first)
		}
	}
	return groups
}

// runsIn divides such a group into runs of up to some bytes, each as long as it can be, and leaves out the tables that fit in none.
func runsIn(tables []*pebble.SSTableInfo, limit int64) (runs []run) {
	for len(tables) >= minRun {
		var longest run
		var size, counted, largest int64
		length := 1
		for i, table := range tables[:min(len(tables), maxRun)] {
			size += int64(table.Size)
			if size > limit {
				break
			}
			counted += max(int64(table.Size), leastTable)
			largest = max(largest, int64(table.Size))
			if i+1 >= minRun && counted >= runGrowth*largest {
				longest, length = run{tables[0].Smallest.UserKey, table.Largest.UserKey, size}, i+1
			}
		}
		if length > 1 {
			runs = append(runs, longest)
		}
		tables = tables[length:]
	}
	return runs
}

// mergeNext merges one run. One that fails is found again by a later survey.
func (s *Store) mergeNext() error {
	next := s.merging.runs[0]
	s.merging.runs = s.merging.runs[1:]
	first, last, err := s.db.rewriteEnds(next)
	if err != nil || first == nil {
		return err
	}
	err = s.db.lookUp(func(p *pebble.DB) error { return s.db.compactAsOne(p, first, keyAfter(last)) })
	if errors.Is(err, pebblefs.ErrPutOff) {
		return errNotYet
	}
	if len(s.merging.runs) == 0 && s.db.tables.count.Load() < s.merging.surveyed { // The new tables may form runs in their turn.
		s.merging.fewest = 0
	}
	return err
}

// rewriteEnds writes the first and last rows of a run again, and returns their keys, or nil if it has none left.
// It reads all rows between them too, since a compaction that meets damage stops the store's checkpoints.
func (d *db) rewriteEnds(r run) (first, last []byte, _ error) {
	err := d.write(0, true, func(p *pebble.DB, b *pebble.Batch) error {
		var lastRow []byte
		read := 0
		err := scan(p, r.from, keyAfter(r.through), func(key, row []byte) error {
			read += len(row)
			if read > 2*maxRunBytes { // An evacuation has put contents there since the survey.
				return errStop
			}
			last, lastRow = append(last[:0], key...), append(lastRow[:0], row...)
			if first != nil {
				return nil
			}
			first = bytes.Clone(key)
			return b.Set(key, row, nil)
		})
		if err != nil || first == nil {
			return err
		}
		return b.Set(last, lastRow, nil)
	})
	return first, last, err
}
