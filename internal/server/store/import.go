package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ErrBadRow means that a peer sent a row that no store holds.
var ErrBadRow = errors.New("malformed row")

// Import brings a store up to another's snapshot. No entry may be applied meanwhile, and none may
// wait for a checkpoint. Until Finish returns, the store is still exactly as of its old entry.
type Import struct {
	store    *Store
	pending  []*pb.Transfer_Row // These are the rows that change. They are written together at the end.
	marks    []uint64           // There is one for each frame of records, so that a retention sweeps them in steps.
	gathered gatherer           // No other row needs these contents before Finish.
	progress *pb.Progress
	swept    []position // This says how far each source has swept.
	// amidLeftovers says that it began in an empty store, but for contents that an earlier copy had brought.
	amidLeftovers bool
	*sources
}

// sources says whose rows an import may end with. A later source may have dropped what an earlier one needs (lending.go).
type sources struct {
	newest uint64   // This is the index of the latest source that has made progress.
	next   *sources // These are the sources of the store's next import, which overwrites this one's rows.
}

// Import starts an import.
func (s *Store) Import() *Import {
	im := &Import{store: s, sources: new(sources), gathered: gatherer{db: s.db}}
	im.amidLeftovers = s.Stored().Index == 0 && s.HasLeftovers()
	if s.lastImport != nil {
		s.lastImport.next = im.sources
	}
	s.lastImport = im.sources
	return im
}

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
	var contents, records []*pb.Transfer_Row
	index, stored := newIndex(im.store.seed), im.store.Stored().Index
	for _, row := range rows {
		switch {
		case len(row.Key) > 0 && changes(row.Key):
			im.pending = append(im.pending, row)
		case !isPositioned(row, recordsRow) && !isPositioned(row, contentsRow):
			return ErrBadRow
		case positionIn(row.Key).index() <= stored: // The store has this row already. A backup, for one, sends all rows.
		case row.Key[0] == contentsRow:
			contents = append(contents, row)
		default:
			records = append(records, row)
			err := eachRecord(row.Key, row.Value, index.addFound)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrBadRow, err)
			}
		}
	}
	if len(records) > 0 {
		im.marks = append(im.marks, positionIn(records[0].Key).index())
	}
	return im.store.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
		index.writeTo(b)
		for _, row := range contents {
			if err := im.gathered.add(p, b, row); err != nil {
				return err
			}
		}
		return setAll(b, records)
	})
}

// Finish makes the store durable as of the snapshot's entry.
func (im *Import) Finish(at Point) error {
	for from := im.sources; from != nil; from = from.next {
		if at.Index < from.newest {
			return ErrBehind
		}
	}
	im.store.changedHeads.forget()
	err := im.store.db.write(0, true, func(p *pebble.DB, b *pebble.Batch) error {
		if err := im.gathered.write(p, b); err != nil {
			return err
		}
		// An empty store has no contents of its own to drop. Sweeping all that it has copied would only hold up what is new.
		// But the sources may have dropped what other copies have brought, and only a sweep from the start finds that.
		var swept position
		if alone := !im.amidLeftovers && im.next == nil; alone && im.store.Stored().Index == 0 && len(im.swept) > 0 {
			// A parent goes on sweeping after a split, at positions that its child will use for other entries.
			swept = min(slices.Min(im.swept), firstOf(at.Index+1))
			setPosition(b, sweptRow, swept)
		}
		for _, index := range im.marks {
			if firstOf(index+1) > swept && index < at.Index {
				im.store.writeMark(b, Point{Index: index})
			}
		}
		im.store.writeMark(b, at)
		setApplied(b, at, setNamed(b, im.store.summary, im.pending))
		return nil
	})
	if err != nil {
		return err
	}
	return im.store.reload(im.pending)
}

func setAll(b *pebble.Batch, rows []*pb.Transfer_Row) (err error) {
	for _, row := range rows {
		err = errors.Join(err, b.Set(row.Key, row.Value, nil))
	}
	return err
}

// Flush writes the rows that the import holds in memory, so that the disk's free space accounts for them.
func (im *Import) Flush() error { return im.store.db.write(0, true, im.gathered.write) }

// HasLeftovers reports whether copies have left contents beyond the store's last entry.
func (s *Store) HasLeftovers() (found bool) {
	from := firstOf(s.Stored().Index + 1).key(contentsRow)
	_ = s.db.use(func(p *pebble.DB) error { // What can't be read is left to the scrub.
		return scan(p, from, []byte{contentsRow + 1}, func(_, _ []byte) error {
			found = true
			return errStop
		})
	})
	return found
}

// Abandon deletes the contents that copies have brought beyond the store's last entry, and gives back their space.
// The progress of every import is void afterwards.
func (im *Import) Abandon() error {
	s := im.store
	from, to := firstOf(s.Stored().Index+1).key(contentsRow), []byte{contentsRow + 1}
	*im = *s.Import()
	err := s.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error { return b.DeleteRange(from, to, nil) })
	im.amidLeftovers = im.amidLeftovers && err != nil
	if err != nil || s.db.options.DisableAutomaticCompactions {
		return err
	}
	err = s.db.use(func(p *pebble.DB) error { return s.db.compact(p, from, to) })
	if errors.Is(err, pebblefs.ErrPutOff) {
		return nil
	}
	return err
}
