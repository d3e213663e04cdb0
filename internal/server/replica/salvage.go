package replica

import (
	"context"
	"errors"
	"fmt"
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
	if err != nil { // Its log, or a store that is aside, may still be of use.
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

// FirstKept is the number, in a request for a store that is aside, of the first that a node has kept of a shard's former replicas.
const FirstKept = 1000

// Former is what a node's log has left of a replica that has been deleted.
type Former struct {
	Fragments []*wal.Record
	// Failure says why the log could not be read. The store is still offered, but a request for pieces fails, so the salvage names the gap.
	Failure error
}

// ServeKept is Serve and ServeRemains for such a store, which c names.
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
	return r.ServeRemains(ctx, conn, request)
}

// serveAside is Serve for a store that has been put aside. If there is none with that number, it sends nothing.
func (r *Replica) serveAside(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest, send func(*pb.Transfer) error) error {
	asides, err := store.Asides(r.Store)
	number := int(request.Aside)
	if r.former != nil && number >= FirstKept { // It is ServeKept's.
		asides, number = []store.Config{r.Store}, 1
	}
	if err == nil && number > len(asides) {
		return nil
	}
	var s *store.Store
	if err == nil {
		s, err = r.openAside(asides[number-1])
	}
	if err != nil {
		return sendLast(conn, &pb.Transfer{Offer: &pb.Offer{Aside: request.Aside, Unreadable: err.Error()}, End: true})
	}
	defer s.Close()
	if request.Chunk != 0 {
		return r.sendContents(conn, s, store.Chunk(request.Chunk))
	}
	log := &r.tail
	if state, entries, ok := r.pieceTogether(s.Stored()); ok {
		log = &tail{state: state, base: s.Stored(), entries: entries}
	}
	return r.serveCut(ctx, conn, request, s, log, send)
}

func (r *Replica) openAside(c store.Config) (*store.Store, error) {
	s, err := store.OpenReadOnly(c)
	if err != nil || r.Shard().Parent == 0 {
		return s, err
	}
	if members, err := s.Value(membersName); members == nil && !r.hidesMembers(err) {
		return nil, errors.Join(fmt.Errorf("it lacks the shard's members: %w", errUninitialized), err, s.Close())
	}
	return s, nil
}

// patchForSalvage is patchNamed, which also gets past a flipped bit among the records, if a chain confirms it.
func (r *Replica) patchForSalvage(ctx context.Context, own *store.Snapshot, failure error) ([]*pb.Transfer_Row, error) {
	if store.IsDamage(failure) && !own.AtNamed() {
		if rows, moved := own.Correct(transferFrame); moved {
			r.Logger.Warn("undid a flipped bit in a receipt for a backup, which its chain has confirmed")
			return rows, nil
		}
	}
	return r.patchNamed(ctx, own, failure)
}
