package replica

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Serve sends a peer one cut of this replica's store and log, less what the peer's store has.
// It works whether or not this replica has joined.
func (r *Replica) Serve(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest) error {
	progress, stop := r.watch(ctx, conn)
	defer stop()
	pacer := r.newSourcePacer(request)
	defer pacer.job.End()
	timeout, finish := sourceTimeout, func(frame *pb.Transfer) error { return sendLast(conn, frame) }
	send := func(frame *pb.Transfer) error {
		if frame.End || frame.Damaged {
			return finish(frame)
		}
		if frame.Offer != nil && request.Heartbeats && !request.Scavenge && !request.Pieces && conn.Peer().Role == pki.Admin {
			frame.Offer.Heartbeats = true
			finish = r.takeHeartbeats(conn, progress)
		}
		defer pacer.begin()
		for _, row := range frame.Rows {
			if _, lost := store.Lost(row); lost {
				timeout += borrowTimeout
			}
		}
		progress(timeout)
		pacer.mark(frame)
		if conn.Send(frame); frame.Offer == nil {
			pacer.rest(ctx, frame)
		}
		return conn.Drain(ctx, 2*transferFrame)
	}
	switch {
	case request.Aside != 0:
		progress(sourceTimeout)
		r.quarantineReaders.Add(1)
		defer r.quarantineReaders.Add(-1)
		if conn.Peer().Role == pki.Admin {
			defer func() { r.salvagedUntil.Store(int64(r.elections(scrub.ServingGrace))) }()
		}
		return r.serveQuarantined(ctx, conn, request, pacer, progress, send)
	case request.Chunk != 0:
		return serveChunks(conn, request, progress, func(next *pb.TransferRequest) *pb.Transfer { return r.Contents(ctx, next) })
	case request.Pieces:
		return r.servePieces(conn, request, send)
	}
	if err := r.prepareCut(ctx, request); err != nil {
		return err
	}
	return r.serveCut(ctx, conn, request, r.store.Load(), &r.tail, pacer, send)
}

// takeHeartbeats keeps a transfer going for as long as its asker sends them. The result takes the place of sendLast.
func (r *Replica) takeHeartbeats(conn *transport.Conn, progress func(elections int)) (finish func(*pb.Transfer) error) {
	listener := host.NewGroup(r.Runtime)
	listener.Go(func() { // This ends with the connection.
		for conn.Receive(new(pb.TransferRequest), 0) == nil {
			progress(sourceTimeout)
		}
	})
	return func(last *pb.Transfer) error {
		conn.Send(last)
		listener.Wait()
		return nil
	}
}

// serveChunks answers a request for a chunk, and then each further one that differs only in its chunk.
func serveChunks(conn *transport.Conn, first *pb.TransferRequest, progress func(elections int), contents func(*pb.TransferRequest) *pb.Transfer) error {
	for request := first.CloneVT(); ; {
		progress(sourceTimeout)
		conn.Send(contents(request))
		next := new(pb.TransferRequest)
		if conn.Receive(next, transport.MaxRequest) != nil {
			return nil // The asker has hung up.
		}
		request.Chunk = next.Chunk
		if next.Chunk == 0 || !next.EqualVT(request) {
			return transport.ErrProtocol
		}
	}
}

// serveCut sends a store, and the entries of a log that follow it. Send waits for the asker to hang up after a last frame.
func (r *Replica) serveCut(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest, s *store.Store, t *tail, pacer *sourcePacer, send func(*pb.Transfer) error) error {
	if patch := request.Progress.GetPatch(); patch != nil {
		return servePatch(conn, patch, s)
	}
	leading := r.Leader() == pb.NodeOf(r.id) && request.Aside == 0
	snapshot, err := s.Cut(request.Applied, request.Heir)
	r.Scrubber.Note(s, err, false)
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
	log.Leading, log.Unkept, log.Kept = leading, r.repairer.unkept.Load(), snapshot.Kept()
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
			rows, failure := snapshot.Next(pacer.nextStep())
			frame := &pb.Transfer{Rows: rows, Progress: snapshot.Progress()}
			r.Scrubber.Note(s, failure, r.Scrubber.Advances(s, request.Promise.Replica, frame.Progress))
			if failure != nil && request.PastDamage && conn.Peer().Role == pki.Admin { // A salvage has no other way to get heads.
				rows, failure = snapshot.Narrow(r.patchForSalvage(ctx, snapshot.Snapshot, failure))
				frame.Rows, frame.Progress = append(frame.Rows, rows...), snapshot.Progress()
			}
			if conn.Peer().Role == pki.Node && r.Scrubber.OwesAny(frame.Rows) {
				return send(&pb.Transfer{Damaged: true})
			}
			store.Disinherit(frame.Rows, r.shard)
			if frame.Damaged = failure != nil; frame.Damaged {
				return errors.Join(failure, send(frame))
			}
			err = send(frame)
		}
		if err == nil {
			err = sendEntries(entries[min(max(request.Applied, log.StoreIndex)-log.StoreIndex, uint64(len(entries))):], send)
		}
	}
	if err != nil {
		return err
	}
	return send(&pb.Transfer{End: true})
}

