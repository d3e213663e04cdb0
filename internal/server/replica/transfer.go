package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	transferFrame = 1 << 20
	// A transfer ends if it makes no progress for this many election time-outs. The asker gives up soon
	// while it waits for an offer, since another peer may have one, and later once there is work to lose.
	offerTimeout, askerTimeout, sourceTimeout = 3, 10, 40
)

// Serve sends a peer one cut of this replica's store and log, less what the peer's store has.
// It works whether or not this replica has joined.
func (r *Replica) Serve(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest) error {
	progress, stop := r.watch(ctx, conn)
	defer stop()
	pacer := r.newSourcePacer(request)
	defer pacer.job.End()
	send := func(frame *pb.Transfer) error {
		defer pacer.begin()
		progress(sourceTimeout)
		pacer.mark(frame)
		if conn.Send(frame); frame.Offer == nil {
			pacer.rest(ctx, frame)
		}
		return conn.Drain(ctx, 2*transferFrame)
	}
	switch {
	case request.Aside != 0:
		progress(sourceTimeout)
		r.asideUsers.Add(1)
		defer r.asideUsers.Add(-1)
		return r.serveAside(ctx, conn, request, send)
	case request.Chunk != 0 && request.Unhurried: // The asker is of a later shard, and needs nothing that waits for a checkpoint.
		return r.sendContents(conn, r.store.Load(), store.Chunk(request.Chunk))
	case request.Chunk != 0:
		return r.serveContents(ctx, conn, store.Chunk(request.Chunk))
	case request.Pieces:
		return r.servePieces(conn, request, send)
	}
	if err := r.prepare(ctx, request); err != nil {
		return err
	}
	return r.serveCut(ctx, conn, request, r.store.Load(), &r.tail, send)
}

// serveCut sends a store, and the entries of a log that follow it.
func (r *Replica) serveCut(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest, s *store.Store, t *tail, send func(*pb.Transfer) error) error {
	if patch := request.Progress.GetPatch(); patch != nil {
		return servePatch(conn, patch, s)
	}
	leading := r.Leader() == pb.NodeOf(r.id) && request.Aside == 0
	snapshot, err := s.Cut(request.Applied, request.Heir)
	r.note(s, err, false)
	if store.IsDamage(err) && request.Heir == nil && (conn.Peer().Role == pki.Admin || request.Progress != nil) { // A salvage or a rebuild can use a part of a store.
		snapshot, err = s.CutWithoutValues(request.Applied)
	}
	if err != nil {
		return err
	}
	defer snapshot.Close()
	snapshot.Skip(request.Progress)
	snapshot.PastDamage = request.PastDamage
	log, entries := t.offer(snapshot.Point, request)
	if request.Heir != nil {
		log, entries = offerToChild(snapshot), nil
	}
	log.Leading, log.Unkept, log.Kept = leading, r.unkept.Load(), snapshot.Kept()
	if log.Aside = request.Aside; request.Aside == 0 {
		log.Unreadable = r.unreadable
	}
	err = send(&pb.Transfer{Offer: log, Progress: snapshot.Progress()})
	if keeps(log, request.Promise) {
		if request.Scavenge && err == nil && conn.Peer().Role == pki.Admin {
			rows, failure := snapshot.Narrow(snapshot.Scavenge(transferFrame))
			return errors.Join(failure, sendLast(conn, &pb.Transfer{Rows: rows, Progress: snapshot.Progress(), Damaged: failure != nil}))
		}
		for err == nil && !snapshot.Done() {
			rows, failure := snapshot.Next(transferFrame)
			frame := &pb.Transfer{Rows: rows, Progress: snapshot.Progress()}
			r.note(s, failure, r.advances(s, request.Promise.Replica, frame.Progress))
			if failure != nil && request.PastDamage && conn.Peer().Role == pki.Admin { // A salvage has no other way to get heads.
				rows, failure = snapshot.Narrow(r.patchForSalvage(ctx, snapshot.Snapshot, failure))
				frame.Rows, frame.Progress = append(frame.Rows, rows...), snapshot.Progress()
			}
			store.Disinherit(frame.Rows, r.shard)
			if frame.Damaged = failure != nil; frame.Damaged {
				return errors.Join(failure, sendLast(conn, frame))
			}
			err = send(frame)
		}
		entries = entries[min(max(request.Applied, log.StoreIndex)-log.StoreIndex, uint64(len(entries))):]
		for err == nil && len(entries) > 0 {
			var frame pb.Transfer
			for _, e := range entries[:fitting(entries, transferFrame)] {
				frame.Entries = append(frame.Entries, toTransfer(e))
			}
			entries, err = entries[len(frame.Entries):], send(&frame)
		}
	}
	if err != nil {
		return err
	}
	return sendLast(conn, &pb.Transfer{End: true})
}

