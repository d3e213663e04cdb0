package replica

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// OpenForSalvage opens a replica that only Serve may use. It changes nothing on the disk, which may be read-only.
// Disk is what the node's log holds for it, or nil. Former is nil unless that log has dropped the replica.
func OpenForSalvage(c Config, p *pb.Promise, disk *wal.Record, former *Former) (*Replica, error) {
	r := newReplica(c, p)
	r.former = former
	s, err := store.OpenReadOnly(c.Store)
	if err != nil { // Its log, or a store that is quarantined, may still be of use.
		if _, missing := c.Store.FS.Stat(c.Store.Dir); !errors.Is(missing, fs.ErrNotExist) {
			r.unreadable = err.Error()
		}
		empty := c.Store
		empty.FS = vfs.NewMem()
		if s, err = store.Open(empty); err != nil {
			return nil, err
		}
	}
	r.store.Store(s)
	if former == nil {
		r.findOverlooked()
	}
	r.loadLog(disk)
	if err := r.noteInitialized(); r.hidesMembers(err) {
		r.initialized.Store(true)
	} else if err != nil && !store.IsDamage(err) {
		r.Close()
		return nil, err
	}
	if state, entries, ok := r.pieceTogether(s.Stored()); ok { // No anchor has said whether the disk is fresh.
		r.tail.reset(state, s.Stored(), entries)
	}
	return r, nil
}

// Former is what a node's log has left of a replica that has been deleted.
type Former struct {
	Fragments []*wal.Record
	// Failure says why the log could not be read. The store is still offered, but a request for pieces fails, so the salvage names the gap.
	Failure error
}

// ServeKept is Serve and ServeSurvivingLog for such a store, which c names.
func ServeKept(ctx context.Context, c Config, former *Former, conn *transport.Conn, request *pb.TransferRequest) error {
	last := &pb.Promise{Shard: request.Source()}
	if n := len(former.Fragments); n > 0 {
		last = former.Fragments[n-1].Promise
	}
	if !request.Pieces {
		r := newReplica(c, last)
		r.former = former
		return r.Serve(ctx, conn, request)
	}
	if len(former.Fragments) == 0 && former.Failure == nil {
		return sendLast(conn, &pb.Transfer{End: true})
	}
	r, err := OpenForSalvage(c, last, nil, former)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.ServeSurvivingLog(ctx, conn, request)
}

// patchForSalvage is patchNamed, which also gets past a flipped bit among the records, if a chain confirms it.
func (e *env) patchForSalvage(ctx context.Context, own *store.Snapshot, failure error) ([]*pb.Transfer_Row, error) {
	if store.IsDamage(failure) && !own.AtNamed() {
		if rows, moved := own.Correct(transferFrame); moved {
			e.Logger.Warn("undid a flipped bit in a receipt for a backup, which its chain has confirmed")
			return rows, nil
		}
	}
	return e.patchNamed(ctx, own, failure, func() bool { return true })
}

// Committed returns the store of a replica that was opened for a salvage, and the entries after it that its disk calls committed.
func (r *Replica) Committed() (s *store.Store, committed []*pb.Transfer_Entry) {
	s = r.store.Load()
	state, entries, _ := r.tail.after(s.Stored())
	for _, e := range entries {
		if e.GetIndex() <= state.commit {
			committed = append(committed, toTransfer(e))
		}
	}
	return s, committed
}
