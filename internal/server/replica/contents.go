package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file connects a replica to its scrubber, and answers other replicas' scrubbers.

// scrubbed is a replica as its scrubber sees it.
type scrubbed struct{ r *Replica }

func (s scrubbed) Store() *store.Store    { return s.r.store.Load() }
func (s scrubbed) Shard() *pb.ShardInfo   { return s.r.Shard() }
func (s scrubbed) Peers() []*pb.Member    { return s.r.peers() }
func (s scrubbed) Joined() bool           { return s.r.Status().Joined }
func (s scrubbed) KeepsQuorum() bool      { return s.r.keepsQuorum() }
func (s scrubbed) ReportDamage(err error) { s.r.put(event{damaged: err}) }
func (s scrubbed) ConfirmRetention()      { s.r.confirmWithPeers() }

// Flush does without a checkpoint on a disk that is short of space, since a check may be what frees some.
func (s scrubbed) Flush(ctx context.Context) bool {
	for applied := s.r.applied.Load(); s.Store().Stored().Index < applied && !s.r.Log.Disk().Short; s.r.flush(ctx) {
		if !s.Joined() || ctx.Err() != nil {
			return false
		}
	}
	return s.Joined()
}

func (scrubbed) RequestsIn(e *raftpb.Entry) ([]store.Request, error) {
	return RequestsIn(toTransfer(e))
}

func (s scrubbed) NewAsker() scrub.Asker {
	return &chunkAsker{env: &s.r.env, open: map[uint32]answer{}}
}

// chunkAsker keeps its connection to each node, since a handshake costs far more than a chunk.
type chunkAsker struct {
	*env
	open map[uint32]answer
}

func (a *chunkAsker) Ask(ctx context.Context, node uint32, request *pb.TransferRequest) (*pb.Transfer, error) {
	if source, isOpen := a.open[node]; isOpen {
		frame := new(pb.Transfer)
		source.send(request)
		if source.next(frame) == nil {
			return frame, nil
		}
		source.close() // The node has waited too long for this request, or answers only one on a connection, as release 0.6 does.
		delete(a.open, node)
	}
	source, err := a.ask(ctx, node, request)
	if err == nil {
		a.open[node] = source
	}
	return source.first, err
}

func (a *chunkAsker) Close() {
	for _, node := range slices.Sorted(maps.Keys(a.open)) {
		a.open[node].close()
	}
}

// Contents answers a request for a chunk of the store in use.
func (r *Replica) Contents(ctx context.Context, request *pb.TransferRequest) *pb.Transfer {
	s, chunk := r.store.Load(), store.Chunk(request.Chunk)
	if !request.Unhurried && !s.Holds(chunk) { // An unhurried asker is of a later shard, and needs nothing that waits for a checkpoint.
		r.flush(ctx)
	}
	return r.contentsIn(s, chunk)
}

// contentsIn marks its frame as the end if the store has been searched, and no other copy on this disk may have more.
func (r *Replica) contentsIn(s *store.Store, chunk store.Chunk) *pb.Transfer {
	status, holds := r.Status(), s.Holds(chunk)
	rows, err := s.Contents(chunk)
	r.Scrubber.Note(s, err, false)
	if !holds {
		rows = append(rows, r.loggedRequests(chunk.Index())...)
	}
	frame := &pb.Transfer{Rows: rows}
	frame.Unsure = !status.Joined || !holds && chunk.Index() <= status.Last || scrub.FailedToRead(err) || errors.Is(err, store.ErrClosed)
	if frame.End = holds && !frame.Unsure; frame.End && err == nil {
		dropped, _ := s.Dropped(chunk) // After an error there are none, and the peer asks again.
		frame.Dropped = uint32(dropped)
	}
	r.Scrubber.NoteAsked()
	return frame
}

// loggedRequests returns the requests of the entry that the replica's log has at an index, as rows without keys.
// The replica may not learn that this entry is committed until the asker has rejoined.
func (r *Replica) loggedRequests(index uint64) []*pb.Transfer_Row {
	if e := r.tail.entryAt(index); e != nil {
		return requestRows(e)
	}
	for _, fragment := range slices.Backward(r.fragments()) {
		if e := entryAt(fragment.Entries, index); e != nil {
			return requestRows(e)
		}
	}
	return nil
}

func requestRows(e *raftpb.Entry) (rows []*pb.Transfer_Row) {
	requests, _ := RequestsIn(toTransfer(e)) // An entry that does not decode has committed none.
	for _, request := range requests {
		rows = append(rows, &pb.Transfer_Row{Value: request.Data})
	}
	return rows
}

var errContentsOwed = errors.New("its log lacks contents that its store points to")

// recoverOwed returns once the replica owes no contents (scrub/owed.go). If no peer has them, it keeps asking.
func (r *Replica) recoverOwed(ctx context.Context) error {
	if r.Scrubber.Owed() > 0 {
		r.setProblem(fmt.Sprintf("stale: %v, so it is copying them from its peers", errContentsOwed))
	}
	for r.Scrubber.Owed() > 0 {
		began := r.Runtime.Elapsed()
		if err := r.Scrubber.MendOwed(ctx); host.Damaged(err) { // Only a new store gets past a bad sector in a table.
			return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
		} else if err != nil {
			return err
		} else if r.Scrubber.Owed() == 0 {
			break
		}
		problem := fmt.Sprintf("stale: %v, as after a restore, and it finds no peer that has them", errContentsOwed)
		if r.setProblem(problem) {
			r.Logger.Warn("cannot repair yet", "problem", problem)
		}
		if !host.Sleep(ctx, r.Runtime, host.Jitter(repairPause)+r.Runtime.Elapsed()-began) {
			return ctx.Err()
		}
	}
	r.Scrubber.SetLogIsOlder(false)
	return nil
}

// KeptContents answers a scrubber from a kept store, which is nil if there is none with that number.
// Settled says that the node knows which stores those are.
func KeptContents(request *pb.TransferRequest, kept *store.Config, settled bool) *pb.Transfer {
	frame := &pb.Transfer{Unsure: !settled}
	if kept != nil {
		s, err := store.OpenReadOnly(*kept)
		if err == nil {
			frame.Rows, err = s.Contents(store.Chunk(request.Chunk))
			_ = s.Close() // It was only read.
		}
		frame.Offer, frame.Unsure = &pb.Offer{Aside: request.Aside}, err != nil && !store.IsDamage(err)
	}
	return frame
}

// suspectOlderLog has a log searched that may be older than the store, even if no damage is noted. Earlier releases noted none.
func (r *Replica) suspectOlderLog(disk *wal.Record) {
	s := r.store.Load()
	stored, behind := s.Stored().Index, r.diskStamp.Compare(r.promise.Stamp) < 0
	if behind && r.shard != 0 && stored > 0 && (disk == nil || disk.Promise.LastIndex <= stored) { // The control group has no contents.
		r.Scrubber.SearchWholeLog(s)
	}
}
