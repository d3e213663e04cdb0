package hosting

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A replica that fails leaves its group and is tried again later, while the node's other replicas go on.
// The node itself stops only for what they all share: when its disk is so full that a sync fails, or when none of them runs.

// maxRetryPause bounds the time between two tries. It is long, since each try writes the replica's log again.
const maxRetryPause = 10 * time.Minute

// urgentRetryPause bounds it while the store does not open, since such a try writes nothing, or while the group needs the replica.
const urgentRetryPause = 10 * time.Second

// failures are the replicas that wait for their next try.
type failures struct {
	mu      sync.Mutex
	hosted  int              // This counts all replicas, failed or not.
	byShard map[uint32]error // This is nil until the first failure.
}

// expect says how many replicas the node has.
func (f *failures) expect(replicas int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hosted = replicas
}

// add reports whether all replicas have failed now.
func (f *failures) add(shard uint32, err error) (all bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byShard == nil {
		f.byShard = map[uint32]error{}
	}
	f.byShard[shard] = err
	return len(f.byShard) >= f.hosted
}

func (f *failures) remove(shard uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.byShard, shard)
}

// problem describes a replica's failure, or is empty.
func (f *failures) problem(shard uint32) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.byShard[shard]; err != nil {
		return fmt.Sprint("failed, and will be tried again: ", err)
	}
	return ""
}

// supervise keeps a replica running until ctx ends. Opening is the error, if any, of the first try to open its store.
func (h *Host) supervise(ctx context.Context, rep *hosted, opening error) {
	for pause := h.Election; ; pause = min(2*pause, maxRetryPause) {
		failure := opening
		if opening == nil {
			began := h.Runtime.Elapsed()
			if failure = rep.Run(ctx); failure == nil {
				return
			}
			if h.Runtime.Elapsed()-began > maxRetryPause {
				pause = h.Election
			}
			opening = rep.Reopen() // This comes at once, so that peers and backups can copy what it has.
		}
		if opening != nil {
			pause = min(pause, urgentRetryPause)
		}
		switch {
		case !h.awaitRetry(ctx, rep.first.Shard, failure, pause):
			return
		case rep.Replica == nil:
			opening = h.openHosted(rep)
		case opening != nil:
			opening = rep.Reopen()
		}
	}
}

// awaitRetry reports a replica's failure, and returns true once another try is due.
func (h *Host) awaitRetry(ctx context.Context, shard uint32, err error, pause time.Duration) bool {
	defer h.failures.remove(shard)
	if h.failures.add(shard, err) || host.NoRoom(err) {
		h.Stop(err)
		return false
	}
	h.Logger.Error("a replica has failed, and the node goes on without it", "shard", shard, "error", err)
	if h.ReplicaFailed != nil {
		h.ReplicaFailed(err)
	}
	if missing, ok := errors.AsType[seal.MissingRootError](err); ok { // Nothing but that key will help.
		for pause = h.Election; h.RootKeys.Current().Named(missing.ID) == nil && ctx.Err() == nil; {
			host.Sleep(ctx, h.Runtime, pause)
		}
	}
	for ; pause > urgentRetryPause; pause -= urgentRetryPause {
		if !host.Sleep(ctx, h.Runtime, urgentRetryPause) || !replica.Led(h.Map().Shard(shard), h.statusOf) {
			return ctx.Err() == nil
		}
	}
	return host.Sleep(ctx, h.Runtime, pause)
}