func toTransfer(e *raftpb.Entry) *pb.Transfer_Entry {
	return &pb.Transfer_Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: int32(e.GetType()), Data: e.Data}
}

func fromTransfer(e *pb.Transfer_Entry) *raftpb.Entry {
	return &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data}
}

func sendLast(conn *transport.Conn, frame *pb.Transfer) error {
	conn.Send(frame)
	_ = conn.Receive(new(pb.TransferRequest), 0) // The asker closes the connection once it has read everything.
	return nil
}

// answer is that of a peer that has begun to answer.
type answer struct {
	first *pb.Transfer
	next  func(transport.Incoming) error
	close func()
}

var errHungUp = errors.New("it has nothing to send")

// ask sends a peer a request, and reads the first frame of the answer.
func (r *Replica) ask(ctx context.Context, node uint32, request *pb.TransferRequest) (answer, error) {
	conn, release, err := r.Dial(node)
	if err != nil {
		return answer{}, sourceError{err}
	}
	progress, stop := r.watch(ctx, conn)
	s := answer{first: new(pb.Transfer), close: func() { stop(); release() }, next: func(frame transport.Incoming) error {
		progress(askerTimeout)
		defer progress(sourceTimeout) // This replica's own disk may be slow.
		return conn.Receive(frame, transport.MaxFrame)
	}}
	conn.Send(request)
	if _, err = conn.ReceiveHello(); err == nil {
		if err = conn.Receive(s.first, transport.MaxFrame); errors.Is(err, io.EOF) {
			err = errHungUp
		}
	}
	if err != nil {
		s.close()
		return answer{}, sourceError{err}
	}
	return s, nil
}

// repairFrom adopts a peer's log, if that keeps the promise. It goes on from where earlier peers broke off.
func (r *Replica) repairFrom(ctx context.Context, node uint32) error {
	s := r.store.Load()
	if r.importing == nil {
		r.importing = s.Import()
	}
	stored := s.Stored()
	source, err := r.ask(ctx, node, &pb.TransferRequest{
		Promise: r.promise, Applied: stored.Index, Unhurried: r.newcomer(), Progress: r.importing.Progress(), PastDamage: r.pastDamage,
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
		r.adopt(log, entries)
	}
	return err
}

var errSourceDamaged = errors.New("its store is damaged")

// receive reads the frames after an offer. It brings the store up to the source's, and returns the entries after that.
func (r *Replica) receive(ctx context.Context, rows *store.Import, log *pb.Offer, from string, next func(transport.Incoming) error) (entries []*raftpb.Entry, err error) {
	stored := r.store.Load().Stored().Index
	rows.Restart()
	defer r.closeOwnDisk()
	r.copied, r.resumed = 0, r.Runtime.Elapsed()
	pacer := r.newCopyPacer(r.newcomer() || r.uninitialized() && !r.ready)
	var held int64
	for frame := new(pb.Transfer); !frame.End; r.copied += frame.SizeVT() {
		r.setCondition(fmt.Sprintf("%s: copying from %s, %d MiB so far", r.condition(), from, r.copied>>20), new(uint64(r.copied)))
		frame.Reset()
		if err := next(frame); err != nil {
			return nil, sourceError{err}
		}
		if err := r.recoverLost(frame.Rows); err != nil {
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
		if err = r.finish(rows, log); errors.Is(err, store.ErrBehind) {
			return nil, sourceError{err}
		}
	}
	r.Logger.Debug("copied", "from", from, "bytes", r.copied, "entries", len(entries))
	r.importing, r.copyRoom = nil, copyRoom{}
	return entries, err
}

// watch closes a connection unless progress is called again within the time-out that it last gave.
func (r *Replica) watch(ctx context.Context, conn *transport.Conn) (progress func(elections int), stop func()) {
	extend, stop := transport.Watch(ctx, r.Runtime, conn, r.ElectionTimeout)
	progress = func(elections int) { extend(time.Duration(elections) * r.Timeout()) }
	progress(offerTimeout)
	return progress, stop
}
