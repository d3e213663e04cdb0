package enrolment

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// acknowledgeForNewNames spares the names that are enrolled for the first time the notice of earlier losses, of which they have seen nothing.
// It must come before they are registered, since a repeat of the command would no longer take them for new.
func (r *Registrar) acknowledgeForNewNames(ctx context.Context, certificates []pki.Identity) error {
	var names []string
	for _, id := range certificates {
		if !r.entry(id.Name).Issued() || r.admin.Credentials.CA.Rehearsal() != "" { // A rehearsal has a CA of its own, so all its clients are new.
			names = append(names, id.Name)
		}
	}
	if !r.hasLog() || len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(r.timeout, func() { cancel(fmt.Errorf("timed out after %s", r.timeout)) })
	defer timer.Stop()
	_, _, err := r.pool.AcknowledgeFor(ctx, names, func(int) { timer.Reset(r.timeout) })
	return err
}
