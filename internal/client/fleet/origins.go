package fleet

import (
	"context"
	"errors"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// origin is what has committed under an ID.
type origin struct {
	// rollout is set if that is a rollout or a revert, as far as the profile can tell.
	rollout bool
	// reverts is the rollout that it undoes. It is not known if the revert is unplanned, which means that it could store no plan.
	reverts   proof.ID
	unplanned bool
}

// origins finds out which of the IDs in objects' histories are rollouts'. It remembers those, since each is on many objects.
type origins struct {
	Fleet
	mu    sync.Mutex
	known map[proof.ID]origin
}

// maxOrigins bounds how many IDs of single commits are remembered too.
const maxOrigins = 1 << 16

func (f Fleet) newOrigins() *origins { return &origins{Fleet: f, known: map[proof.ID]origin{}} }

func (o *origins) of(ctx context.Context, id proof.ID) (origin, error) {
	o.mu.Lock()
	found, known := o.known[id]
	o.mu.Unlock()
	if known {
		return found, nil
	}
	found, err := o.ask(ctx, id)
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil && (found.rollout || len(o.known) < maxOrigins) {
		o.known[id] = found
	}
	return found, err
}

func (o *origins) ask(ctx context.Context, id proof.ID) (origin, error) {
	switch p, err := o.readHeader(ctx, id); {
	case err == nil:
		return origin{rollout: true, reverts: p.Change.Reverts}, nil
	case errors.Is(err, ErrNotFound):
		marked, err := o.hasMark(ctx, proof.PlanRoot(id)+proof.UnplannedMark, id)
		return origin{rollout: marked, unplanned: marked}, err
	case errors.Is(err, link.ErrDenied), errors.As(err, new(*brokenPlan)): // The ID has a root. Whoever may read a rollout's plan may read that of its revert.
		return origin{rollout: true}, nil
	case errors.Is(err, link.ErrTooOld): // The ID is from before there were plans.
		return origin{}, nil
	default:
		return origin{}, err
	}
}

func (o *origins) isRollout(ctx context.Context, id proof.ID) (bool, error) {
	found, err := o.of(ctx, id)
	return found.rollout, err
}

// countIfReverted counts an object if a revert has made the version after the rollout's.
// A rollout keeps its receipts after a revert, so this is how a later run knows that the object no longer has the change.
func (r *run) countIfReverted(ctx context.Context, object string, version proof.Version) error {
	next, err := r.Client.Receipt(ctx, object, version+1)
	if err != nil {
		return unlessGone(err)
	}
	found, err := r.origins.of(ctx, next.ID)
	r.mu.Lock()
	defer r.mu.Unlock()
	if found.reverts == r.ID || found.unplanned {
		r.counts.Reverted++
	}
	return err
}
