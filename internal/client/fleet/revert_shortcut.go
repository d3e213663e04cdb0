package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Most objects of a revert are one version past the plan's. No run can commit there any more, so the abort need not wait for them.
// One read then proves that the version is the rollout's, and brings the contents before it. That halves the calls. See journal/revert-speed.md.

const (
	// listingPatience bounds how long a shard that does not answer the listing can delay the abort on the others.
	listingPatience = 2 * time.Second
	// maxShortcut is the size of contents from which it costs less to ask about a version than to fetch it.
	maxShortcut = 16 << 10
)

// listAdvanced returns a hint of which entries are one version past the plan's. It leaves out whatever it could not list.
func (r *revert) listAdvanced(ctx context.Context) func(entry) bool {
	if r.undone.old != nil || r.undone.undoes != nil {
		return func(entry) bool { return false }
	}
	var heads []uint64
	impatient := r.Fleet
	impatient.IdleTimeout = listingPatience
	_ = impatient.list(ctx, r.undone.under, func(h Head) { heads = append(heads, proof.Locate(h.Object)+uint64(h.Version)) })
	slices.Sort(heads)
	return func(e entry) bool {
		_, found := slices.BinarySearch(heads, proof.Locate(e.Object)+uint64(e.Start+1))
		return found && e.Start > 0 && !e.Doubtful
	}
}

// revertAdvanced is revert for such an entry, which the abort has passed by.
func (r *revert) revertAdvanced(ctx context.Context, e entry, s *sweep, done func(Status)) {
	if s.largestHeld() <= maxShortcut {
		pair := r.Client.ReadPair(ctx, e.Object, e.Start)
		s.holdsBytes(max(len(pair.Before), len(pair.After)))
		if pair.ID == r.undone.id && sha256.Sum256(pair.After) == cmp.Or(e.Digest, r.undone.Change.Digest) {
			r.putBack(ctx, e.Object, step{version: e.Start + 1, head: e.Start + 1, enveloped: envelope.Is(pair.After)}, pair.Before, s, done)
			return
		}
	}
	switch found := r.judge.status(ctx, e, r.Client.Resolve, s); found.State {
	case Committed:
		r.revert(ctx, e, step{version: found.Version, head: found.head}, s, done)
	case Unknown:
		done(found)
	case Reused:
		done(Status{Object: e.Object, State: borrowed})
	default:
		done(Status{Object: e.Object, State: outside})
	}
}
