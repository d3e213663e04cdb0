package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// If every replica's store is damaged, none can be copied, though every row may have a good copy. A replica then rebuilds its own:
// it copies the store that it has put aside, and takes only the rows that it can't read from its peers, whether their stores are
// in place or aside. The result is the store as it was, at the same entry, so no rule of Raft's or of the repair is involved.
//
// Rows with a position come only from a store that is not later, since a later one may have dropped them.
// Heads and values come from any (store/patch.go). Every replica tries, and the others then copy the first that succeeds.

// patchRounds is how often a rebuild asks each peer for the same rows. A peer's store may be on its way aside, or back.
const patchRounds = 2

// rebuild reports whether the replica has brought its store up to one that it had put aside.
func (r *Replica) rebuild(ctx context.Context) (rebuilt bool, err error) {
	began := r.Runtime.Elapsed()
	if !r.holding || began < r.nextRebuild {
		return false, nil
	}
	asides, err := store.Asides(r.Store)
	for _, c := range asides {
		if err = r.rebuildFrom(ctx, c); !errors.As(err, new(sourceError)) {
			rebuilt = err == nil
			break
		}
		r.Logger.Debug("cannot rebuild a damaged store", "dir", c.Dir, "reason", err)
		err = nil
	}
	r.nextRebuild = r.elections(spliceAgainAfter) + spliceRest*(r.Runtime.Elapsed()-began)
	if rebuilt {
		r.Logger.Info("rebuilt a damaged store", "store_index", r.store.Load().Stored().Index)
		r.opens = false
	}
	return rebuilt, err
}

func (r *Replica) rebuildFrom(ctx context.Context, c store.Config) error {
	aside, err := r.openAside(c)
	if err != nil {
		return sourceError{err}
	}
	defer aside.Close() // This closes its snapshots too.
	s, at := r.store.Load(), aside.Stored()
	since := s.Stored().Index
	if at.Index <= since {
		return sourceError{store.ErrBehind}
	}
	named, err := r.gatherNamed(ctx, aside, since) // These come first, since they are few.
	if err != nil {
		return sourceError{err}
	}
	own, err := aside.Snapshot(since)
	if err != nil {
		return sourceError{err}
	}
	log := &pb.Offer{StoreIndex: at.Index, StoreTerm: at.Term, LastIndex: at.Index}
	_, err = r.receive(ctx, s.Import(), log, "its damaged store", func(into transport.Incoming) (err error) {
		switch frame := into.(*pb.Transfer); {
		case ctx.Err() != nil:
			return ctx.Err()
		case own.AtNamed():
			frame.Rows, frame.End = named, true
		default:
			frame.Rows, frame.Progress, err = r.nextPositioned(ctx, own, since)
		}
		return err
	})
	return err
}

// gatherNamed returns all heads and values that have changed after an index.
func (r *Replica) gatherNamed(ctx context.Context, aside *store.Store, since uint64) (all []*pb.Transfer_Row, _ error) {
	own, err := aside.Snapshot(since)
	if err != nil {
		return nil, err
	}
	for own.SkipToNamed(); !own.Done(); {
		rows, err := own.Next(transferFrame)
		if all = append(all, rows...); err == nil {
			continue
		}
		if rows, err = r.patchNamed(ctx, own, err); err != nil {
			return nil, fmt.Errorf("no peer has the heads or values that it lacks: %w", err)
		}
		all = append(all, rows...)
	}
	return all, nil
}

// patchNamed takes a snapshot past a failure among its heads or values, with a peer's, or else by undoing a flipped bit, if a receipt
// or a peer confirms that. If it can't, it returns that failure.
func (r *Replica) patchNamed(ctx context.Context, own *store.Snapshot, failure error) (rows []*pb.Transfer_Row, _ error) {
	if !store.IsDamage(failure) || !own.AtNamed() {
		return nil, failure
	}
	request := &pb.TransferRequest{
		Promise: unkeepable(r.shard), Applied: math.MaxUint64,
		Progress: &pb.Progress{Patch: &pb.Patch{From: own.NamedFrom(), Index: own.Index, Term: own.Term, LastKept: own.LastKept()}},
	}
	ask := func(take func(store.Patch) ([]*pb.Transfer_Row, bool)) bool {
		return r.askForPatch(ctx, request, func(source answer) (moved bool) {
			rows, moved = take(store.Patch{Rows: source.first.Rows, Patch: source.first.Progress.GetPatch()})
			return moved
		})
	}
	if ask(own.TakePatch) {
		return rows, nil
	}
	guess := own.Guess(transferFrame)
	if guess == nil {
		return nil, failure
	}
	request.Progress.Patch.Undone = guess.Undone
	rows, moved := own.TakeConfirmed(guess)
	if !moved && !ask(func(p store.Patch) ([]*pb.Transfer_Row, bool) { return own.TakeAgreed(p, guess) }) {
		return nil, failure
	}
	r.Logger.Warn("undid a flipped bit among heads or values, which a receipt or a peer has confirmed")
	return rows, nil
}

