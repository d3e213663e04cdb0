package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Damage that no caller is waiting on is dealt with here, in a goroutine of the node's. Contents are
// mended in place, with those of any peer that has them. Other damage takes a new store (damage.go), but that
// waits while a peer is copying this one: the peer's own may be damaged too, and need what is left here.

const (
	maxUnmended = 1 << 15 // This counts chunks. The next scrub finds the rest.
	// mendStep is the most chunks that a replica mends in one election time-out.
	mendStep = 128
	// These are in election time-outs.
	mendAgainAfter, servingGrace     = 10, 10
	firstScrubAfter, scrubAgainAfter = 10, 12000
	// scrubStep is what a node reads in one election time-out.
	scrubStep = 1 << 20
)

type scrubber struct {
	scrubbing     sync.Mutex
	noting        sync.Mutex // Whoever saves the list of unmended chunks holds this. It is taken before scrubbing.
	unmended      []unmended
	logSearch     *logSearch        // This is nil unless the node's log is held for a search.
	found         error             // This is damage that only a new store can repair.
	foundIn       *store.Store      // This is the store in which that damage was found.
	notBefore     time.Duration     // The replica does not act on that damage before this time.
	foundAt       time.Duration     // This is when that damage was found.
	sent          map[uint64]uint64 // This is the furthest that each peer has come in copying the store since then.
	neededUntil   time.Duration     // A peer has asked for contents, and may ask again until this time.
	nextScrub     time.Duration     // This is 0 at first.
	nextComplaint time.Duration     // No failed read is logged before this time.
	counts        struct{ scrubs, mended uint64 }
}

type unmended struct {
	chunk    store.Chunk
	count    int
	retry    time.Duration
	imported bool          // The chunk arrived as a placeholder.
	askedAt  time.Duration // The last attempt to mend it ended then. This is 0 before the first.
	unheard  bool          // Some peer could not say then whether it has the contents.
	search
}

func (r *Replica) elections(n int) time.Duration {
	return r.Runtime.Elapsed() + time.Duration(n)*r.ElectionTimeout
}

// mendable takes on damage that can be mended in place.
func (r *Replica) mendable(err error) bool {
	damage, ok := errors.AsType[*store.ContentsError](err)
	if ok {
		r.toMend(unmended{chunk: damage.Chunk})
	}
	return ok
}

// toMend puts a chunk first in line, since a caller may be waiting for it.
func (r *Replica) toMend(u unmended) {
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	if i := slices.IndexFunc(r.unmended, func(other unmended) bool { return other.chunk == u.chunk }); i >= 0 {
		u.count, u.askedAt, u.unheard, u.search = r.unmended[i].count, r.unmended[i].askedAt, r.unmended[i].unheard, r.unmended[i].search
		r.unmended = slices.Delete(r.unmended, i, i+1)
	}
	r.unmended = slices.Insert(r.unmended[:min(len(r.unmended), maxUnmended-1)], 0, u)
}

// suspect looks, in a store that has just been opened, for the damage that should not wait for a scrub.
func (r *Replica) suspect(s *store.Store) {
	damaged, err := s.Suspect()
	r.note(s, err, false)
	noted, unread := s.NotedDamage()
	r.note(s, unread, false)
	damaged = append(noted, damaged...)
	slices.Sort(damaged)
	damaged = slices.Compact(damaged)
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	r.unmended = nil
	for _, chunk := range damaged[:min(len(damaged), maxUnmended)] {
		r.unmended = append(r.unmended, unmended{chunk: chunk})
	}
	r.beginLogSearch(s, err != nil || unread != nil)
}

// note takes the outcome of a read that was for a scrub or a peer.
func (r *Replica) note(s *store.Store, err error, forPeer bool) {
	if s != r.store.Load() {
		return
	}
	damaged := errors.Is(err, store.ErrCorrupt) && !r.mendable(err)
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	switch {
	case damaged && r.foundIn != s:
		r.Logger.Error("found a damaged store", "error", err)
		r.foundAt, r.sent = r.Runtime.Elapsed(), map[uint64]uint64{}
	case failedToRead(err) && r.Runtime.Elapsed() >= r.nextComplaint:
		r.Logger.Error("cannot read the store, and will try again", "error", err)
		r.nextComplaint = r.elections(mendAgainAfter)
	}
	if forPeer || damaged && r.foundIn != s {
		// At random, since replicas that give up their stores together have nothing to copy.
		r.notBefore = max(r.notBefore, r.elections(servingGrace+int(host.Random()%(4*servingGrace))))
	}
	if damaged {
		r.found, r.foundIn = err, s
	}
}

