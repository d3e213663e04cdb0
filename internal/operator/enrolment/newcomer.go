package enrolment

import (
	"context"
	"os"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A new name has seen nothing that was lost, so its certificate says which losses came before it, and it is not told of those.
// The register can lack a name that is not new. So nothing is acknowledged for the name, and any earlier certificate is still told.

// lookUp learns what the certificates of some names depend on.
func (e *Enrolment) lookUp(ctx context.Context, names []string) error {
	r := e.Registrar
	// Until a restored cluster's access has been confirmed, its admin is repeating enrolments that were lost.
	if err := r.lookUp(ctx, names); err != nil || !r.hasLog() || r.cluster.GetAccess().GetUnconfirmed() || !slices.ContainsFunc(names, r.isNew) {
		return err
	}
	return r.bounded(ctx, func(ctx context.Context) error {
		epoch, err := r.pool.LatestLoss(ctx)
		if epoch > 0 {
			e.latestLoss = pki.Loss{Restore: r.cluster.RestoreTag(), Epoch: epoch}
		}
		return err
	})
}

// isNew reports whether the register lacks a name. A rehearsal has a CA of its own, so all its clients are new.
func (r *Registrar) isNew(name string) bool {
	return !r.entry(name).Issued() || r.admin.Credentials.CA.Rehearsal() != ""
}

// newAfter returns the loss for a name's certificate. A profile at its path is a trace of an earlier one.
func (e *Enrolment) newAfter(name, path string) pki.Loss {
	if e.latestLoss.Epoch == 0 || !e.Registrar.isNew(name) {
		return pki.Loss{}
	}
	if info, err := os.Lstat(path); err == nil && info.Size() > 0 && e.Admin.Credentials.CA.Rehearsal() == "" {
		return pki.Loss{}
	}
	return e.latestLoss
}
