package replica

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A replica that needs a damaged row to apply an entry is blocked. If its disk has no room for a new store, it keeps the damaged one,
// and catches up past that entry as a follower that is behind does: it copies only what a peer's store has taken since.
//
// No peer may have applied the entry yet, and the group may need this replica's vote for that. So if it finds none, it borrows
// the records that it can't read, and rejoins. It may be blocked again. It then stays for a while, with nothing more applied, before it looks again.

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
func (a *applier) failedToApply(err error) error {
	if !errors.Is(err, store.ErrCorrupt) || a.replica.fitsNewStore() {
		return err
	}
	blocked, leads := blockedEntryError{err, a.entry.Index}, a.isLeader()
	switch {
	case blocked.index == a.blockedAt && blocked.index > a.applied.Load(): // Otherwise it is a mere read.
		a.blockedEntry = blockedEntry{blocked, a.Runtime.Elapsed() + host.Jitter(blockedFor*a.ElectionTimeout)}
	case leads: // Its successor needs its vote, and has yet to hear that the entry is committed.
		a.blockedEntry = blockedEntry{blocked, a.elections(1)}
	default:
		return blocked
	}
	if leads {
		a.handover.abdicate()
	}
	return nil
}

// blocked reports whether the member stays in its group though it can't apply an entry.
func (a *applier) blocked() bool { return a.blockedBy != nil }

// reviewBlockedEntry runs on each tick.
func (a *applier) reviewBlockedEntry() {
	if a.blocked() && a.Runtime.Elapsed() >= a.stayUntil {
		a.inbox.Put(event{damaged: a.blockedBy})
	}
}

// passDamage takes the store back to its last checkpoint, and then past an entry, if a peer's has got that far.
func (r *Replica) passDamage(ctx context.Context, blocked blockedEntryError) error {
	if r.blockedAt != blocked.index {
		r.Logger.Error("catching up past a damaged row, since the disk has no room for a new store", "index", blocked.index, "error", blocked.error)
	}
	r.Close()
	if err := r.openInPlace(); err != nil {
		return r.orReplace(err)
	}
	r.blockedAt = blocked.index
	r.Scrubber.Note(r.store.Load(), blocked.error, false) // This has the store replaced, once there is room.
	if err := r.repairer.copyThrough(ctx, r.promise, blocked.index); err != nil || r.store.Load().Stored().Index >= blocked.index {
		return err
	}
	if damage, ok := errors.AsType[*store.RecordError](blocked.error); ok {
		return r.borrowRecords(ctx, damage)
	}
	return nil
}

// borrowRecords asks the peers for a row that the store can't read.
func (r *Replica) borrowRecords(ctx context.Context, damage *store.RecordError) (err error) {
	request := &pb.TransferRequest{Promise: &pb.Promise{Shard: r.shard}, Progress: damage.ToBorrow()}
	r.askForPatch(ctx, request, func() bool { return true }, func(source answer) (mended bool) {
		var theirs pb.Transfer
		if source.first.Offer == nil || source.next(&theirs) != nil {
			return false
		}
		if mended, err = r.store.Load().MendRecords(damage, source.first.Offer, &theirs); mended {
			r.Logger.Warn("took a peer's records over damaged ones")
		}
		return mended || err != nil
	})
	return err
}

// copyThrough looks for a while for a peer whose store has reached an index, and copies from it.
func (r *repairer) copyThrough(ctx context.Context, promise *pb.Promise, index uint64) error {
	r.promise, r.importing, r.pastDamage = promise, nil, false
	for end := r.elections(blockedFor); r.Runtime.Elapsed() < end && r.replica.currentStore().Stored().Index < index; {
		for _, peer := range r.peers() {
			if r.storedBy(ctx, peer.Node) < index {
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
