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
// Disk is what the node's log holds for it, or nil.
func OpenForSalvage(c Config, p *pb.Promise, disk *wal.Record) (*Replica, error) {
	r := newReplica(c, p)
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
	if err := r.noteInitialized(); err != nil {
		r.Close()
		return nil, err
	}
	r.loadLog(disk)
	if state, entries, ok := r.pieceTogether(s.Stored()); ok { // No anchor has said whether the disk is fresh.
		r.tail.reset(state, s.Stored(), entries)
	}
	return r, nil
}

// FirstKept is the number, in a request for a store that is aside, of the first that a node has kept of a shard's former replicas.
// An earlier release has no store with such a number, and so sends nothing.
const FirstKept = 1000

// ServeKept is Serve for such a store, which c names. No log follows it.
func ServeKept(ctx context.Context, c Config, conn *transport.Conn, request *pb.TransferRequest) error {
	return newReplica(c, &pb.Promise{Shard: request.Source()}).Serve(ctx, conn, request)
}

// serveAside is Serve for a store that has been put aside. If there is none with that number, it sends nothing.
func (r *Replica) serveAside(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest, send func(*pb.Transfer) error) error {
	asides, err := store.Asides(r.Store)
	number := int(request.Aside)
	if r.id == 0 { // It is ServeKept's.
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
	if members, err := s.Value(membersName); members == nil {
		return nil, errors.Join(fmt.Errorf("it lacks the shard's members: %w", errUninitialized), err, s.Close())
	}
	return s, nil
}
