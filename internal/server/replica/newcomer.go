package replica

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A replica that is added to a group copies a follower's store before it joins Raft. It copies slowly, so that
// the source's callers hardly notice.

const unhurriedRate = 96 << 20 // bytes a second

// newcomer reports whether the replica was added to a running group, and has never joined it.
func (r *Replica) newcomer() bool {
	return r.promise.Stamp == nil && !slices.Contains(r.founders().Voters, r.id)
}

// condition is the word for a replica that is out of its group.
func (r *Replica) condition() string {
	if r.promise.Stamp == nil {
		return "new"
	}
	return "stale"
}

// pace waits after a frame of an unhurried transfer.
func (r *Replica) pace(ctx context.Context, frame *pb.Transfer) {
	host.Sleep(ctx, r.Runtime, time.Duration(frame.SizeVT())*time.Second/unhurriedRate)
}
