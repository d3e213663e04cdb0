package replica

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A long copy is made in rounds, each of a store that has just taken all that was applied. So little is left for
// the replica's own log, which its node's other replicas wait for, and for the leader, whose callers would wait.

const (
	// A round of this many bytes is the last.
	smallRound = 4 << 20
	maxRounds  = 8
)

// copyFrom is repairFrom, in rounds.
func (r *Replica) copyFrom(ctx context.Context, node uint32) error {
	for round := 1; ; round++ {
		if err := r.repairFrom(ctx, node); err != nil || r.copied < smallRound || round == maxRounds {
			return err
		}
	}
}

// CheckpointSoon has the store take what has been applied, without waiting for more to gather.
func (r *Replica) CheckpointSoon() { r.put(event{flush: true}) }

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

// unstoredAfter is the weight of the entries after an index that only the log has.
func (r *Replica) unstoredAfter(index uint64) (total int) {
	_, entries, _ := r.tail.after(r.store.Load().Stored())
	for _, e := range entries {
		if e.GetIndex() > index {
			total += weight(e)
		}
	}
	return total
}