// nextPositioned returns some more contents or records. Contents that no peer has become placeholders.
func (r *Replica) nextPositioned(ctx context.Context, own *store.Snapshot, since uint64) ([]*pb.Transfer_Row, *pb.Progress, error) {
	rows, err := own.Next(transferFrame)
	if !store.IsDamage(err) {
		return rows, own.Progress(), err
	}
	var theirs pb.Transfer
	request := &pb.TransferRequest{Promise: &pb.Promise{Shard: r.shard}, Applied: since, Progress: own.Progress()}
	if r.askForPatch(ctx, request, func(source answer) bool {
		theirs.Reset()
		log := source.first.Offer
		return log != nil && log.StoreIndex <= own.Index && source.next(&theirs) == nil && own.Passes(theirs.Progress)
	}) {
		own.Skip(theirs.Progress)
		return append(rows, theirs.Rows...), theirs.Progress, nil
	}
	own.PastDamage = true
	more, err := own.Next(1)
	own.PastDamage = false
	return append(rows, more...), own.Progress(), err
}

// askForPatch asks the store of each peer, and the one that it may have put aside, until take reports that an answer has helped.
func (r *Replica) askForPatch(ctx context.Context, request *pb.TransferRequest, take func(answer) bool) bool {
	for _, m := range slices.Repeat(r.peers(), patchRounds) {
		for aside := range uint32(2) {
			request.Aside = aside
			source, err := r.ask(ctx, m.Node, request)
			if err != nil {
				continue
			}
			helped := take(source)
			if source.close(); helped {
				return true
			}
		}
	}
	return false
}

// servePatch answers gatherNamed from a store, and the log that follows it. It sends no rows if it can't vouch for any.
func (r *Replica) servePatch(conn *transport.Conn, want *pb.Patch, s *store.Store, t *tail) (err error) {
	if len(want.Undone) > 0 {
		if s, err = s.Unflipped(want.Undone); err != nil {
			return err
		}
		defer s.Close()
	}
	snapshot, err := s.Snapshot(0)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var patch store.Patch
	if later, known := r.changesUntil(snapshot, t, want); known {
		var forward *store.Store
		if later.Values && store.AboutValues(want.From) {
			forward = r.rehearseValues(s, t, snapshot.Index, store.Point{Index: want.Index, Term: want.Term})
			later.Values = forward == nil
		}
		if patch, err = snapshot.Patch(want.From, want.Index, later, transferFrame); err != nil {
			return err
		}
		if forward != nil {
			forward.Overlay(&patch, want.From)
		}
		r.rehearse(s, t, patch.Patch, store.Point{Index: want.Index, Term: want.Term})
	}
	return sendLast(conn, &pb.Transfer{Rows: patch.Rows, Progress: &pb.Progress{Patch: patch.Patch}})
}

// changesUntil returns what may change between a snapshot and an entry that is committed, if that is later.
// A log that has that entry has the committed ones before it.
func (r *Replica) changesUntil(snapshot *store.Snapshot, t *tail, want *pb.Patch) (_ store.Changes, known bool) {
	shard, at := r.Shard(), store.Point{Index: want.Index, Term: want.Term}
	switch {
	case snapshot.Index == 0:
		return store.Changes{}, false
	case snapshot.Index > at.Index:
		split, err := snapshot.SplitAfter(at.Index)
		if err != nil { // Its values are damaged, so only the map can tell. The asker may have seen the last split end.
			split = shard.Last == 0 && r.shard != 0 || shard.Last != shard.AsMade().Last && shard.Last != want.LastKept
		}
		return store.Changes{}, !split
	}
	_, entries, _ := t.after(snapshot.Point)
	if term, err := termAt(snapshot.Point, entries, at.Index); err != nil || term != at.Term {
		return store.Changes{}, false
	}
	return changesBy(entries[:at.Index-snapshot.Index], shard.Loss != nil)
}

// changesBy returns what some entries may change. A request changes no object but its own.
// The commonest ones change no value either, unless they may be the first of an epoch.
func changesBy(entries []*raftpb.Entry, afterLoss bool) (c store.Changes, known bool) {
	c.Objects = map[string]uint64{}
	for _, e := range entries {
		requests, err := RequestsIn(toTransfer(e))
		if err != nil {
			return c, false
		}
		c.Values = c.Values || e.GetType() != raftpb.EntryNormal || afterLoss
		for _, logged := range requests {
			request := new(pb.Request)
			if request.UnmarshalVT(logged.Data) != nil {
				return c, false
			}
			opened := c.Objects[request.Object]
			switch request.Call.(type) {
			case *pb.Request_Commit, *pb.Request_Resolve, *pb.Request_Lookup, *pb.Request_Read, *pb.Request_Probe:
			case *pb.Request_Open:
				opened = e.GetIndex()
			default:
				opened, c.Values = e.GetIndex(), true
			}
			if request.Object != "" {
				c.Objects[request.Object] = opened
			}
		}
	}
	return c, true
}
