package scrub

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
func (sc *Scrubber) beginLogSearch(s *store.Store, unsure bool) {
	if sc.logSearch == nil && len(sc.unmended) == 0 && !unsure && !sc.Log.WAL.HasStrays() {
		return
	}
	unsure = unsure || len(sc.unmended) >= maxUnmended-mendStep || sc.logSearch != nil && sc.logSearch.toTheEnd
	hold, segments := sc.Log.WAL.Hold(sc.ShardID)
	sc.logSearch = &logSearch{store: s, hold: hold, left: segments, untried: len(segments), toTheEnd: unsure}
}

// SearchWholeLog has the log searched for a store's contents, even if no damage is noted.
func (sc *Scrubber) SearchWholeLog(s *store.Store) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.beginLogSearch(s, true)
}

// FinishImport makes a copy durable. Its placeholders are noted first, so that the next start holds the log for them too.
func (sc *Scrubber) FinishImport(rows *store.Import, at store.Point) error {
	s := sc.Replica.Store()
	if err := sc.noteUnmended(s); err != nil {
		return err
	}
	err := rows.Finish(at)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.beginLogSearch(s, false)
	return err
}

// MendFromLog searches one segment for the contents that Mend has sought in vain.
func (sc *Scrubber) MendFromLog() {
	sc.mu.Lock()
	search := sc.logSearch
	due := search != nil && (search.toTheEnd || slices.ContainsFunc(sc.unmended, func(u unmended) bool { return u.askedAt != 0 }))
	if search != nil && len(sc.unmended) == 0 && !search.toTheEnd && !search.unsynced {
		due = search.narrowToStrays(sc.Log.WAL)
	}
	over := search != nil && len(search.left) == 0
	if over {
		sc.logSearch = nil
	}
	sc.mu.Unlock()
	switch {
	case over:
		search.hold.ReleaseAll()
	case !due, sc.Runtime.Elapsed() < search.notBefore:
		return
	default:
		sc.searchNextSegment(search)
	}
	if sc.Replica.Joined() { // An idle shard has no next checkpoint. A replica that is out collects when it rejoins.
		if err := sc.Log.WAL.Collect(); err != nil {
			sc.Logger.Error("cannot delete a segment of the log", "error", err)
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
func (sc *Scrubber) searchNextSegment(search *logSearch) {
	began, segment := sc.Runtime.Elapsed(), search.left[0]
	records, unread := search.hold.Read(segment)
	mended, err := sc.mendFromRecords(search.store, records)
	if mended > 0 {
		sc.Logger.Warn("found damaged contents", "mended_from_own_log", mended)
	}
	if mended > 0 || search.unsynced {
		failure := search.store.SyncMended()
		search.unsynced, err = failure != nil, cmp.Or(failure, err)
	}
	err = cmp.Or(err, unread)
	sc.Note(search.store, err, false)
	search.notBefore = sc.Runtime.Elapsed() + sc.Background.NewJob().Charge(background.Routine, sc.Runtime.Elapsed()-began)

	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.counts.mended += uint64(mended)
	search.left, search.untried = search.left[1:], max(search.untried-1, 0)
	search.toTheEnd = (search.toTheEnd || mended > 0) && search.untried > 0
	if err == nil {
		search.hold.Release(segment)
	} else if search.left = append(search.left, segment); search.untried == 0 {
		search.notBefore = max(search.notBefore, sc.elections(searchAgainAfter))
	}
}

// mendFromRecords offers a store the entries of all shards, since the shard that its own was split from has logged some of its contents.
func (sc *Scrubber) mendFromRecords(s *store.Store, records []*wal.Record) (mended int, err error) {
	for _, record := range records {
		for _, e := range record.Entries {
			requests, _ := sc.Replica.RequestsIn(e) // An entry that does not decode has committed none.
			more, failure := s.MendFromEntry(e.GetIndex(), requests)
			mended, err = mended+more, cmp.Or(err, failure)
		}
	}
	return mended, err
}