// advances reports whether a frame takes a peer further than it has come before. One that only tries again must not
// keep a damaged store in its place for ever.
func (r *Replica) advances(s *store.Store, peer uint64, p *pb.Progress) bool {
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	if r.foundIn != s {
		return true
	}
	before := r.sent[peer]
	r.sent[peer] = max(before, p.Contents+p.Records)
	return r.sent[peer] > before
}

// failedToRead reports whether an error is the machine's, such as a lack of file descriptors, and says nothing of the store.
func failedToRead(err error) bool {
	return err != nil && !errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrClosed) && !errors.Is(err, store.ErrSpent)
}

// Scrub reads a little more of the store, and reports whether that was due.
func (r *Replica) Scrub() bool {
	if r.nextScrub == 0 {
		r.nextScrub = r.elections(firstScrubAfter)
	}
	if r.Runtime.Elapsed() < r.nextScrub {
		return false
	}
	s := r.store.Load()
	began := r.Runtime.Elapsed()
	step, err := s.Scrub(scrubStep)
	r.nextScrub = r.Runtime.Elapsed() + r.Background.NewJob().Charge(background.Routine, r.Runtime.Elapsed()-began)
	r.note(s, err, false)
	for _, chunk := range step.Damaged {
		r.toMend(unmended{chunk: chunk})
	}
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	if step.Finished {
		r.counts.scrubs, r.nextScrub = r.counts.scrubs+1, r.elections(scrubAgainAfter)
		for i := range r.unmended {
			r.unmended[i].begun = false
		}
		if r.found != nil { // The damaged store may be put back, and must then be scrubbed again.
			r.nextScrub = r.elections(damageTimeout)
		}
	}
	return true
}

// Mend deals with the damage that has been found.
func (r *Replica) Mend(ctx context.Context) {
	now, s := r.Runtime.Elapsed(), r.store.Load()
	r.scrubbing.Lock()
	due := slices.DeleteFunc(slices.Clone(r.unmended), func(u unmended) bool { return now < u.retry })
	if r.foundIn != s {
		r.found, r.foundIn = nil, nil
	}
	found, early, foundFor := r.found, now < r.notBefore, now-r.foundAt
	if found != nil && !early {
		r.notBefore = r.elections(servingGrace)
	}
	r.scrubbing.Unlock()
	if found != nil && !early && (foundFor > scrubAgainAfter*r.ElectionTimeout || !r.keepsQuorum()) {
		r.put(event{damaged: found})
	}
	r.confirmWithPeers()
	peers := r.peers()
	all := len(peers)
	var allMended, newlyLeft int
	var failed []store.Chunk
	for _, u := range due[:min(len(due), mendStep)] {
		asked, held := len(peers), s.Holds(u.chunk)
		mended, left, answers, err := r.mendChunk(ctx, s, u.chunk, &peers)
		if len(peers) < asked {
			failed = append(failed, u.chunk)
		}
		u.askedAt, u.unheard = r.Runtime.Elapsed(), answers.complete < all || err != nil
		if r.note(s, err, false); err != nil { // What was known still holds.
			left = u.count
		}
		if left > u.count {
			u.search = search{}
		}
		u.peersAnswered = answers.sure == all && err == nil
		allMended, newlyLeft = allMended+mended, newlyLeft+max(left-u.count, 0)
		r.scrubbing.Lock()
		r.counts.mended += uint64(mended)
		r.unmended = slices.DeleteFunc(r.unmended, func(other unmended) bool { return other.chunk == u.chunk })
		// A store that is still being copied may not have written a placeholder yet.
		if left > 0 || err != nil || u.imported && !held {
			u.count, u.retry = left, r.elections(mendAgainAfter)
			r.unmended = append(r.unmended, u)
		}
		r.scrubbing.Unlock()
	}
	r.mendLast(failed)
	if allMended > 0 {
		r.syncMended(s)
	}
	if len(due) > 0 {
		r.saveUnmended(s)
	}
	if allMended > 0 || newlyLeft > 0 {
		r.Logger.Warn("found damaged contents", "mended_from_peers", allMended, "still_damaged", newlyLeft)
	}
}

// mendLast moves some chunks to the end of the line. A peer that fails is asked for no more in that step, and may fail on the same chunk each time.
func (r *Replica) mendLast(chunks []store.Chunk) {
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	for _, chunk := range chunks {
		if i := slices.IndexFunc(r.unmended, func(u unmended) bool { return u.chunk == chunk }); i >= 0 {
			u := r.unmended[i]
			r.unmended = append(slices.Delete(r.unmended, i, i+1), u)
		}
	}
}

func (r *Replica) syncMended(s *store.Store) {
	if !r.Log.Disk().Short { // A short disk's room is kept for the next checkpoint.
		r.note(s, s.SyncMended(), false)
	}
}

