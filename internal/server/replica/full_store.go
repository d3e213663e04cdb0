package replica

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A replica whose disk is full takes no entries, so it never hears of the horizons and deletions that have made its peers smaller.
// It learns of them from the peers instead, in two steps:
//
//  1. It sweeps up to their horizon. That drops only contents that it has seen replaced.
//  2. If that is not enough, it reads a whole copy from each of a majority of its group, and keeps none of it.
//     If those pass a check, are past the end of its log, and would fit in its store's place, it deletes its store and repairs itself as a wiped replica does.
//
// A replica whose copy has no room beside a quarantined store takes the second step too, and deletes that store.

// compareRest is how long a replica rests after it has read its peers' copies, as a multiple of the time that this took.
const compareRest = 10

// replaceableFor is how long that reading holds, in election time-outs.
const replaceableFor = 10

// fullStore is what a replica keeps for those steps.
type fullStore struct {
	peersHorizon atomic.Uint64               // Some peer has applied this horizon.
	replaceable  atomic.Pointer[Replacement] // This is the last that was found, or nil.
	nextCompare  time.Duration               // This belongs to the caller of FindReplacement.
	// deletedThrough is the end of the log that went with a deleted store. It is 0 once the replica has adopted another.
	deletedThrough uint64
}

// Replacement says that a majority of the group has been found whole without a store.
type Replacement struct {
	store  *store.Store
	source uint32 // This is the node of one of them.
	index  uint64 // All of their stores had reached this entry.
	until  time.Duration
}

// replaceError is how a replica leaves its group, or ends its copy, to delete its store.
type replaceError struct{ *Replacement }

func (replaceError) Error() string { return "its store is to make room for a smaller copy" }

// outOfRoom reports whether the disk keeps the replica from following its group.
func (r *Replica) outOfRoom() bool {
	return r.shard != 0 && (r.Log.Disk().Exhausted() || r.repairer.awaitsRoom.Load())
}

// FindReplacement takes the first step, or else the readings of the second. It returns nil unless the store should go.
// One goroutine calls it, now and then.
func (r *Replica) FindReplacement(ctx context.Context) *Replacement {
	began, s, shard := r.Runtime.Elapsed(), r.store.Load(), r.Shard()
	if !r.outOfRoom() || shard.Unborn || r.learnHorizon() || s.Collecting() || began < r.nextCompare {
		return nil
	}
	empty := s.Stored().Index == 0
	quarantined, _ := store.Quarantined(r.Store) // dueReplacement looks again.
	damaged := empty && len(quarantined) > 0
	if empty && !damaged && r.Store.Log.Size() == 0 { // After a restart, even an empty store's replica holds all segments.
		return nil
	}
	defer func() { r.nextCompare = began + (1+compareRest)*(r.Runtime.Elapsed()-began) }()
	_, last := r.tail.end()
	// A first copy gains room though its peers have dropped nothing. Its segments may be those of a store that went just before a kill.
	gains := damaged || empty && r.repairer.awaitsRoom.Load()
	sources := slices.DeleteFunc(r.peers(), func(m *pb.Member) bool {
		first := r.offerOf(ctx, m.Node, r.shard)
		return m.Joining || first.GetProgress().GetSwept() == 0 && !gains || first.GetOffer().GetCommit() <= last.Index
	})
	majority := len(slices.DeleteFunc(slices.Clone(shard.Members), (*pb.Member).GetJoining))/2 + 1
	if len(sources) < majority {
		return nil
	}
	limit := int64(math.MaxInt64)
	if !empty {
		limit = r.weighStore(ctx, s) + s.LeftoverBytes() + int64(r.unstoredAfter(0)) - r.spaceOwed()
	}
	found := &Replacement{store: s, index: math.MaxUint64}
	for _, m := range sources {
		if index := r.readCopy(ctx, m.Node, limit); index > last.Index && r.passesCheck(ctx, m.Node) {
			found.source, found.index = m.Node, min(found.index, index)
			if majority--; majority == 0 {
				return found
			}
		}
	}
	return nil
}

// Replace has the replica delete its store soon, if it is still out of room. The caller has made sure that no shard which was split off needs it.
func (r *Replica) Replace(found *Replacement) {
	found.until = r.elections(replaceableFor)
	r.replaceable.Store(found)
	r.put(event{replace: true})
}

// learnHorizon reports whether the peers' horizon has passed more of the store.
func (r *Replica) learnHorizon() (news bool) {
	for _, peer := range r.peers() {
		known := r.peersHorizon.Load()
		if horizon := replicaIn(r.StatusOf(peer.Node), r.shard).GetStore().GetHorizon(); horizon > known {
			r.peersHorizon.Store(horizon)
			news = news || known <= r.store.Load().Stored().Index
		}
	}
	return news
}

