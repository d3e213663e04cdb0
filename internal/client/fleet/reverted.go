package fleet

import (
	"context"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A rollout keeps its receipts after a revert. This file lets a later run say that the objects no longer have the change.

// countIfReverted counts an object if a revert has made the version after the rollout's.
func (r *run) countIfReverted(ctx context.Context, object string, version proof.Version) error {
	next, err := r.Client.Receipt(ctx, object, version+1)
	if err != nil {
		return unlessGone(err)
	}
	r.mu.Lock()
	reverts, known := r.reverts[next.ID]
	r.mu.Unlock()
	if !known {
		if reverts, err = r.isRevert(ctx, next.ID); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reverts[next.ID] = reverts; reverts {
		r.counts.Reverted++
	}
	return nil
}

// isRevert reports whether an ID has a plan that reverts the rollout, or the mark of a revert that could store none.
func (r *run) isRevert(ctx context.Context, id proof.ID) (bool, error) {
	switch p, err := r.readHeader(ctx, id); {
	case err == nil:
		return p.Change.Reverts == r.ID, nil
	case errors.Is(err, ErrNotFound):
		return r.hasMark(ctx, proof.PlanRoot(id)+proof.UnplannedMark, id)
	case errors.Is(err, link.ErrDenied), errors.As(err, new(*brokenPlan)): // Whoever may read a rollout's plan may read that of its revert.
		return false, nil
	default:
		return false, err
	}
}
