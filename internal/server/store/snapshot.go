package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Snapshot is a store as of its last checkpoint. It gives another store only the rows that that one lacks.
type Snapshot struct {
	Point
	store    *Store
	snapshot *pebble.Snapshot
	log      *wal.Scanner
	since    uint64
	summary  summary
	spans    []span // These are still to be read.
	// heads names the objects to read before the spans, which then leave out all heads (changed_heads.go).
	heads []string
	// The rows with a position have been read up to these.
	contents, records position
	swept             position
	corrected         []*pb.Transfer_Row // Correct has confirmed these records, to get past their contents.
	correctedTo       position           // The next record after those is here.
	// PastDamage makes Next give a placeholder for contents that it can't read, where it would fail.
	PastDamage bool
}

type span struct{ from, to []byte }

// Snapshot prepares the rows that were written after the entry at an index.
func (s *Store) Snapshot(since uint64) (*Snapshot, error) {
	snap := &Snapshot{store: s, log: s.log.Scanner(), since: since}
	err := s.db.use(func(p *pebble.DB) (err error) {
		snap.snapshot = p.NewSnapshot()
		s.db.snapshots.Store(snap.snapshot, nil)
		snap.summary = readSummary(snap.snapshot)
		// That row shares a block with the first heads. Without it the asker only sweeps more than it must.
		if snap.swept, err = getPosition(snap.snapshot, sweptRow); err == nil || IsDamage(err) {
			snap.Point, err = s.lastEntry(snap.snapshot)
		}
		return err
	})
	if err != nil {
		snap.Close()
		return nil, err
	}
	if snap.Index > since {
		snap.contents, snap.records = firstOf(since+1), firstOf(since+1)
		snap.spans = []span{{[]byte{objectRow}, []byte{objectRow + 1}}, {[]byte{valueRow}, []byte{valueRow + 1}}}
	}
	return snap, nil
}

// Skip leaves out what the asker has had from other sources.
func (s *Snapshot) Skip(p *pb.Progress) {
	s.contents, s.records = max(s.contents, position(p.GetContents()).chunk()), max(s.records, position(p.GetRecords()).chunk())
}

// Progress is what another source may skip, once the asker has all rows so far.
func (s *Snapshot) Progress() *pb.Progress {
	return &pb.Progress{Contents: uint64(s.contents), Records: uint64(s.records), Swept: uint64(s.swept)}
}

// Done reports whether all rows have been read.
func (s *Snapshot) Done() bool { return len(s.spans) == 0 }

// frame gathers rows until it has no room.
type frame struct {
	rows []*pb.Transfer_Row
	room int
}

func (f *frame) add(key, value []byte) {
	f.rows, f.room = append(f.rows, &pb.Transfer_Row{Key: key, Value: value}), f.room-len(key)-len(value)
}

// Next returns the wanted ones among about size bytes of rows. With an error come the rows before it, which are good.
func (s *Snapshot) Next(size int) ([]*pb.Transfer_Row, error) {
	f, end := frame{room: size}, firstOf(s.Index+1)
	s.log.Limit(size)
	var doubted []position
	err := s.store.db.use(func(p *pebble.DB) (err error) {
		switch {
		case s.contents < end:
			doubted, err = s.nextContentsOrLost(p, &f, end)
			return err
		case s.records < end:
			return s.nextRecords(&f, end)
		case len(s.heads) > 0:
			return s.nextHeads(&f)
		}
		return s.nextNamed(&f)
	})
	for _, at := range doubted { // Where a look-up meets damage, it can't tell whether a retention has dropped the contents.
		if s.store.sweptAway(at, s.swept) {
			f.rows = slices.DeleteFunc(f.rows, func(row *pb.Transfer_Row) bool { return positionIn(row.Key) == at })
		}
	}
	return f.rows, err
}

// nextContentsOrLost is nextContents. If that fails on damage and may go past it, the next chunk is read receipt by receipt.
func (s *Snapshot) nextContentsOrLost(p *pebble.DB, f *frame, end position) (doubted []position, err error) {
	if err = s.nextContents(f, end); !s.PastDamage || !IsDamage(err) {
		return nil, err
	}
	f.rows = slices.DeleteFunc(f.rows, func(row *pb.Transfer_Row) bool { return positionIn(row.Key) >= s.contents })
	next := end
	reached, err := s.scanRecords(s.contents, end, func(key, row []byte) (err error) {
		next = positionIn(key) + chunkRecords
		doubted, err = s.readChunkOrLost(p, key, row, func(at position, contents []byte) { f.add(at.key(contentsRow), contents) })
		return cmp.Or(err, errStop)
	})
	if err == nil {
		s.contents = next
	} else if next == end { // It is the first record that can't be read, and no contents come before that.
		s.contents = reached
	}
	return doubted, err
}

