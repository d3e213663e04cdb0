package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// If every replica's store is damaged, none can be copied, though every row may have a good copy. A replica then rebuilds its own:
// it copies the store that it has quarantined, and takes only the rows that it can't read from its peers, whether their stores are
// in place or quarantined. The result is the store as it was, at the same entry, so no rule of Raft's or of the repair is involved.
//
// A complete store can be rebuilt if each of its records has one intact copy (store/lending.go), and each value has one of its two rows,
// or a peer's (store/patch.go). Its heads are remade from the records (store/remake.go). Every replica tries, and the others then copy the first that succeeds.

// patchRounds is how often a rebuild asks each peer for the same rows. A peer's store may be on its way into quarantine, or back.
const patchRounds = 2

// Each row that a rebuild lacks may take it many dials. If the group elects a leader meanwhile, that probably has a store to copy.
var errNewLeader = errors.New("the group has elected a leader meanwhile")

// rebuildNeeded reports whether a rebuild should go on asking for rows. The leader's store may be damaged too,
// so the rebuild after one that was given up always runs to its end.
func (r *repairer) rebuildNeeded() bool {
	return r.gaveUpRebuild || r.leaderTerm.Load() == r.triedInTerm
}

// rebuild reports whether the replica has brought its store up to one that it had quarantined.
func (r *repairer) rebuild(ctx context.Context) (rebuilt bool, err error) {
	began := r.Runtime.Elapsed()
	if r.quarantine.retains() == retainsNothing || began < r.nextRebuild {
		return false, nil
	}
	quarantined, err := store.Quarantined(r.Store)
	for _, c := range quarantined {
		if err = r.rebuildFrom(ctx, c); !errors.As(err, new(sourceError)) {
			rebuilt = err == nil
			break
		}
		r.Logger.Debug("cannot rebuild a damaged store", "dir", c.Dir, "reason", err)
		err = nil
	}
	if r.gaveUpRebuild = !rebuilt && !r.rebuildNeeded(); !r.gaveUpRebuild {
		r.nextRebuild = r.elections(spliceAgainAfter) + spliceRest*(r.Runtime.Elapsed()-began)
	}
	if rebuilt {
		r.Logger.Info("rebuilt a damaged store", "store_index", r.replica.currentStore().Stored().Index)
		r.quarantine.noteRebuilt()
	}
	return rebuilt, err
}

func (r *repairer) rebuildFrom(ctx context.Context, c store.Config) error {
	damaged, err := r.quarantine.openQuarantined(c)
	if err != nil {
		return sourceError{err}
	}
	defer damaged.Close() // This closes its snapshots too.
	s, at := r.replica.currentStore(), damaged.Stored()
	since := s.Stored().Index
	if at.Index <= since {
		return sourceError{store.ErrBehind}
	}
	named, err := r.gatherNamed(ctx, damaged) // These come first, since they are few.
	if err != nil {
		return sourceError{err}
	}
	own, err := damaged.Snapshot(since)
	if err != nil {
		return sourceError{err}
	}
	rows, log := s.Import(), &pb.Offer{StoreIndex: at.Index, StoreTerm: at.Term, LastIndex: at.Index}
	_, err = r.receive(ctx, rows, log, "its damaged store", func(into transport.Incoming) (err error) {
		switch frame := into.(*pb.Transfer); {
		case ctx.Err() != nil:
			return ctx.Err()
		case own.AtNamed():
			if frame.Rows, frame.End = named.rows, true; named.complete {
				r.Logger.Info("remaking the heads of a damaged store")
				err = rows.RemakeHeads(ctx, at, named.lastKept)
			}
		default:
			frame.Rows, err = r.nextPositioned(ctx, own.CutAt(named.lastKept), named.complete)
			if frame.Progress = own.Progress(); r.scrubber.OwesAny(frame.Rows) {
				return errContentsOwed
			}
		}
		return err
	})
	return err
}

// namedRows are a store's values, and its heads too unless it is complete.
type namedRows struct {
	rows     []*pb.Transfer_Row
	complete bool
	lastKept uint64 // The store has given up the hashes above this one.
}

func (r *repairer) gatherNamed(ctx context.Context, damaged *store.Store) (named namedRows, err error) {
	named.rows, err = r.readNamed(ctx, damaged, (*store.Snapshot).SkipToValues)
	values := map[string][]byte{}
	for _, row := range named.rows {
		store.NoteValue(values, row)
	}
	named.complete, named.lastKept = store.CompleteIn(values) || r.shard == 0, store.LastKept(values, nil) // The control group has no objects.
	if err == nil && !named.complete {
		named.rows, err = r.readNamed(ctx, damaged, (*store.Snapshot).SkipToNamed)
	}
	return named, err
}

