package scenario

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// The anchors are lost, so no replica runs, and none can rebuild its store.
func TestASalvageMergesStoresWhoseHeadsAreDamaged(t *testing.T) {
	c := newSites(t)
	each(c.anchors, (*server).kill)
	c.restartWith([][]byte{c.headRow(7), c.headRow(17), c.headRow(27)})
	d := c.newDesk()
	known.Issue(t, "salvage-empty-on-different-heads", d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		_, err := admin.Backup(ctx, p.Dir(d.disk), rescue.Scope{Salvage: true})
		return err
	}))
}