// nextContents reads whole chunks, in order, whether they are in Pebble or in the log. Pointers mean nothing on another node.
func (s *Snapshot) nextContents(f *frame, end position) (err error) {
	var kinds [2]*pebble.Iterator
	for i, row := range [...]byte{contentsRow, pointersRow} {
		if kinds[i], err = s.snapshot.NewIter(&pebble.IterOptions{LowerBound: s.contents.key(row), UpperBound: end.key(row)}); err != nil {
			return err
		}
		defer kinds[i].Close()
		kinds[i].First()
	}
	copied, pointed := kinds[0], kinds[1]
	at := func(rows *pebble.Iterator) position {
		if !rows.Valid() {
			return end
		}
		return positionIn(rows.Key()).chunk()
	}
	for err == nil {
		if err := errors.Join(copied.Error(), pointed.Error()); err != nil {
			return err
		}
		next := min(at(copied), at(pointed))
		if moved := next > s.contents; next == end || moved && f.room <= 0 {
			s.contents = next
			return nil
		}
		rows := pointed
		if s.contents = next; at(copied) == next {
			rows = copied
		}
		var row []byte
		switch row, err = rows.ValueAndErr(); {
		case err != nil:
			return err
		case rows == copied && isPlaceholder(row):
			return lostAt(next)
		case rows == copied:
			f.add(bytes.Clone(rows.Key()), bytes.Clone(row))
		default:
			err = readPointed(s.log, rows.Key(), row, everything, func(at position, request []byte) { f.add(at.key(contentsRow), request) })
		}
		rows.Next()
	}
	return err
}

func (s *Snapshot) nextRecords(f *frame, end position) error {
	reached, err := s.scanRecords(s.records, end, func(key, row []byte) error {
		if f.room <= 0 {
			end = positionIn(key)
			return errStop
		}
		f.add(bytes.Clone(key), bytes.Clone(row))
		return nil
	})
	if s.records = end; err != nil {
		s.records = reached
	}
	return err
}

// scanRecords is scan for the rows of records. Pebble reads ahead into tables that begin later, so damage there can end a scan early.
// It then goes on in shorter ranges, and fails only if the very next row can't be read. It returns how far it has come.
func (s *Snapshot) scanRecords(from, end position, visit func(key, row []byte) error) (position, error) {
	for span := end - from; from < end; {
		limit, ended := from+min(span, end-from), false
		err := scan(s.snapshot, from.key(recordsRow), limit.key(recordsRow), func(key, row []byte) error {
			err := visit(key, row)
			from, ended = positionIn(key)+chunkRecords, err != nil
			return err
		})
		switch {
		case ended, err != nil && (!IsDamage(err) || span == chunkRecords):
			return from, err
		case err != nil:
			span = chunkRecords
		default:
			from, span = limit, 2*span
		}
	}
	return from, nil
}

func (s *Snapshot) nextNamed(f *frame) error {
	span := s.spans[0]
	s.spans = s.spans[1:]
	var last []byte
	err := scanNamed(s.snapshot, span.from, span.to, func(key, value []byte) error {
		switch {
		case f.room <= 0:
			span.from = bytes.Clone(key)
			s.spans = slices.Insert(s.spans, 0, span)
			return errStop
		case modifiedIn(value) > s.since:
			f.add(bytes.Clone(key), bytes.Clone(value))
		default:
			f.room -= len(key)
		}
		last = append(last[:0], key...)
		return nil
	})
	if err != nil { // The snapshot must not pass for done.
		if last != nil {
			span.from = keyAfter(last)
		}
		s.spans = slices.Insert(s.spans, 0, span)
	}
	return err
}

// Close releases the snapshot.
func (s *Snapshot) Close() {
	s.log.Close()
	_ = s.store.db.use(func(*pebble.DB) error {
		s.store.db.snapshots.Delete(s.snapshot)
		return s.snapshot.Close()
	})
}

// SkipToNamed leaves out the rows with a position.
func (s *Snapshot) SkipToNamed() { s.contents, s.records = firstOf(s.Index+1), firstOf(s.Index+1) }

// AtNamed reports whether all rows with a position have been read.
func (s *Snapshot) AtNamed() bool { return min(s.contents, s.records) >= firstOf(s.Index+1) }

// SkipToValues leaves out all other rows.
func (s *Snapshot) SkipToValues() {
	s.SkipToNamed()
	s.spans = slices.DeleteFunc(s.spans, func(left span) bool { return left.from[0] != valueRow })
}
