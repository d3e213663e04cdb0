package replica

import (
	"context"
	"errors"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A replica that needs a damaged row to apply an entry is blocked. If its disk has no room for a new store, it keeps the damaged one,
// and catches up past that entry as a follower that is behind does: it copies only what a peer's store has taken since.
//
// No peer may have applied the entry yet, and the group may need this replica's vote for that. So if it finds none, it rejoins,
// and is blocked again. It then stays for a while, with nothing more applied, before it looks again.

// blockedFor is how long it looks, and how long it stays, in election time-outs.
const blockedFor = 10

// blockedEntryError is damage that has kept an entry from being applied.
type blockedEntryError struct {
	error
	index uint64
}

func (e blockedEntryError) Unwrap() error { return e.error }

// blockedEntry is the state of a member that stays in its group though it can't apply an entry.
type blockedEntry struct {
	blockedBy error // This is nil unless it stays.
	stayUntil time.Duration
}

// fitsNewStore reports whether the disk has room for a copy of the store. The damaged one stays until it has been replaced,
// so without that room the replica would be out for good.
func (r *Replica) fitsNewStore() bool {
	disk := r.Log.Disk()
	return disk.Spare()+disk.Reserve/4 >= r.store.Load().Size()
}

// failedToApply returns the error with which the member leaves its group, or nil if it stays.
func (m *member) failedToApply(err error) error {
	if !errors.Is(err, store.ErrCorrupt) || m.fitsNewStore() {
		return err
	}
	blocked, leads := blockedEntryError{err, m.entry.Index}, m.raft.BasicStatus().RaftState == raft.StateLeader
	switch {
	case blocked.index == m.blockedAt && blocked.index > m.applied.Load(): // Otherwise it is a mere read.
		m.blockedEntry = blockedEntry{blocked, m.Runtime.Elapsed() + host.Jitter(blockedFor*m.ElectionTimeout)}
	case leads: // Its successor needs its vote, and has yet to hear that the entry is committed.
		m.blockedEntry = blockedEntry{blocked, m.elections(1)}
	default:
		return blocked
	}
	if leads {
		m.abdicate()
	}
	return nil
}

// abdicate hands over the lead without waiting for answers, to a sound follower if there is one.
func (m *member) abdicate() {
	var successor uint64
	for _, id := range m.members.Voters {
		if id != m.id && m.heardLately(id) && (successor == 0 || m.keepsUp(id)) {
			successor = id
		}
	}
	if successor != 0 {
		m.handover = handover{retiring: m.retiring, successor: successor, ticksLeft: 2 * electionTicks, urgent: true}
	}
}

// reviewBlockedEntry runs on each tick.
func (m *member) reviewBlockedEntry() {
	if m.storeDamaged = m.storeDamaged || m.blockedAt != 0; m.blockedBy != nil && m.Runtime.Elapsed() >= m.stayUntil {
		m.inbox.Put(event{damaged: m.blockedBy})
	}
	if m.storeDamaged && m.raft.BasicStatus().RaftState != raft.StateLeader {
		for _, id := range m.members.Voters { // If it comes to lead, it first hears who is sound. Two such would trade the lead for ever.
			m.lagging[id] = true
		}
	}
}

// passDamage takes the store back to its last checkpoint, and then past an entry, if a peer's has got that far.
func (r *repairer) passDamage(ctx context.Context, blocked blockedEntryError) error {
	if r.blockedAt != blocked.index {
		r.Logger.Error("catching up past a damaged row, since the disk has no room for a new store", "index", blocked.index, "error", blocked.error)
	}
	r.Close()
	if err := r.openInPlace(); err != nil {
		return r.orReplace(err)
	}
	r.blockedAt, r.importing, r.pastDamage = blocked.index, nil, false
	r.Scrubber.Note(r.store.Load(), blocked.error, false) // This has the store replaced, once there is room.
	for end := r.elections(blockedFor); r.Runtime.Elapsed() < end && r.store.Load().Stored().Index < blocked.index; {
		for _, peer := range r.peers() {
			if r.storedBy(ctx, peer.Node) < blocked.index {
				continue
			}
			if err := r.copyFrom(ctx, peer.Node); !errors.As(err, new(sourceError)) {
				return err
			}
		}
		if !host.Sleep(ctx, r.Runtime, host.Jitter(r.ElectionTimeout)) {
			return ctx.Err()
		}
	}
	return nil
}

// storedBy has a peer make a checkpoint, and returns the entry that its store has then reached, or 0.
func (r *repairer) storedBy(ctx context.Context, node uint32) uint64 {
	source, err := r.ask(ctx, node, &pb.TransferRequest{Promise: unkeepable(r.shard), Applied: math.MaxUint64, Unhurried: true})
	if err != nil {
		return 0
	}
	source.close()
	return source.first.Offer.GetStoreIndex()
}

// collectsInVain takes on damage that only collection has met, if the store can't be replaced. That is tried again at each step.
func (r *Replica) collectsInVain(err error) bool {
	s := r.store.Load()
	if !errors.Is(err, store.ErrCorrupt) || s.Saving() || r.fitsNewStore() {
		return false
	}
	r.Scrubber.Note(s, err, false)
	return true
}
