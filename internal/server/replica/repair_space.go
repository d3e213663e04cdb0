package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file holds a copy back while the disk has no room for it.
//
// A copy is of a snapshot, and no retention reaches either that or what the copy has brought so far. So a waiting copy
// asks its sources how far they have swept. If one has dropped contents since, a new copy may fit where this one
// does not, and it gives back its space and starts again. Otherwise a new one would be no smaller, and it keeps what it has.

const (
	// unwrittenRows is more than a node's copies usually hold in memory, in bytes.
	unwrittenRows = 512 << 20
	// askSweptEvery is how often a waiting copy asks its sources, in election time-outs.
	askSweptEvery = 5
	// maxRestartRest is the most that a copy waits before it starts again, as a multiple of the time that it has worked.
	maxRestartRest = 10
)

var errNoRoom = errors.New("this node has no disk space for its copy")

// copyRoom is what a replica knows of its unfinished copy. It belongs to the replica's goroutine, and a finished copy resets it.
type copyRoom struct {
	// leastSwept is the least that any source of the copy had swept. It is 0 until the copy has started again,
	// since the disk may hold rows from before the node's start.
	leastSwept uint64
	restarts   int
	worked     time.Duration // This is the time of the copy since it last started, without its waits for room.
	resumed    time.Duration // The time since this moment is not in worked yet.
	// unmeasured is the number of bytes that the copy has taken since the disk was last measured.
	measured   *anchoredlog.Disk
	unmeasured int64
}

// fitsRows reports whether a copy may take in one more frame. A short one may use the reserve, as after a restart.
// The copy holds some bytes of entries, with this frame's. No measurement shows those, since it writes them at its end.
func (r *repairer) fitsRows(log *pb.Offer, size int, held int64) bool {
	disk := r.Log.Disk()
	switch needed := !r.replica.newcomer() && !r.replica.uninitialized() || r.ready || log.Bequest || r.Shard().Loss != nil; {
	case size == 0, int64(r.copied+size) <= min(smallRound, disk.Batch()):
		return true
	case needed:
		return !disk.Exhausted() && disk.FitsEntries(held)
	}
	return disk.FitsCopy(max(int64(size), held))
}

// awaitRoom returns once the disk has room for a frame, or the copy has to start again.
// The source may have given up by then, and the copy goes on from there with the next.
func (r *repairer) awaitRoom(ctx context.Context, rows *store.Import, log *pb.Offer, frame *pb.Transfer, held int64) error {
	if disk := r.Log.Disk(); disk.Reserve > 0 && disk.Spare() < unwrittenRows {
		if err := rows.Flush(); err != nil {
			return err
		}
	}
	size := 0
	if len(frame.Rows)+len(frame.Entries) > 0 {
		size = frame.SizeVT()
	}
	if frame.Progress != nil {
		r.leastSwept = min(r.leastSwept, frame.Progress.Swept)
	}
	r.awaitMeasurement(ctx, size)
	r.worked += r.Runtime.Elapsed() - r.resumed
	defer func() { r.resumed = r.Runtime.Elapsed() }()
	// Under a standing retention the sources always sweep on. So a copy that never fits rests longer after each attempt.
	askAt := r.elections(askSweptEvery) + time.Duration(min(r.restarts, maxRestartRest))*r.worked
	defer r.awaitsRoom.Store(false)
	chores := upkeep{job: r.Background.NewJob()}
	for !r.fitsRows(log, size, held) {
		r.awaitsRoom.Store(true)
		if err := r.replica.dueReplacement(); err != nil {
			return err
		}
		if r.setProblem(fmt.Sprint(r.condition(), ": its copy waits for disk space")) {
			r.Logger.Warn("a copy waits for disk space")
		}
		collecting, err := r.replica.choresMeanwhile(&chores)
		if err != nil {
			return err
		}
		pause := r.ElectionTimeout
		if collecting {
			pause = time.Millisecond
		} else if chores.advanced {
			pause = max(chores.notBefore-r.Runtime.Elapsed(), time.Millisecond)
		} else if r.Runtime.Elapsed() >= askAt && !r.copyingSeed && r.fitsCheckpoint(0) { // A seed never shrinks.
			if r.sourcesSwept(ctx) > r.leastSwept {
				return r.restartCopy(rows)
			}
			askAt = r.elections(askSweptEvery)
		}
		if !host.Sleep(ctx, r.Runtime, pause) {
			return ctx.Err()
		}
	}
	return nil
}

// awaitMeasurement keeps a fast copy from filling a small disk between two measurements.
func (r *repairer) awaitMeasurement(ctx context.Context, size int) {
	if last := r.measured; last != nil && last.Reserve > 0 && r.unmeasured > last.Reserve/8 {
		r.poll(ctx, func() bool { return r.Log.Disk() != last })
	}
	if disk := r.Log.Disk(); disk != r.measured {
		r.measured, r.unmeasured = disk, 0
	}
	r.unmeasured += int64(size)
}

// sourcesSwept returns the furthest position up to which a source of this replica has swept its contents.
func (r *repairer) sourcesSwept(ctx context.Context) (swept uint64) {
	ask := func(node, shard uint32) {
		swept = max(swept, r.offerOf(ctx, node, shard).GetProgress().GetSwept())
	}
	for _, node := range r.sources(0) {
		if node != pb.NodeOf(r.id) {
			ask(node, r.shard)
		}
	}
	for _, node := range r.parents() {
		ask(node, r.promise.Parent)
	}
	return swept
}

// offerOf returns the first frame of a node's copy of a shard, or nil.
func (e *env) offerOf(ctx context.Context, node, shard uint32) *pb.Transfer {
	source, err := e.ask(ctx, node, &pb.TransferRequest{Promise: unkeepable(shard), Applied: math.MaxUint64})
	if err != nil {
		return nil
	}
	source.close()
	return source.first
}

// unkeepable returns a promise that no log keeps, so that a source answers with its offer alone.
func unkeepable(shard uint32) *pb.Promise {
	return &pb.Promise{Shard: shard, LastIndex: math.MaxUint64, LastTerm: math.MaxUint64}
}

// restartCopy gives back the space of the unfinished copy, and ends its transfer.
func (r *repairer) restartCopy(rows *store.Import) error {
	r.Logger.Info("a copy starts again, since its sources have dropped contents")
	r.importing = nil
	r.copyRoom = copyRoom{leastSwept: math.MaxUint64, restarts: r.restarts + 1}
	return cmp.Or(rows.Abandon(), error(sourceError{errNoRoom}))
}

// dropLeftovers gives back the space of a copy that the replica has given up for its own log, if the disk is short.
// A full follower takes no entries and may have no room to sweep, so it would never learn that it must copy again.
func (r *Replica) dropLeftovers() error {
	s := r.store.Load()
	if !r.Log.Disk().Short || !r.fitsCheckpoint(0) || !s.HasLeftovers() {
		return nil
	}
	r.Logger.Info("giving back the space of an unfinished copy")
	return s.Import().Abandon()
}
