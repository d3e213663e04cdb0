package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/store"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

const (
	transferFrame = 1 << 20
	// A transfer ends if it makes no progress for this many election time-outs. The asker gives up soon
	// while it waits for an offer, since another peer may have one, and later once there is work to lose.
	offerPatience, askerPatience, sourcePatience = 3, 10, 40
)

// Serve sends a peer one cut of this replica's store and log, less what the peer's store has.
// It works whether or not this replica has joined.
func (r *Replica) Serve(ctx context.Context, conn *wire.Conn, request *pb.TransferRequest) error {
	// A group in an older term would never make a log that the asker may adopt.
	r.put(event{promisedTerm: request.Promise.GetTerm()})

	progress, stop := r.watch(ctx, conn)
	defer stop()
	if request.Unhurried {
		r.flush(ctx)
	}
	send := func(frame *pb.Transfer) error {
		progress(sourcePatience)
		if conn.Send(frame); request.Unhurried {
			r.pace(ctx, frame)
		}
		return conn.Drain(ctx, 2*transferFrame)
	}
	snapshot, err := r.store.Load().Snapshot(request.Applied)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	log, entries := r.offer(snapshot.Point, request)
	err = send(&pb.Transfer{Offer: log})
	if keeps(log, request.Promise) {
		for err == nil && !snapshot.Done() {
			var frame pb.Transfer
			if frame.Rows, err = snapshot.Next(transferFrame); err == nil {
				err = send(&frame)
			}
		}
		entries = entries[min(max(request.Applied, log.StoreIndex)-log.StoreIndex, uint64(len(entries))):]
		for err == nil && len(entries) > 0 {
			var frame pb.Transfer
			for _, e := range entries[:fitting(entries, transferFrame)] {
				frame.Entries = append(frame.Entries, &pb.Transfer_Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: int32(e.GetType()), Data: e.Data})
			}
			entries, err = entries[len(frame.Entries):], send(&frame)
		}
	}
	if err == nil {
		conn.Send(&pb.Transfer{End: true})
		_ = conn.Receive(new(pb.TransferRequest), 0) // the asker closes once it has read everything
	}
	return err
}

// repairFrom adopts a peer's log, if that keeps the promise.
func (r *Replica) repairFrom(ctx context.Context, node uint32) error {
	conn, release, err := r.Dial(node)
	if err != nil {
		return sourceError{err}
	}
	defer release()
	progress, stop := r.watch(ctx, conn)
	defer stop()
	s := r.store.Load()
	stored := s.Stored()
	conn.Send(&pb.TransferRequest{Promise: r.promise, Applied: stored.Index, Unhurried: r.newcomer()})
	var frame pb.Transfer
	if _, err = conn.ReceiveHello(); err == nil {
		err = conn.Receive(&frame, wire.MaxFrame)
	}
	if err != nil {
		return sourceError{err}
	}
	log := frame.Offer
	if log == nil {
		return sourceError{wire.ErrProtocol}
	}
	needsRows := log.StoreIndex > stored.Index
	if !keeps(log, r.promise) || !needsRows && log.TermAtApplied != stored.Term {
		return unfit(log)
	}

	rows, received := s.Import(), 0
	var entries []*raftpb.Entry
	for !frame.End {
		r.setProblem(fmt.Sprintf("%s: copying from node %d, %d MiB so far", r.condition(), node, received>>20))
		progress(askerPatience)
		frame.Reset()
		if err := conn.Receive(&frame, wire.MaxFrame); err != nil {
			return sourceError{err}
		}
		progress(sourcePatience) // this replica's own disk may be slow
		if err := rows.Add(frame.Rows); errors.Is(err, store.ErrBadRow) {
			return sourceError{err}
		} else if err != nil {
			return err
		}
		for _, e := range frame.Entries {
			entries = append(entries, &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data})
		}
		received += frame.SizeVT()
	}
	if max(log.StoreIndex, stored.Index)+uint64(len(entries)) != log.LastIndex {
		return sourceError{wire.ErrProtocol}
	}
	if needsRows {
		if err := rows.Finish(store.Point{Index: log.StoreIndex, Term: log.StoreTerm}); err != nil {
			return err
		}
	}
	r.adopt(log, entries)
	r.copied = received
	return nil
}

// watch closes a connection unless progress is called again within the patience that it last gave.
func (r *Replica) watch(ctx context.Context, conn *wire.Conn) (progress func(patience int), stop func()) {
	extend, stop := wire.Watch(ctx, r.Runtime, conn, r.ElectionTimeout)
	progress = func(patience int) { extend(time.Duration(patience) * r.ElectionTimeout) }
	progress(offerPatience)
	return progress, stop
}
