package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// Snapshot is a store as of its last checkpoint. It gives another store only the rows that that one lacks.
type Snapshot struct {
	Point
	store    *Store
	snapshot *pebble.Snapshot
	since    uint64
	spans    []span // still to be read
	// The rows with a position have been read up to these.
	contents, records position
	swept             position
}

type span struct{ from, to []byte }

// Snapshot prepares the rows that were written after the entry at an index.
func (s *Store) Snapshot(since uint64) (*Snapshot, error) {
	snap := &Snapshot{store: s, since: since}
	err := s.db.use(func(p *pebble.DB) (err error) {
		snap.snapshot = p.NewSnapshot()
		s.db.snapshots.Store(snap.snapshot, nil)
		if snap.swept, err = getPosition(snap.snapshot, sweptRow); err == nil {
			snap.Point, err = readApplied(snap.snapshot)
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
	err := s.store.db.use(func(*pebble.DB) error {
		switch {
		case s.contents < end:
			return s.nextContents(&f, end)
		case s.records < end:
			return s.nextRecords(&f, end)
		}
		return s.nextNamed(&f)
	})
	return f.rows, err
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
		case rows == copied:
			f.add(bytes.Clone(rows.Key()), bytes.Clone(row))
		default:
			err = s.store.readPointed(rows.Key(), row, everything, func(at position, request []byte) { f.add(at.key(contentsRow), request) })
		}
		rows.Next()
	}
	return err
}

func (s *Snapshot) nextRecords(f *frame, end position) error {
	err := scan(s.snapshot, s.records.key(recordsRow), end.key(recordsRow), func(key, row []byte) error {
		if f.room <= 0 {
			end = positionIn(key)
			return errStop
		}
		f.add(bytes.Clone(key), bytes.Clone(row))
		s.records = positionIn(key) + chunkRecords
		return nil
	})
	if err == nil {
		s.records = end
	}
	return err
}

func (s *Snapshot) nextNamed(f *frame) error {
	span := s.spans[0]
	s.spans = s.spans[1:]
	return scan(s.snapshot, span.from, span.to, func(key, value []byte) error {
		switch {
		case f.room <= 0:
			span.from = bytes.Clone(key)
			s.spans = slices.Insert(s.spans, 0, span)
			return errStop
		case wal.NewCursor(value).Number() > s.since:
			f.add(bytes.Clone(key), bytes.Clone(value))
		default:
			f.room -= len(key)
		}
		return nil
	})
}

// changes reports whether a row is of a kind that later entries overwrite.
func changes(key []byte) bool { return key[0] == objectRow || key[0] == valueRow }

// Close releases the snapshot.
func (s *Snapshot) Close() {
	_ = s.store.db.use(func(*pebble.DB) error {
		s.store.db.snapshots.Delete(s.snapshot)
		return s.snapshot.Close()
	})
}

// ErrBadRow means that a peer sent a row that no store holds.
var ErrBadRow = errors.New("malformed row")

// Import brings a store up to another's snapshot. No entry may be applied meanwhile, and none may
// wait for a checkpoint. Until Finish returns, the store is still exactly as of its old entry.
type Import struct {
	store   *Store
	pending []*pb.Transfer_Row // the rows that change, which go in together at the end
	marks   []uint64           // an entry for each frame of records, so that a retention sweeps them in steps
	// progress has been made by sources up to the newest, whose retention may have dropped what an older one needs.
	progress *pb.Progress
	newest   uint64
	swept    []position // by each source
}

// Import starts an import.
func (s *Store) Import() *Import { return &Import{store: s} }

// Progress is what the next source may skip. It is nil at first.
func (im *Import) Progress() *pb.Progress {
	if im == nil {
		return nil
	}
	return im.progress
}

// Restart forgets what only the last source's snapshot could complete.
func (im *Import) Restart() { im.pending = nil }

// Took notes the progress, which may be nil, of a source whose snapshot is at an index.
func (im *Import) Took(p *pb.Progress, index uint64) {
	if swept := position(p.GetSwept()); p != nil && !slices.Contains(im.swept, swept) {
		im.swept = append(im.swept, swept)
	}
	if p.GetContents() > im.progress.GetContents() || p.GetRecords() > im.progress.GetRecords() {
		im.progress, im.newest = p, max(im.newest, index)
	}
}

// ErrBehind means that the rows of an import are from a later entry than the one at which it was to end.
var ErrBehind = errors.New("its store is behind that of an earlier source")

// Add takes the result of one Snapshot.Next.
func (im *Import) Add(rows []*pb.Transfer_Row) error {
	var facts []*pb.Transfer_Row
	index, stored := newIndex(im.store.seed), im.store.Stored().Index
	for _, row := range rows {
		switch {
		case len(row.Key) > 0 && changes(row.Key):
			im.pending = append(im.pending, row)
			continue
		case len(row.Key) != len(position(0).key(0)) || row.Key[0] != recordsRow && row.Key[0] != contentsRow:
			return ErrBadRow
		case positionIn(row.Key).index() <= stored: // as from a backup, which has all
			continue
		case row.Key[0] == recordsRow:
			err := eachRecord(row.Key, row.Value, func(r *Found) { index.add(&r.Statement, r.Object, proof.Locate(r.Object), r.position) })
			if err != nil {
				return fmt.Errorf("%w: %w", ErrBadRow, err)
			}
		}
		facts = append(facts, row)
	}
	if len(facts) > 0 && facts[0].Key[0] == recordsRow {
		im.marks = append(im.marks, positionIn(facts[0].Key).index())
	}
	return im.store.db.write(0, false, func(_ *pebble.DB, b *pebble.Batch) error {
		index.writeTo(b)
		return setAll(b, facts)
	})
}

// Finish makes the store durable as of the snapshot's entry.
func (im *Import) Finish(at Point) error {
	if at.Index < im.newest {
		return ErrBehind
	}
	err := im.store.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
		// An empty store has no contents of its own to drop. Sweeping all that it has copied would only hold up what is new.
		var swept position
		if im.store.Stored().Index == 0 && len(im.swept) > 0 {
			swept = slices.Min(im.swept)
			setPosition(b, sweptRow, swept)
		}
		for _, index := range append(im.marks, at.Index) {
			if firstOf(index+1) > swept || index == at.Index {
				im.store.writeMark(b, index)
			}
		}
		return setAll(b, append(im.pending, &pb.Transfer_Row{Key: []byte{appliedRow}, Value: at.encode()}))
	})
	if err != nil {
		return err
	}
	return im.store.load()
}

func setAll(b *pebble.Batch, rows []*pb.Transfer_Row) (err error) {
	for _, row := range rows {
		err = errors.Join(err, b.Set(row.Key, row.Value, nil))
	}
	return err
}
