package store

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A parent has the contents of the objects that it has given to its children, and no receipt of its own ever replaces those.
// It drops them, with or without a retention, once both of these hold:
//
//  1. The end of the split is durable in the store, so no child and no salvage copies them from here any more.
//  2. The node has found that the children lack nothing, after a check. Until then this may be the last copy of something.
//
// It goes through its records once for each split, and keeps those. Where it drops pointers, the segments become sparse.

// These bound one step, in bytes of records and of contents in Pebble.
const splitOffRecords, splitOffContents = 4 << 20, 32 << 20

// splitOff is how far a store is with that. Each hash here is the last that the shard had kept at some time.
type splitOff struct {
	// dropped says that nothing above it is left. It belongs to whoever writes a checkpoint, and is 0 at first.
	dropped uint64
	// The store has found contents above awaited, and may drop those above released. Both are 0 at first.
	awaited, released atomic.Uint64
}

// AwaitsChildren returns the last hash that the shard has kept, if the store waits for ReleaseSplitOff with that.
func (s *Store) AwaitsChildren() (lastKept uint64, awaits bool) {
	lastKept = s.splitOff.awaited.Load()
	return lastKept, lastKept != s.splitOff.released.Load()
}

// ReleaseSplitOff says that the shards which own the hashes above one have been found whole, since AwaitsChildren returned that.
func (s *Store) ReleaseSplitOff(lastKept uint64) { s.splitOff.released.Store(lastKept) }

// check returns ErrSpent if an object's contents may have been dropped for a split. A read that was decided
// before the split may still be under way, and must not take them for dropped by a retention.
func (s *splitOff) check(object string) error {
	if released := s.released.Load(); released != 0 && proof.Locate(object) > released {
		return ErrSpent
	}
	return nil
}

// splitOffDue reports whether dropSplitOff has work.
func (s *Store) splitOffDue() bool {
	lastKept, awaits := s.AwaitsChildren()
	now := s.summary.lastKept
	return s.summary.present && now != math.MaxUint64 && now != s.splitOff.dropped && (!awaits || lastKept != now)
}

// dropSplitOff takes one step, which writes about room bytes at most. Its progress is in the same batch.
func (s *Store) dropSplitOff(room int64) error {
	lastKept := s.summary.lastKept
	var step stretch
	var gone positionSet
	err := s.db.lookUp(func(p *pebble.DB) error {
		row, err := get(p, []byte{splitOffRow})
		if err != nil {
			return err
		}
		if progress := wal.NewCursor(row); progress.Number() == lastKept {
			step.from = position(progress.Number())
		}
		gone, step.to, err = receiptsAbove(p, lastKept, step.from, min(room, splitOffContents))
		return err
	})
	switch {
	case err != nil:
		return err
	case step.from == pastRecords:
		s.splitOff.dropped = lastKept
		return nil
	case len(gone) > 0 && s.splitOff.released.Load() != lastKept:
		s.splitOff.awaited.Store(lastKept)
		return nil
	}
	var lighter []wal.SegmentID
	var deleted bool
	err = s.db.write(0, len(gone) > 0, func(p *pebble.DB, b *pebble.Batch) (err error) {
		_ = b.Set([]byte{splitOffRow}, binary.AppendUvarint(binary.AppendUvarint(nil, lastKept), uint64(step.to)), nil)
		if len(gone) > 0 {
			lighter, deleted, err = dropContents(p, b, step, gone)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(gone) > 0 {
		s.config.Logger.Debug("dropped contents that were split off", "through_entry", step.to.index())
	}
	for _, segment := range lighter {
		s.unweigh(segment)
	}
	if !deleted || s.db.options.DisableAutomaticCompactions {
		return nil
	}
	// Pebble would give their space back only as more rows are written.
	err = s.db.lookUp(func(p *pebble.DB) error { return s.db.compact(p, step.from.key(contentsRow), step.to.key(contentsRow)) })
	if errors.Is(err, pebblefs.ErrPutOff) {
		return nil
	}
	return err
}

// pastRecords is a position that no record reaches.
const pastRecords = position(math.MaxUint64) &^ (chunkRecords - 1)

// receiptsAbove returns the receipts of the hashes above one, from a position up to one that it chooses.
// Between the two, Pebble has about size bytes of contents at most.
func receiptsAbove(p *pebble.DB, lastKept uint64, from position, size int64) (found positionSet, to position, err error) {
	found, to = positionSet{}, pastRecords
	read, measureAt := 0, 0
	err = scan(p, from.key(recordsRow), to.key(recordsRow), func(key, row []byte) error {
		chunk := positionIn(key)
		full := read > splitOffRecords
		if !full && read > measureAt { // Measuring is slow, so it comes ever more seldom.
			contents, err := bytesBetween(p, from.key(contentsRow), chunk.key(contentsRow))
			full, measureAt = err != nil || 2*int64(contents) > size, read+read/2
		}
		if full {
			to = chunk
			return errStop
		}
		read += len(row)
		return eachEncoded(key, row, 0, func(r *Encoded) {
			if r.Kind == proof.Receipt && proof.Locate(r.Object) > lastKept {
				found.add(position(r.Position))
			}
		})
	})
	return found, to, err
}

// dropContents drops some contents in a stretch. It returns the segments that it has dropped pointers into, and whether it has deleted rows of contents.
func dropContents(p *pebble.DB, b *pebble.Batch, within stretch, gone positionSet) (lighter []wal.SegmentID, deleted bool, _ error) {
	err := scan(p, within.from.key(contentsRow), within.to.key(contentsRow), func(key, _ []byte) error {
		if !gone.has(positionIn(key)) {
			return nil
		}
		deleted = true
		return b.Delete(key, nil)
	})
	if err != nil {
		return nil, false, err
	}
	err = scan(p, within.from.key(pointersRow), within.to.key(pointersRow), func(key, row []byte) error {
		ps, err := parsePointers(positionIn(key), row)
		before := len(ps.list)
		ps.list = slices.DeleteFunc(ps.list, func(p pointer) bool { return gone.has(p.position) })
		if err != nil || len(ps.list) == before {
			return err
		}
		lighter = append(lighter, ps.segment)
		return b.Set(key, ps.appendTo(nil), nil)
	})
	return slices.Compact(lighter), deleted, err
}
