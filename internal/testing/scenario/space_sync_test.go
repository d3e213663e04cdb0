package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestANodeOutlastsAFullDiskThatShowsOnlyAtTheSync(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.c.disk.FailNext = machine.FullAtSync
	c.fill(2, 3)
	c.RunFor(patience)
	known.Issue(t, "full-disk-at-sync-ends-node", c.c.err)
}
