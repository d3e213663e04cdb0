package store

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// One damaged block hides every row in its range of keys, including those of other tables. A row of records only ever loses
// records that nobody needs, so it may be taken from any table. A salvage reads each table alone, around its damage.

// Scavenge takes a snapshot past the damaged records that have stopped it, or through about size bytes of what is left among them.
// Unlike Next, it may leave rows out. It does not move if the records are not damaged.
func (s *Snapshot) Scavenge(size int) ([]*pb.Transfer_Row, error) {
	end, next := firstOf(s.Index+1), &s.records
	if s.contents < end { // Only their receipts lead past contents that are damaged as well, one chunk at a time.
		next, size = &s.contents, 1
	}
	var f frame
	err := s.store.db.use(func(p *pebble.DB) error {
		to, err := pastDamage(*next, end, func(at position) error {
			return scan(s.snapshot, at.key(recordsRow), (at + chunkRecords).key(recordsRow), func(_, _ []byte) error { return errStop })
		})
		if err != nil || to == *next {
			return err
		}
		records, to, err := s.store.db.recordsInTables(p, *next, to, size)
		for _, row := range records {
			if next == &s.records {
				f.add(row.Key, row.Value)
			} else if err == nil {
				_, err = s.readChunkOrLost(p, row.Key, row.Value, func(at position, contents []byte) { f.add(at.key(contentsRow), contents) })
			}
		}
		if err == nil {
			*next = to
		}
		return err
	})
	return f.rows, err
}

// pastDamage returns the first chunk, from one on, at which a read does not meet the damage that it meets there.
// An error names its block, and a block has one range of keys. So a search can't pass over a good block between two bad ones.
func pastDamage(from, end position, read func(position) error) (position, error) {
	damage := read(from)
	if from >= end || !IsDamage(damage) {
		return from, damage
	}
	chunks := sort.Search(int((end-from)/chunkRecords), func(n int) bool {
		err := read(from + position(n)*chunkRecords)
		return n > 0 && (err == nil || err.Error() != damage.Error())
	})
	return from + position(chunks)*chunkRecords, nil
}

// recordsInTables returns the rows of records that any table can read in a range, in order.
// It brings the end of the range nearer once a table has given about size bytes.
func (d *db) recordsInTables(p *pebble.DB, from, to position, size int) (rows []*pb.Transfer_Row, end position, _ error) {
	names, err := d.tablesFor(p, from.key(recordsRow), to.key(recordsRow))
	if err != nil {
		return nil, from, err
	}
	found := map[position][]byte{}
	for _, name := range names {
		room := size
		err := d.readTable(name, func(table sstable.Iterator) error {
			return readAroundDamage(table, from, to, func(at position, row []byte) (more bool) {
				found[at] = bytes.Clone(row)
				if room -= len(row); room <= 0 {
					to = at + chunkRecords
				}
				return room > 0
			})
		})
		if err != nil && !IsDamage(err) {
			return nil, from, err
		}
	}
	for _, at := range slices.Sorted(maps.Keys(found)) {
		if at >= to || size <= 0 {
			return rows, min(at, to), nil
		}
		rows, size = append(rows, &pb.Transfer_Row{Key: at.key(recordsRow), Value: found[at]}), size-len(found[at])
	}
	return rows, to, nil
}

// readAroundDamage visits the rows of records that one table has intact in a range, while visit returns true.
func readAroundDamage(table sstable.Iterator, from, to position, visit func(position, []byte) bool) (err error) {
	for limit := to.key(recordsRow); from < to && err == nil; {
		for kv := table.SeekGE(from.key(recordsRow), 0); kv != nil; kv = table.Next() {
			if bytes.Compare(kv.K.UserKey, limit) >= 0 {
				return nil
			}
			at, kind := positionIn(kv.K.UserKey), kv.Kind()
			if at < from || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
				continue
			}
			row, _, err := kv.Value(nil)
			if from = at + chunkRecords; err == nil && !visit(at, row) {
				return nil
			}
		}
		if table.Error() == nil {
			return nil
		}
		var next position
		next, err = pastDamage(from, to, func(at position) error {
			table.SeekGE(at.key(recordsRow), 0)
			return table.Error()
		})
		from = max(next, from+chunkRecords)
	}
	return err
}

// MergeScavenged puts together frames that may each lack rows, such as the answers to Scavenge, for a copy of one that ends at an index and has got so far.
// The result goes as far as the answer that ends first, since that store may be able to read on. Its Hole is nil unless it is of records.
func MergeScavenged(answers []*pb.Transfer, reached *pb.Progress, index uint64) (rows []*pb.Transfer_Row, next *pb.Progress, hole *pb.Hole) {
	next, byKey := reached, map[string]*pb.Transfer_Row{}
	for _, answer := range answers {
		more, got := borrowed(answer, reached, index)
		if !Advances(got, reached) {
			continue
		}
		if next == reached || Advances(next, got) {
			next = got
		}
		for _, row := range more {
			if had := byKey[string(row.Key)]; had == nil || had.Key[0] == contentsRow && isPlaceholder(had.Value) {
				byKey[string(row.Key)] = row
			}
		}
	}
	end := next.GetContents()
	if next.GetRecords() > reached.GetRecords() {
		hole = &pb.Hole{From: reached.GetRecords(), To: min(next.Records, uint64(firstOf(index+1)))}
		end = hole.To
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if row := byKey[key]; uint64(positionIn(row.Key)) < end {
			rows = append(rows, row)
		}
	}
	return rows, next, hole
}

// Advances reports whether one progress is beyond another.
func Advances(p, beyond *pb.Progress) bool {
	return p.GetContents() > beyond.GetContents() || p.GetRecords() > beyond.GetRecords()
}