// readNamed returns the heads and values that are left of a store after a skip.
func (r *repairer) readNamed(ctx context.Context, damaged *store.Store, skip func(*store.Snapshot)) (all []*pb.Transfer_Row, _ error) {
	own, err := damaged.Snapshot(0)
	if err != nil {
		return nil, err
	}
	for skip(own); !own.Done(); {
		rows, err := own.Next(transferFrame)
		if all = append(all, rows...); err == nil {
			continue
		}
		if rows, err = r.patchNamed(ctx, own, err, r.rebuildNeeded); err != nil {
			return nil, fmt.Errorf("no peer has the heads or values that it lacks: %w", err)
		}
		all = append(all, rows...)
	}
	return all, nil
}

// patchNamed takes a snapshot past a failure among its heads or values, with a peer's, or else by correcting a wrapped key.
// If it can't, it returns that failure.
func (e *env) patchNamed(ctx context.Context, own *store.Snapshot, failure error, needed func() bool) (rows []*pb.Transfer_Row, _ error) {
	if !store.IsDamage(failure) || !own.AtNamed() {
		return nil, failure
	}
	request := &pb.TransferRequest{
		Promise: unkeepable(e.shard), Applied: math.MaxUint64,
		Progress: &pb.Progress{Patch: &pb.Patch{From: own.NamedFrom(), Index: own.Index, Term: own.Term, LastKept: own.Kept().GetLast()}},
	}
	if e.askForPatch(ctx, request, needed, func(source answer) (moved bool) {
		rows, moved = own.TakePatch(store.Patch{Rows: source.first.Rows, Until: source.first.Progress.GetPatch().GetUntil(), Kept: source.first.Offer.GetKept()})
		return moved
	}) {
		return rows, nil
	}
	rows, moved := own.Correct(transferFrame)
	if !moved {
		return nil, failure
	}
	e.Logger.Warn("undid a flipped bit in a wrapped key, which now unwraps")
	return rows, nil
}

// nextPositioned returns some more contents or records. Contents that no peer has become placeholders.
func (r *repairer) nextPositioned(ctx context.Context, own *store.Cut, complete bool) ([]*pb.Transfer_Row, error) {
	rows, err := own.Next(transferFrame)
	borrow := func(pastDamage bool) bool {
		request := &pb.TransferRequest{Promise: &pb.Promise{Shard: r.shard}, Progress: store.ToBorrow(own.Progress(), own.Index), PastDamage: pastDamage}
		return r.askForPatch(ctx, request, r.rebuildNeeded, func(source answer) bool {
			var theirs pb.Transfer
			if source.first.Offer == nil || source.next(&theirs) != nil {
				return false
			}
			lent, moved := own.Borrow(source.first.Offer, &theirs, complete)
			rows = append(rows, store.NarrowBorrowed(lent, own.Last())...)
			return moved
		})
	}
	if !store.IsDamage(err) {
		return rows, err
	} else if borrow(false) {
		return rows, nil
	} else if !r.rebuildNeeded() { // Some peers may not have been asked, so this is no reason for a placeholder.
		return nil, errNewLeader
	}
	own.PastDamage = true
	more, err := own.Next(1)
	own.PastDamage = false
	if rows = append(rows, more...); store.IsDamage(err) && borrow(true) { // A placeholder takes a receipt, which only a peer may have.
		err = nil
	}
	return rows, err
}

// askForPatch asks the store of each peer, and the one that it may have quarantined, until take reports that an answer has helped,
// or none is needed any more.
func (e *env) askForPatch(ctx context.Context, request *pb.TransferRequest, needed func() bool, take func(answer) bool) bool {
	for _, m := range slices.Repeat(e.peers(), patchRounds) {
		for number := range uint32(2) {
			if !needed() {
				return false
			}
			request.Aside = number
			source, err := e.ask(ctx, m.Node, request)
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

// servePatch answers patchNamed from a store. It vouches for no head if it has given up a range that the asker may still keep.
func servePatch(conn *transport.Conn, want *pb.Patch, s *store.Store) error {
	snapshot, err := s.CutWithoutValues(0)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var patch store.Patch
	if snapshot.Index == want.Index || string(want.From) >= store.FirstValueKey || snapshot.Last() >= cmp.Or(want.LastKept, math.MaxUint64) {
		if patch, err = snapshot.Patch(want.From, want.Index, transferFrame); err != nil {
			return err
		}
	}
	return sendLast(conn, &pb.Transfer{
		Offer: &pb.Offer{Kept: patch.Kept}, Rows: patch.Rows, Progress: &pb.Progress{Patch: &pb.Patch{Index: snapshot.Index, Until: patch.Until}},
	})
}
