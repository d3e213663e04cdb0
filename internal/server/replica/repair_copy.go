package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A long copy is made in rounds, each of a store that has just taken all that was applied. So little is left for
// the replica's own log, which its node's other replicas wait for, and for the leader, whose callers would wait.

const (
	// A round of this many bytes is the last.
	smallRound = 4 << 20
	maxRounds  = 8
)

// caughtUp reports whether a copy is as close to its source as rounds will bring it. Each reads all heads, so under load none may be small.
func (r *repairer) caughtUp(rounds int) bool { return r.copied < smallRound || rounds >= maxRounds }

// copyFrom is repairFrom, in rounds.
func (r *repairer) copyFrom(ctx context.Context, node uint32) error {
	for round := 1; ; round++ {
		if err := r.repairFrom(ctx, node); err != nil || r.caughtUp(round) {
			return err
		}
	}
}

// repairFrom adopts a peer's log, if that keeps the promise. It goes on from where earlier peers broke off.
func (r *repairer) repairFrom(ctx context.Context, node uint32) error {
	s := r.replica.currentStore()
	if r.importing == nil {
		r.importing = s.Import()
	}
	stored := s.Stored()
	source, err := r.ask(ctx, node, &pb.TransferRequest{
		Promise: r.promise, Applied: stored.Index, Unhurried: r.replica.newcomer(), Progress: r.importing.Progress(), PastDamage: r.pastDamage,
	})
	if err != nil {
		return err
	}
	defer source.close()
	log := source.first.Offer
	if log == nil {
		return sourceError{transport.ErrProtocol}
	}
	if !keeps(log, r.promise) || log.StoreIndex <= stored.Index && log.TermAtApplied != stored.Term {
		return unfit(log)
	}
	entries, err := r.receive(ctx, r.importing, log, fmt.Sprint("node ", node), source.next)
	if err == nil {
		r.replica.adopt(log, entries)
	}
	return err
}

var errSourceDamaged = errors.New("its store is damaged")

// receive reads the frames after an offer. It brings the store up to the source's, and returns the entries after that.
func (r *repairer) receive(ctx context.Context, rows *store.Import, log *pb.Offer, from string, next func(transport.Incoming) error) (entries []*raftpb.Entry, err error) {
	stored := r.replica.currentStore().Stored().Index
	rows.Restart()
	search := diskSearch{env: r.env, store: r.replica.currentStore(), retained: r.quarantine.retains(), notFound: r.scrubber.Imported}
	defer search.close()
	r.copied, r.resumed = 0, r.Runtime.Elapsed()
	pacer := r.newCopyPacer(r.replica.newcomer() || r.replica.uninitialized() && !r.ready)
	var held int64
	for frame := new(pb.Transfer); !frame.End; r.copied += frame.SizeVT() {
		r.replica.setCondition(fmt.Sprintf("%s: copying from %s, %d MiB so far", r.condition(), from, r.copied>>20), new(uint64(r.copied)))
		frame.Reset()
		if err := next(frame); err != nil {
			return nil, sourceError{err}
		}
		if err := search.recoverLost(frame.Rows); err != nil {
			return nil, err
		}
		for _, e := range frame.Entries {
			if e.Index > stored {
				held += int64(len(e.Data))
			}
		}
		if err := r.awaitRoom(ctx, rows, log, frame, held); err != nil {
			return nil, err
		}
		pacer.begin()
		if err := rows.Add(frame.Rows); errors.Is(err, store.ErrBadRow) {
			return nil, sourceError{err}
		} else if err != nil {
			return nil, err
		}
		if rows.Took(frame.Progress, log.StoreIndex); frame.Damaged {
			return nil, sourceError{errSourceDamaged}
		}
		if !frame.End && (!r.copyingSeed || r.Shard().Loss == nil) { // A restored shard serves nobody until its seed is in.
			pacer.rest(ctx, frame.Urgency, frame.SizeVT())
		}
		for _, e := range frame.Entries {
			if e.Index > stored {
				entries = append(entries, fromTransfer(e))
			}
		}
	}
	if max(log.StoreIndex, stored)+uint64(len(entries)) != log.LastIndex {
		return nil, unfit(log)
	}
	if log.StoreIndex > stored {
		if err = r.replica.finishCopy(rows, log); errors.Is(err, store.ErrBehind) {
			return nil, sourceError{err}
		}
	}
	r.Logger.Debug("copied", "from", from, "bytes", r.copied, "entries", len(entries))
	r.importing, r.copyRoom = nil, copyRoom{}
	return entries, err
}

// finishCopy completes an import. With a split snapshot come the child's founders, which is what makes a store initialized.
func (r *Replica) finishCopy(rows *store.Import, log *pb.Offer) error {
	at := store.Point{Index: log.StoreIndex, Term: log.StoreTerm}
	if log.Bequest {
		founders, err := r.founders().MarshalVT()
		if err = cmp.Or(err, rows.Add([]*pb.Transfer_Row{store.ValueRow(at, membersName, founders)})); err != nil {
			return err
		}
	}
	if err := r.Scrubber.FinishImport(rows, at); err != nil {
		return err
	}
	return r.noteInitialized()
}

// A replica that is added to a group copies a follower's store before it joins Raft. It copies slowly, so that
// the source's callers hardly notice.

// newcomer reports whether the replica was added to a running group, and has never joined it.
func (r *Replica) newcomer() bool {
	return r.promise.Stamp == nil && !slices.Contains(r.founders().Voters, r.id)
}

// condition is the word for a replica that is out of its group.
func (r *repairer) condition() string {
	if r.promise.Stamp == nil {
		return "new"
	}
	return "stale"
}