// spaceOwed is the replica's equal part of the bytes that its node must free to follow again, with some to spare.
func (r *Replica) spaceOwed() int64 {
	disk, shards := r.Log.Disk(), int64(0)
	for _, s := range r.Map().Shards[1:] {
		if s.MemberOn(pb.NodeOf(r.id)) != nil {
			shards++
		}
	}
	return (max(-disk.Spare()-disk.Reserve/2, 0) + disk.Reserve/8) / max(shards, 1)
}

func weighRows(rows []*pb.Transfer_Row) (total int64) {
	for _, row := range rows {
		total += int64(len(row.Key) + len(row.Value))
	}
	return total
}

// weighStore returns the bytes of the rows that it can read in a store. Size would only estimate its part of the segments.
func (r *Replica) weighStore(ctx context.Context, s *store.Store) (total int64) {
	snapshot, err := s.Snapshot(0)
	if err != nil {
		return 0
	}
	defer snapshot.Close()
	snapshot.PastDamage = true
	pacer := r.newCopyPacer(true)
	for err == nil && ctx.Err() == nil && !snapshot.Done() {
		var rows []*pb.Transfer_Row
		pacer.begin()
		rows, err = snapshot.Next(transferFrame)
		total += weighRows(rows)
		pacer.rest(ctx, 0, transferFrame)
	}
	return total
}

// readCopy reads all of a node's store, and returns the entry that it has reached. It returns 0 if that is damaged, or has more bytes than a limit.
func (r *Replica) readCopy(ctx context.Context, node uint32, limit int64) (index uint64) {
	source, err := r.ask(ctx, node, &pb.TransferRequest{Promise: &pb.Promise{Shard: r.shard, Replica: r.id}, Unhurried: true})
	if err != nil {
		return 0
	}
	defer source.close()
	for frame := new(pb.Transfer); !frame.End; {
		if frame.Reset(); source.next(frame) != nil || frame.Damaged {
			return 0
		}
		if limit -= weighRows(frame.Rows); limit < 0 {
			return 0
		}
	}
	return source.first.Offer.GetStoreIndex()
}

// passesCheck has a peer do a check, and reports whether it lacks nothing afterwards. Its copy may have come from Pebble's cache, which hides damage.
func (r *Replica) passesCheck(ctx context.Context, node uint32) bool {
	for check := host.Random() | 1; ctx.Err() == nil && r.outOfRoom(); host.Sleep(ctx, r.Runtime, r.ElectionTimeout) {
		w := Witness{node, replicaIn(r.StatusOf(node), r.shard)}
		s := w.GetStore()
		if !w.GetJoined() || s.GetDamage() != "" || s.GetMending() || s.GetUnmended() > 0 {
			return false
		}
		if slices.Contains(s.GetChecks(), check) {
			return true
		}
		if source, err := r.ask(ctx, node, w.CheckRequest(check)); err == nil {
			source.close()
		}
	}
	return false
}

// dueReplacement returns a replaceError if the store should go now, or else nil. It is for the replica's goroutine.
func (r *Replica) dueReplacement() error {
	found := r.replaceable.Swap(nil)
	if found == nil || found.store != r.store.Load() || r.Runtime.Elapsed() > found.until || !r.outOfRoom() {
		return nil
	}
	if quarantined, err := store.Quarantined(r.Store); err != nil || len(quarantined) > 0 && !r.mayDelete(quarantined) {
		return nil
	}
	return replaceError{found}
}

// mayDelete reports whether quarantined stores may go with the one in their place. Nobody may be reading them, or have asked to keep one.
func (r *Replica) mayDelete(quarantined []store.Config) bool {
	unread := r.quarantineReaders.Load() == 0 && r.Runtime.Elapsed() >= time.Duration(r.salvagedUntil.Load())
	return unread && r.store.Load().Stored().Index == 0 && !slices.ContainsFunc(quarantined, store.IsKept)
}

// deleteStore leaves a replica that is out of its group with an empty store and no log, unless it has promised more than its peers were found to have.
func (r *Replica) deleteStore(found *Replacement) error {
	if r.Close(); found.index < r.promise.LastIndex {
		return r.orReplace(r.openInPlace()) // It has left without a checkpoint, and will apply the entries after the last one again.
	}
	r.Logger.Warn("deleting a store to make room for a smaller copy, since most of its group has been read and found whole", "their_index", found.index)
	r.tail.reset(hardState{}, store.Point{}, nil)
	clear(r.places)
	if err := store.Delete(r.Store); err != nil {
		return err
	}
	r.retained, r.blockedAt, r.deletedThrough, r.repairer.copyRoom = retainsNothing, 0, r.promise.LastIndex, copyRoom{}
	r.Log.WAL.Stored(r.shard, r.deletedThrough)
	return errors.Join(r.Log.WAL.Collect(), r.openInPlace())
}

// noteStored tells the node's log which of the replica's entries it need not keep.
func (r *Replica) noteStored() {
	r.Log.WAL.Stored(r.shard, max(r.store.Load().Stored().Index, r.deletedThrough))
}