func sendEntries(entries []*raftpb.Entry, send func(*pb.Transfer) error) (err error) {
	for err == nil && len(entries) > 0 {
		var frame pb.Transfer
		for _, e := range entries[:fitting(entries, transferFrame)] {
			frame.Entries = append(frame.Entries, toTransfer(e))
		}
		entries, err = entries[len(frame.Entries):], send(&frame)
	}
	return err
}

// prepareCut does what a request for a transfer needs done before the cut.
func (r *Replica) prepareCut(ctx context.Context, request *pb.TransferRequest) error {
	if r.uninitialized() {
		return errUninitialized
	}
	if child := request.Heir; child == nil {
		// A group in an older term would never make a log that the asker may adopt.
		r.put(event{promisedTerm: request.Promise.GetTerm()})
	} else if request.Ready && r.awaitSplit(ctx, child.Id) {
		return nil
	}
	if request.Unhurried || request.Heir != nil || request.Progress != nil && request.Progress.Patch == nil || r.unstoredAfter(request.Applied) >= smallRound {
		r.flush(ctx)
	}
	return nil
}

// offerToChild describes a cut as a committed log with no entries.
func offerToChild(cut *store.Cut) *pb.Offer {
	return &pb.Offer{
		Term: cut.Term, Commit: cut.Index, LastIndex: cut.Index, LastTerm: cut.Term, StoreIndex: cut.Index, StoreTerm: cut.Term,
		Bequest: cut.SplitSnapshot != nil,
	}
}

// serveQuarantined is Serve for a store that has been quarantined. If there is none with that number, it sends nothing.
func (r *Replica) serveQuarantined(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest, pacer *sourcePacer,
	progress func(elections int), send func(*pb.Transfer) error) error {
	quarantined, err := store.Quarantined(r.Store)
	number := int(request.Aside)
	if r.former != nil && number >= pb.FirstKept { // It is ServeKept's.
		quarantined, number = []store.Config{r.Store}, 1
	}
	if err == nil && number > len(quarantined) {
		return nil
	}
	var s *store.Store
	if err == nil {
		s, err = r.openQuarantined(quarantined[number-1])
	}
	if err != nil {
		return sendLast(conn, &pb.Transfer{Offer: &pb.Offer{Aside: request.Aside, Unreadable: err.Error()}, End: true})
	}
	defer s.Close()
	if request.Chunk != 0 {
		return serveChunks(conn, request, progress, func(next *pb.TransferRequest) *pb.Transfer { return r.contentsIn(s, store.Chunk(next.Chunk)) })
	}
	log := &r.tail
	if state, entries, ok := r.pieceTogether(s.Stored()); ok {
		log = &tail{state: state, base: s.Stored(), entries: entries}
	}
	return r.serveCut(ctx, conn, request, s, log, pacer, send)
}

// servePieces answers fetchPieces. A replica that is uninitialized since it has lost its store still has its log.
func (r *Replica) servePieces(conn *transport.Conn, request *pb.TransferRequest, send func(*pb.Transfer) error) error {
	if _, last := r.tail.end(); r.uninitialized() && last.Index == 0 && len(r.fragments()) == 0 {
		return errUninitialized
	}
	stored := r.store.Load().Stored()
	log, _ := r.tail.offer(stored, request)
	if err := send(&pb.Transfer{Offer: log}); err != nil {
		return err
	}
	for list := r.ownPieces(request.Applied); len(list) > 0; {
		n := 0
		for size := 0; n < len(list) && size < transferFrame; n++ {
			size += list[n].SizeVT()
		}
		if err := send(&pb.Transfer{Pieces: list[:n]}); err != nil {
			return err
		}
		list = list[n:]
	}
	return sendLast(conn, &pb.Transfer{End: true})
}
