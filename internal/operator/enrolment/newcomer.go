package enrolment

import (
	"context"
	"os"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A new name has seen nothing that was lost, so its certificate says which losses came before it, and it is not told of those.
// The register can lack a name that is not new. So nothing is acknowledged for the name, and any earlier certificate is still told.
// After a restore that may have lost names, none counts as new.

// lookUp learns what the certificates of some names depend on.
func (e *Enrolment) lookUp(ctx context.Context, names []string) error {
	r := e.Registrar
	if err := r.lookUp(ctx, names); err != nil {
		return err
	}
	if err := e.recallEndedKeys(names); err != nil || !slices.ContainsFunc(names, r.isNew) {
		return err
	}
	return r.bounded(ctx, func(ctx context.Context) error {
		losses, err := manage.Acknowledge(ctx, r.pool, new(pb.Acknowledge))
		if losses.GetLatest() > 0 && (losses.RegisterWhole || r.admin.Credentials.CA.Rehearsal() != "") {
			e.latestLoss = pki.Loss{Restore: r.cluster.RestoreTag(), Epoch: losses.Latest}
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
