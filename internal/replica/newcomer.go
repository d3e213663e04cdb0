package replica

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// A replica that is added to a group copies a follower's store before it joins Raft. It copies slowly, so that
// the source's callers hardly notice, and in rounds, so that little is left for its own log and for the leader.

const (
	unhurriedRate = 96 << 20 // bytes a second
	// A round of this many bytes is the last.
	smallRound = 4 << 20
	maxRounds  = 8
)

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

// copyFrom is repairFrom, in rounds for a newcomer.
func (r *Replica) copyFrom(ctx context.Context, node uint32) error {
	for round := 1; ; round++ {
		if err := r.repairFrom(ctx, node); err != nil || !r.newcomer() || r.copied < smallRound || round == maxRounds {
			return err
		}
	}
}

// flush waits a while for the store to take what has been applied, so that a transfer has few entries.
func (r *Replica) flush(ctx context.Context) {
	applied := r.applied.Load()
	r.poll(ctx, func() bool { return r.store.Load().Stored().Index >= applied || !r.put(event{flush: true}) })
}

// poll waits for a condition, for up to an election time-out.
func (r *Replica) poll(ctx context.Context, done func() bool) {
	for end := r.Runtime.Elapsed() + r.ElectionTimeout; !done() && r.Runtime.Elapsed() < end; {
		if !host.Sleep(ctx, r.Runtime, r.ElectionTimeout/100) {
			return
		}
	}
}

// pace waits after a frame of an unhurried transfer.
func (r *Replica) pace(ctx context.Context, frame *pb.Transfer) {
	host.Sleep(ctx, r.Runtime, time.Duration(frame.SizeVT())*time.Second/unhurriedRate)
}