// saveUnmended lets the next start know of the damage at once. A scrub may take hours to find it again.
// The list is left as it is while a search of the log has to go to its end, so that the next start searches again.
func (r *Replica) saveUnmended(s *store.Store) {
	r.scrubbing.Lock()
	searching := r.logSearch != nil && r.logSearch.toTheEnd
	r.scrubbing.Unlock()
	if !r.Log.Disk().Short && !searching {
		r.note(s, r.noteUnmended(s), false)
	}
}

func (r *Replica) noteUnmended(s *store.Store) error {
	r.noting.Lock()
	defer r.noting.Unlock()
	var chunks []store.Chunk
	r.scrubbing.Lock()
	for _, u := range r.unmended {
		chunks = append(chunks, u.chunk)
	}
	r.scrubbing.Unlock()
	return s.NoteDamage(chunks)
}

// keepsQuorum reports whether the group has a leader, and would have no majority without this replica.
// Damage that no caller has met is not worth that, for as long as a peer may return.
func (r *Replica) keepsQuorum() bool {
	peers := r.peers()
	if r.leaderless() || len(peers) < 2 { // A smaller group never has one to spare.
		return false
	}
	joined := 0
	for _, m := range peers {
		if replicaIn(r.StatusOf(m.Node), r.shard).GetJoined() {
			joined++
		}
	}
	return 2*joined <= len(peers)+1
}

// Unmendable reports whether a read has failed on contents that the replica has just asked its peers for in vain.
// If so, everywhere says that all of them have answered, so no replica has those contents.
func (r *Replica) Unmendable(err error) (asked, everywhere bool) {
	damage, ok := errors.AsType[*store.ContentsError](err)
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	for _, u := range r.unmended {
		if ok && u.chunk == damage.Chunk && u.askedAt != 0 && r.Runtime.Elapsed()-u.askedAt < 2*r.ElectionTimeout {
			return true, u.count > 0 && !u.unheard
		}
	}
	return false, false
}

// answers counts the peers that have sent all that they have of a chunk. Others may be sure that they have none of it.
type answers struct{ complete, sure int }

// mendChunk asks peers until none of a chunk's contents is damaged. It takes those that fail off the list.
// Contents that none has, and that a retention has dropped, are dropped here too.
func (r *Replica) mendChunk(ctx context.Context, s *store.Store, chunk store.Chunk, peers *[]*pb.Member) (mended, left int, heard answers, err error) {
	var dropped store.Positions
	mended, left, err = s.Mend(chunk, nil)
	for i := 0; i < len(*peers) && left > 0 && err == nil; i++ {
		frame, failure := r.fetchContents(ctx, (*peers)[i].Node, chunk)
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

func (r *Replica) fetchContents(ctx context.Context, node uint32, chunk store.Chunk) (*pb.Transfer, error) {
	source, err := r.ask(ctx, node, &pb.TransferRequest{Promise: &pb.Promise{Shard: r.shard}, Chunk: uint64(chunk)})
	if err != nil {
		return nil, err
	}
	defer source.close()
	return source.first, nil
}

// serveContents answers fetchContents.
func (r *Replica) serveContents(ctx context.Context, conn *transport.Conn, chunk store.Chunk) error {
	s := r.store.Load()
	if !s.Holds(chunk) {
		r.flush(ctx)
	}
	return r.sendContents(conn, s, chunk)
}

// sendContents marks its frame as the end if the store has been searched, and no other copy on this disk may have more.
func (r *Replica) sendContents(conn *transport.Conn, s *store.Store, chunk store.Chunk) error {
	status, holds := r.Status(), s.Holds(chunk)
	rows, err := s.Contents(chunk)
	r.note(s, err, false)
	frame := &pb.Transfer{Rows: rows}
	frame.Unsure = !status.Joined || !holds && chunk.Index() <= status.Last || failedToRead(err) || errors.Is(err, store.ErrClosed)
	if frame.End = holds && !frame.Unsure; frame.End && err == nil {
		dropped, _ := s.Dropped(chunk) // After an error there are none, and the peer asks again.
		frame.Dropped = uint32(dropped)
	}
	r.scrubbing.Lock()
	r.neededUntil = r.elections(2 * mendAgainAfter)
	r.scrubbing.Unlock()
	return sendLast(conn, frame)
}

// DescribeStore adds the scrub's metrics.
func (r *Replica) DescribeStore(status *pb.StoreStatus) {
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	status.Scrubs, status.Mended, status.Mending = r.counts.scrubs, r.counts.mended, len(r.unmended) > 0
	if r.found != nil && r.foundIn == r.store.Load() {
		status.Damage = r.found.Error()
	}
	for _, u := range r.unmended {
		status.Unmended += uint64(u.count)
		status.Seeking = status.Seeking || !u.peersAnswered || !u.othersAnswered || r.logSearch != nil && r.logSearch.untried > 0
	}
}
