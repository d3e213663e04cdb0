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

// ownDisk is what one transfer has opened and read for that. It belongs to the replica's goroutine.
type ownDisk struct {
	searching   bool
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
func (r *repairer) recoverLost(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		chunk, lost := store.Lost(row)
		if !lost {
			continue
		}
		found, err := r.searchOwnDisk(row, chunk)
		if err != nil {
			return fmt.Errorf("cannot search the disk for lost contents: %w", err)
		}
		if !found {
			r.Scrubber.Imported(chunk)
		}
	}
	return nil
}

func (r *repairer) searchOwnDisk(lost *pb.Transfer_Row, chunk store.Chunk) (bool, error) {
	if r.retained == retainsNothing {
		return false, nil
	}
	if !r.searching {
		if err := r.openOwnDisk(); err != nil {
			return false, err
		}
	}
	var unsearched []store.Config // These could not be read wherever the contents may be.
	for _, aside := range r.quarantined {
		rows, err := aside.Contents(chunk)
		if store.Replace(lost, rows) {
			return true, nil
		}
		if err != nil && !store.IsDamage(err) {
			return false, err
		}
		if err != nil || aside.HasUnlisted() {
			unsearched = append(unsearched, aside.place)
		}
	}
	for _, e := range r.extents {
		if chunk.Index() < e.first || e.last < chunk.Index() {
			continue
		}
		if err := r.readRequests(e.segment); err != nil {
			return false, err
		}
		if store.Replace(lost, r.logged[chunk.Index()]) {
			return true, nil
		}
	}
	return false, r.keepUnsearched(unsearched)
}

// keepUnsearched keeps the files in which contents that were not found may still be.
func (r *repairer) keepUnsearched(asides []store.Config) error {
	for _, c := range asides {
		if !slices.Contains(r.kept, c.Dir) {
			r.Logger.Warn("keeping a damaged store, since it may hold contents that no peer has", "dir", c.Dir)
			r.kept = append(r.kept, c.Dir)
			if err := store.KeepQuarantined(c); err != nil {
				return err
			}
		}
	}
	if s := r.store.Load(); s.HasUnlisted() && !slices.Contains(r.kept, r.Store.Dir) {
		r.Logger.Warn("keeping tables that the store does not list, since they may hold contents that no peer has", "dir", r.Store.Dir)
		r.kept = append(r.kept, r.Store.Dir)
		return s.KeepUnlisted()
	}
	return nil
}

func (r *repairer) openOwnDisk() error {
	r.searching = true
	asides, err := store.Quarantined(r.Store)
	if err != nil {
		return err
	}
	for _, c := range asides {
		s, err := store.OpenReadOnly(c)
		if err == nil {
			r.quarantined = append(r.quarantined, quarantinedStore{s, c})
			continue
		}
		r.Logger.Warn("keeping a damaged store that does not open, since it may hold contents that no peer has", "dir", c.Dir, "error", err)
		if err := store.KeepQuarantined(c); err != nil {
			return err
		}
	}
	for _, segment := range r.Log.WAL.Segments() {
		var indexes []uint64
		err := r.Log.WAL.Search(r.shard, segment, func(record *wal.Record) {
			for _, e := range record.Entries {
				indexes = append(indexes, e.GetIndex())
			}
		})
		if err != nil {
			return err
		}
		if len(indexes) > 0 {
			r.extents = append(r.extents, extent{segment, slices.Min(indexes), slices.Max(indexes)})
		}
	}
	return nil
}

func (r *repairer) readRequests(segment wal.SegmentID) error {
	if r.logged != nil && r.loggedIn == segment {
		return nil
	}
	r.logged, r.loggedIn = map[uint64][]*pb.Transfer_Row{}, segment
	return r.Log.WAL.Search(r.shard, segment, func(record *wal.Record) {
		for _, e := range record.Entries {
			requests, _ := RequestsIn(toTransfer(e)) // An entry that does not decode has committed none.
			for _, request := range requests {
				r.logged[e.GetIndex()] = append(r.logged[e.GetIndex()], &pb.Transfer_Row{Value: request.Data})
			}
		}
	})
}

func (r *repairer) closeOwnDisk() {
	for _, s := range r.quarantined {
		_ = s.Close() // It was only read.
	}
	r.ownDisk = ownDisk{}
}
