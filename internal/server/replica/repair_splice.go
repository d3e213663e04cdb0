package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// If every replica's log is damaged, each in another place, none keeps its promise, though every entry has a good copy.
// A stale replica then gathers all entries that are left, and puts its promised log together again.
//
// That is safe by Raft's log matching: an index and a term name one entry, and all the entries before it. So the
// splice starts at the promised entry, and steps back only to an entry that is known to be the one before.

const (
	spliceAgainAfter = 4 // This is in election time-outs.
	// spliceRest is how many times as long as an attempt took the replica waits for the next, besides.
	spliceRest = 10
)

// pieces are entries of any logs of one group.
type pieces map[store.Point]*pb.Transfer_Entry

func (ps pieces) add(list []*pb.Transfer_Entry) {
	for _, e := range list {
		if at := (store.Point{Index: e.Index, Term: e.Term}); ps[at] == nil || e.PreviousTerm != 0 {
			ps[at] = e
		}
	}
}

// splice returns the entries that lead from a store to the last entry of a promise. If it fails,
// missing is the highest index that it could not get past.
func (ps pieces) splice(stored store.Point, p *pb.Promise) (entries []*raftpb.Entry, missing uint64, ok bool) {
	at := store.Point{Index: p.LastIndex, Term: p.LastTerm}
	for at.Index > stored.Index && ps[at] != nil {
		e := ps[at]
		entries = append(entries, fromTransfer(e))
		switch at.Index--; {
		case e.PreviousTerm != 0:
			at.Term = e.PreviousTerm
		case at.Index == stored.Index && p.Commit >= stored.Index: // Both have the committed entry there.
			at = stored
		default: // If there is one of the same term, its leader made the two in a row.
		}
	}
	slices.Reverse(entries)
	return entries, at.Index, at == stored
}

// appendRun appends, as pieces, those entries of an unbroken run that are after an index.
func appendRun(list []*pb.Transfer_Entry, after, previousTerm uint64, run []*raftpb.Entry) []*pb.Transfer_Entry {
	for _, e := range run {
		if e.GetIndex() > after {
			list = append(list, toTransfer(e))
			list[len(list)-1].PreviousTerm = previousTerm
		}
		previousTerm = e.GetTerm()
	}
	return list
}

// fragments returns what the replica's disk had of its log at the start, or when the replica was deleted.
func (r *Replica) fragments() []*wal.Record {
	if r.former != nil {
		return r.former.Fragments
	}
	return r.Log.WAL.Fragments(r.shard)
}

// findOverlooked adds to the fragments what a start could not read.
func (r *Replica) findOverlooked() {
	if err := r.Log.WAL.FindOverlooked(r.promise); err != nil {
		r.Logger.Warn("cannot search the older segments of the log", "error", err)
	}
}

// ownPieces lists the entries after an index that the replica's tail or its disk has. The store in place has no say, since
// they may follow one that is quarantined.
func (r *Replica) ownPieces(after uint64) []*pb.Transfer_Entry {
	base, entries := r.tail.all()
	list := appendRun(nil, after, base.Term, entries)
	for _, fragment := range r.fragments() {
		list = appendRun(list, after, fragment.PreviousTerm, fragment.Entries)
	}
	return list
}

// searchOwnLog returns all entries after the store that the replica's disk has left, even in segments that a start passes over.
func (r *Replica) searchOwnLog() pieces {
	r.findOverlooked()
	stored, all := r.store.Load().Stored(), pieces{}
	all.add(r.ownPieces(stored.Index))
	return all
}

// pieceTogether returns the latest log after a state of a store that the replica's own disk still has all of,
// if that is not the tail. Like the log of a disk that was rolled back, it is one that the replica once had.
func (r *Replica) pieceTogether(stored store.Point) (hardState, []*raftpb.Entry, bool) {
	_, _, intact := r.tail.after(stored)
	own := pieces{}
	own.add(r.ownPieces(stored.Index))
	for _, fragment := range slices.Backward(r.fragments()) {
		p := fragment.Promise
		if p.Replica != r.id || intact && p.Stamp.Compare(r.diskStamp) <= 0 {
			break
		}
		if entries, _, ok := own.splice(stored, p); ok {
			return hardState{p.Term, p.Vote, p.Commit}, entries, true
		}
	}
	return hardState{}, nil, false
}

// repairFromPieces reports whether the replica has put its promised log together, and adopted it.
func (r *repairer) repairFromPieces(ctx context.Context) (bool, error) {
	if r.promise.Stamp == nil || r.quarantine.retains() == retainsFallback { // A store that is quarantined comes back first.
		return false, nil
	}
	stored, all := r.replica.currentStore().Stored(), r.replica.searchOwnLog()
	var stores, quarantined []storeSource
	for _, m := range r.Shard().Members {
		if m.Replica == r.id {
			continue
		}
		if index, answers := r.fetchPieces(ctx, m.Node, stored.Index, all); answers {
			stores, quarantined = append(stores, storeSource{m.Node, 0, index}), append(quarantined, storeSource{m.Node, 1, math.MaxUint64})
		}
	}
	// What no log has may be in a peer's store, or even in one that it has quarantined since some table is missing.
	entries, missing, ok := all.splice(stored, r.promise)
	for _, source := range append(stores, quarantined...) {
		if ok || source.index < missing || source.index <= stored.Index {
			continue
		}
		if err := r.copyStore(ctx, source); err != nil && !errors.As(err, new(sourceError)) {
			return false, err
		}
		stored = r.replica.currentStore().Stored()
		entries, missing, ok = all.splice(stored, r.promise)
	}
	if ok = ok && !r.replica.uninitialized(); ok { // A child's replica that has lost its store needs a peer's first.
		r.replica.adopt(&pb.Offer{LastIndex: r.promise.LastIndex, LastTerm: r.promise.LastTerm}, entries)
		r.Logger.Info("adopted a log that was put together from damaged ones", "promised_index", r.promise.LastIndex)
	}
	return ok, nil
}

// fetchPieces adds all that a peer sends of its entries after an index, and returns where its store ends.
func (r *repairer) fetchPieces(ctx context.Context, node uint32, after uint64, into pieces) (storeIndex uint64, answers bool) {
	source, err := r.ask(ctx, node, &pb.TransferRequest{Promise: unkeepable(r.shard), Applied: after, Pieces: true})
	if err != nil {
		return 0, false
	}
	defer source.close()
	for frame := new(pb.Transfer); source.next(frame) == nil && !frame.End; frame = new(pb.Transfer) {
		into.add(frame.Pieces)
	}
	return source.first.Offer.GetStoreIndex(), true
}

// storeSource is a peer's store, or one that it may have quarantined.
type storeSource struct {
	node   uint32
	number uint32 // This numbers the quarantined stores, and is 0 for the one in use.
	index  uint64 // The store holds nothing beyond this index.
}

// copyStore brings the replica's store up to a peer's, whatever that one's log holds. A store is a committed prefix, so that is always safe.
func (r *repairer) copyStore(ctx context.Context, from storeSource) error {
	s := r.replica.currentStore()
	request := &pb.TransferRequest{Promise: &pb.Promise{Shard: r.shard}, Applied: s.Stored().Index, Aside: from.number, PastDamage: true}
	source, err := r.ask(ctx, from.node, request)
	if err != nil {
		return err
	}
	defer source.close()
	if source.first.Offer.GetStoreIndex() <= request.Applied {
		return sourceError{store.ErrBehind}
	}
	_, err = r.receive(ctx, s.Import(), source.first.Offer, fmt.Sprint("node ", from.node), source.next)
	return err
}
