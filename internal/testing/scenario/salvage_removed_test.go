package scenario

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Node c was removed while it was off, and has learned of that since. Then every member's store and log are lost.
func TestASalvageReadsARemovedNodeOnlyIfItIsNamed(t *testing.T) {
	c := newChangingCluster(t)
	c.fill(1, 3)
	c.holds(3)
	c.recordCommits()
	c.RunFor(moment)
	c.c.kill()
	members := []*server{c.a, c.b, c.replaceNode(c.c, "d")}
	c.c.start()
	c.RunFor(patience)
	each(c.nodes, (*server).kill)
	for _, s := range members {
		wiped := c.empty()
		s.disk.CopyFileAs("0-map", wiped.disk, "0-map")
		s.restore(wiped)
	}
	c.c.onlyOffer()
	c.RunFor(patience)
	c.names(c.newDesk().backUp(true).Parts[0], "the removed nodes (c)")

	d := c.newDesk()
	var b *pb.Backup
	salvage := func(removed string) error {
		return d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) (err error) {
			b, err = admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{Salvage: true, Removed: []string{removed}})
			return err
		})
	}
	must.Fail(t, salvage("b"), `no node named "b" has been removed`)
	must.Do(salvage("c"))
	census := d.census(b)
	must.Equal(t, census.Receipts+census.LoggedCommits, 3)
}
