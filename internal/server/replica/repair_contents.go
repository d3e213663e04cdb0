package replica

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A replica that rejoins deletes its damaged store, and the segments that only that one needed. If its source has
// sent a placeholder, those may hold the last copy of the contents, so they are searched first.

// diskSearch is what one transfer has opened and read for that. It belongs to the replica's goroutine.
type diskSearch struct {
	*env
	store    *store.Store // This is the store that the transfer fills.
	retained retained
	notFound func(store.Chunk)

	opened      bool // The quarantined stores have been opened, and the extents listed.
	quarantined []quarantinedStore
	kept        []string // These directories have been marked.
	extents     []extent
	// logged has the requests of the segment that was read last, by the index of their entry, as rows without keys.
	logged   map[uint64][]*pb.Transfer_Row
	loggedIn wal.SegmentID
}

type quarantinedStore struct {
	*store.Store
	place store.Config
}

// extent is the range of the shard's entries in one segment.
type extent struct {
	segment     wal.SegmentID
	first, last uint64
}

// recoverLost replaces the placeholders among some rows with what the replica's own disk has, and has the rest mended later.
func (d *diskSearch) recoverLost(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		chunk, lost := store.Lost(row)
		if !lost {
			continue
		}
		found, err := d.find(row, chunk)
		if err != nil {
			return fmt.Errorf("cannot search the disk for lost contents: %w", err)
		}
		if !found {
			d.notFound(chunk)
		}
	}
	return nil
}

func (d *diskSearch) find(lost *pb.Transfer_Row, chunk store.Chunk) (bool, error) {
	if d.retained == retainsNothing {
		return false, nil
	}
	if !d.opened {
		if err := d.open(); err != nil {
			return false, err
		}
	}
	var unsearched []store.Config // These could not be read wherever the contents may be.
	for _, damaged := range d.quarantined {
		rows, err := damaged.Contents(chunk)
		if store.Replace(lost, rows) {
			return true, nil
		}
		if err != nil && !store.IsDamage(err) {
			return false, err
		}
		if err != nil || damaged.HasUnlisted() {
			unsearched = append(unsearched, damaged.place)
		}
	}
	for _, e := range d.extents {
		if chunk.Index() < e.first || e.last < chunk.Index() {
			continue
		}
		if err := d.readRequests(e.segment); err != nil {
			return false, err
		}
		if store.Replace(lost, d.logged[chunk.Index()]) {
			return true, nil
		}
	}
	return false, d.keepUnsearched(unsearched)
}

// keepUnsearched keeps the files in which contents that were not found may still be.
func (d *diskSearch) keepUnsearched(quarantined []store.Config) error {
	for _, c := range quarantined {
		if !slices.Contains(d.kept, c.Dir) {
			d.Logger.Warn("keeping a damaged store, since it may hold contents that no peer has", "dir", c.Dir)
			d.kept = append(d.kept, c.Dir)
			if err := store.KeepQuarantined(c); err != nil {
				return err
			}
		}
	}
	if d.store.HasUnlisted() && !slices.Contains(d.kept, d.Store.Dir) {
		d.Logger.Warn("keeping tables that the store does not list, since they may hold contents that no peer has", "dir", d.Store.Dir)
		d.kept = append(d.kept, d.Store.Dir)
		return d.store.KeepUnlisted()
	}
	return nil
}

func (d *diskSearch) open() error {
	d.opened = true
	quarantined, err := store.Quarantined(d.Store)
	if err != nil {
		return err
	}
	for _, c := range quarantined {
		s, err := store.OpenReadOnly(c)
		if err == nil {
			d.quarantined = append(d.quarantined, quarantinedStore{s, c})
			continue
		}
		d.Logger.Warn("keeping a damaged store that does not open, since it may hold contents that no peer has", "dir", c.Dir, "error", err)
		if err := store.KeepQuarantined(c); err != nil {
			return err
		}
	}
	for _, segment := range d.Log.WAL.Segments() {
		var indexes []uint64
		err := d.Log.WAL.Search(d.shard, segment, func(record *wal.Record) {
			for _, e := range record.Entries {
				indexes = append(indexes, e.GetIndex())
			}
		})
		if err != nil {
			return err
		}
		if len(indexes) > 0 {
			d.extents = append(d.extents, extent{segment, slices.Min(indexes), slices.Max(indexes)})
		}
	}
	return nil
}

func (d *diskSearch) readRequests(segment wal.SegmentID) error {
	if d.logged != nil && d.loggedIn == segment {
		return nil
	}
	d.logged, d.loggedIn = map[uint64][]*pb.Transfer_Row{}, segment
	return d.Log.WAL.Search(d.shard, segment, func(record *wal.Record) {
		for _, e := range record.Entries {
			d.logged[e.GetIndex()] = append(d.logged[e.GetIndex()], requestRows(e)...)
		}
	})
}

func (d *diskSearch) close() {
	for _, s := range d.quarantined {
		_ = s.Close() // It was only read.
	}
}
