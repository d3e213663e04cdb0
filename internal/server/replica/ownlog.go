package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// The last copy of some contents may be in a segment that the store does not point into: an old log may have been put back, or
// the store may have copied a placeholder for an entry that the log has. So whenever a store that lacks contents is opened
// or ends a copy, the whole log is held. Unless the peers have all that it lacks, a segment goes only once it has been searched.
// A stray (wal/strays.go) is searched in any case, since it may have contents whose damage no scrub has found yet.

// searchAgainAfter is the rest before a segment that has failed is read again, in election time-outs.
const searchAgainAfter = 50

// logSearch is one such search. Once it has been made, it belongs to the goroutine that mends.
type logSearch struct {
	store *store.Store
	hold  *wal.Hold
	left  []wal.SegmentID // The next one to read is first. One that fails goes to the end.
	// untried counts those that have never been read. The scrubber's lock guards it, and toTheEnd.
	untried int
	// toTheEnd says that the store may lack more than is listed as unmended, so each segment is tried even if that list is empty.
	toTheEnd  bool
	unsynced  bool // The search has mended contents that are not durable yet.
	notBefore time.Duration
}

// beginLogSearch holds the log if a store lacks contents. Unsure says that it may lack some that are not listed.
// The caller holds the scrubber's lock.
func (r *Replica) beginLogSearch(s *store.Store, unsure bool) {
	if r.logSearch == nil && len(r.unmended) == 0 && !unsure && !r.Log.wal.HasStrays() {
		return
	}
	unsure = unsure || len(r.unmended) >= maxUnmended-mendStep || r.logSearch != nil && r.logSearch.toTheEnd
	hold, segments := r.Log.wal.Hold(r.shard)
	r.logSearch = &logSearch{store: s, hold: hold, left: segments, untried: len(segments), toTheEnd: unsure}
}

// suspectOlderLog has a log searched that may be older than the store, even if no damage is noted. Earlier releases noted none.
func (r *Replica) suspectOlderLog(disk *wal.Record) {
	s := r.store.Load()
	stored, behind := s.Stored().Index, r.diskStamp.Compare(r.promise.Stamp) < 0
	if behind && r.shard != 0 && stored > 0 && (disk == nil || disk.Promise.LastIndex <= stored) { // The control group has no contents.
		r.scrubbing.Lock()
		defer r.scrubbing.Unlock()
		r.beginLogSearch(s, true)
	}
}

// finishImport makes a copy durable. Its placeholders are noted first, so that the next start holds the log for them too.
func (r *Replica) finishImport(rows *store.Import, at store.Point) error {
	s := r.store.Load()
	if err := r.noteUnmended(s); err != nil {
		return err
	}
	err := rows.Finish(at)
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	r.beginLogSearch(s, false)
	return err
}

// MendFromLog searches one segment for the contents that Mend has sought in vain.
func (r *Replica) MendFromLog() {
	r.scrubbing.Lock()
	search := r.logSearch
	due := search != nil && (search.toTheEnd || slices.ContainsFunc(r.unmended, func(u unmended) bool { return u.askedAt != 0 }))
	if search != nil && len(r.unmended) == 0 && !search.toTheEnd && !search.unsynced {
		due = search.narrowToStrays(r.Log.wal)
	}
	over := search != nil && len(search.left) == 0
	if over {
		r.logSearch = nil
	}
	r.scrubbing.Unlock()
	switch {
	case over:
		search.hold.ReleaseAll()
	case !due, r.Runtime.Elapsed() < search.notBefore:
		return
	default:
		r.searchNextSegment(search)
	}
	if r.Status().Joined { // An idle shard has no next checkpoint. A replica that is out collects when it rejoins.
		if err := r.Log.wal.Collect(); err != nil {
			r.Logger.Error("cannot delete a segment of the log", "error", err)
		}
	}
}

// narrowToStrays lets all other segments go. It reports whether nothing else keeps some stray, and puts that one first.
func (s *logSearch) narrowToStrays(log *wal.Log) (due bool) {
	var strays []wal.SegmentID
	for _, segment := range s.left {
		stray, pinned := log.Stray(segment)
		if !stray {
			s.hold.Release(segment)
			continue
		}
		if strays = append(strays, segment); !pinned && !due {
			due, strays[0], strays[len(strays)-1] = true, segment, strays[0]
		}
	}
	s.left, s.untried = strays, min(s.untried, len(strays))
	return due
}

// searchNextSegment lets a segment go once all of it has been read, and what it had is durable in the store.
func (r *Replica) searchNextSegment(search *logSearch) {
	began, segment := r.Runtime.Elapsed(), search.left[0]
	records, unread := search.hold.Read(segment)
	mended, err := mendFromRecords(search.store, records)
	if mended > 0 {
		r.Logger.Warn("found damaged contents", "mended_from_own_log", mended)
	}
	if mended > 0 || search.unsynced {
		failure := search.store.SyncMended()
		search.unsynced, err = failure != nil, cmp.Or(failure, err)
	}
	err = cmp.Or(err, unread)
	r.note(search.store, err, false)
	search.notBefore = r.Runtime.Elapsed() + r.Background.NewJob().Charge(background.Routine, r.Runtime.Elapsed()-began)

	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	r.counts.mended += uint64(mended)
	search.left, search.untried = search.left[1:], max(search.untried-1, 0)
	search.toTheEnd = (search.toTheEnd || mended > 0) && search.untried > 0
	if err == nil {
		search.hold.Release(segment)
	} else if search.left = append(search.left, segment); search.untried == 0 {
		search.notBefore = max(search.notBefore, r.elections(searchAgainAfter))
	}
}

// mendFromRecords offers a store the entries of all shards, since the shard that its own was split from has logged some of its contents.
func mendFromRecords(s *store.Store, records []*wal.Record) (mended int, err error) {
	for _, record := range records {
		for _, e := range record.Entries {
			requests, _ := RequestsIn(toTransfer(e)) // An entry that does not decode has committed none.
			more, failure := s.MendFromEntry(e.GetIndex(), requests)
			mended, err = mended+more, cmp.Or(err, failure)
		}
	}
	return mended, err
}
