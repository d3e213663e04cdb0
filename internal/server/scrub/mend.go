package scrub

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Mend deals with the damage that has been found.
func (sc *Scrubber) Mend(ctx context.Context) {
	now, s := sc.Runtime.Elapsed(), sc.Replica.Store()
	sc.mu.Lock()
	due, changes := sc.dueChunks(now), sc.sources.changes
	if sc.foundIn != s {
		sc.found, sc.foundIn = nil, nil
	}
	found, early, foundFor := sc.found, now < sc.notBefore, now-sc.foundAt
	if found != nil && !early {
		sc.notBefore = sc.elections(ServingGrace)
	}
	sc.mu.Unlock()
	if found != nil && !early && (foundFor > scrubAgainAfter*sc.ElectionTimeout || !sc.Replica.KeepsQuorum()) {
		sc.Replica.ReportDamage(found)
	}
	sc.Replica.ConfirmRetention()
	peers, asker := sc.Replica.Peers(), sc.Replica.NewAsker()
	defer asker.Close()
	all := len(peers)
	var allMended, newlyLeft int
	var failed []store.Chunk
	for _, u := range due {
		asked, held := len(peers), s.Holds(u.chunk)
		mended, left, answers, err := sc.mendChunk(ctx, asker, s, u.chunk, &peers)
		if len(peers) < asked {
			failed = append(failed, u.chunk)
		}
		u.askedAt, u.unheard = sc.Runtime.Elapsed(), answers.complete < all || err != nil
		if sc.Note(s, err, false); err != nil { // What was known still holds.
			left = u.count
		}
		if left > u.count {
			u.search = search{}
		}
		u.peersAnswered = answers.sure == all && err == nil
		allMended, newlyLeft = allMended+mended, newlyLeft+max(left-u.count, 0)
		sc.mu.Lock()
		sc.counts.mended += uint64(mended)
		sc.unmended = slices.DeleteFunc(sc.unmended, func(other unmended) bool { return other.chunk == u.chunk })
		// A store that is still being copied may not have written a placeholder yet.
		if left > 0 || err != nil || u.imported && !held {
			u.count, u.retry, u.changes = left, sc.elections(MendAgainAfter), changes
			sc.unmended = append(sc.unmended, u)
		}
		sc.mu.Unlock()
	}
	sc.mendLast(failed)
	if allMended > 0 {
		sc.syncMended(s)
	}
	if len(due) > 0 {
		sc.saveUnmended(s)
	}
	if allMended > 0 || newlyLeft > 0 {
		sc.Logger.Warn("found damaged contents", "mended_from_peers", allMended, "still_damaged", newlyLeft)
	}
}

// mendLast moves some chunks to the end of the line. A peer that fails is asked for no more in that step, and may fail on the same chunk each time.
func (sc *Scrubber) mendLast(chunks []store.Chunk) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, chunk := range chunks {
		if i := slices.IndexFunc(sc.unmended, func(u unmended) bool { return u.chunk == chunk }); i >= 0 {
			u := sc.unmended[i]
			sc.unmended = append(slices.Delete(sc.unmended, i, i+1), u)
		}
	}
}

func (sc *Scrubber) syncMended(s *store.Store) {
	if !sc.Log.Disk().Short { // A short disk's room is kept for the next checkpoint.
		sc.Note(s, s.SyncMended(), false)
	}
}

// saveUnmended lets the next start know of the damage at once. A scrub may take hours to find it again.
// The list is left as it is while a search of the log has to go to its end, so that the next start searches again.
func (sc *Scrubber) saveUnmended(s *store.Store) {
	sc.mu.Lock()
	searching := sc.logSearch != nil && sc.logSearch.toTheEnd
	sc.mu.Unlock()
	if !sc.Log.Disk().Short && !searching {
		sc.Note(s, sc.noteUnmended(s), false)
	}
}

func (sc *Scrubber) noteUnmended(s *store.Store) error {
	sc.noting.Lock()
	defer sc.noting.Unlock()
	var chunks []store.Chunk
	sc.mu.Lock()
	for _, u := range sc.unmended {
		if !among(sc.owed, u.chunk) {
			chunks = append(chunks, u.chunk)
		}
	}
	sc.mu.Unlock()
	return s.NoteDamage(chunks)
}

// answers counts the peers that have sent all that they have of a chunk. Others may be sure that they have none of it.
type answers struct{ complete, sure int }

// mendChunk asks peers until none of a chunk's contents is damaged. It takes those that fail off the list.
// Contents that none has, and that a retention has dropped, are dropped here too.
func (sc *Scrubber) mendChunk(ctx context.Context, asker Asker, s *store.Store, chunk store.Chunk, peers *[]*pb.Member) (mended, left int, heard answers, err error) {
	var dropped store.Positions
	mended, left, err = s.Mend(chunk, nil)
	for i := 0; i < len(*peers) && left > 0 && err == nil; i++ {
		frame, failure := asker.Ask(ctx, (*peers)[i].Node, &pb.TransferRequest{Promise: &pb.Promise{Shard: sc.ShardID}, Chunk: uint64(chunk)})
		if failure != nil {
			*peers, i = slices.Delete(*peers, i, i+1), i-1
			continue
		}
		if dropped |= store.Positions(frame.Dropped); frame.End {
			heard.complete++
		}
		if !frame.Unsure {
			heard.sure++
		}
		var more int
		more, left, err = s.Mend(chunk, frame.Rows)
		mended += more
	}
	if left > 0 && err == nil {
		left, err = s.Forget(chunk, dropped)
	}
	return mended, left, heard, err
}
