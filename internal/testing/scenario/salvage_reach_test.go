package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The admin can reach node c, but the nodes that report on the cluster can't.
func TestASalvageReadsAKeptStoreOnANodeThatIsCutOffFromItsPeers(t *testing.T) {
	c := newChangingCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	c.moveFromCToD()
	c.c.start()
	c.RunFor(patience)
	c.c.part(slices.DeleteFunc(slices.Clone(c.nodes), func(s *server) bool { return s == c.c })...)
	c.c.undoRot(pieces[3])
	c.RunFor(patience)
	d := c.newDesk()
	census := d.census(d.backUp(true))
	must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{12, 0})
}

// The two later stores have the same record and the same head damaged. The third is from before the split.
func TestASalvageThatRemakesHeadsBorrowsOnlyItsOwnRecords(t *testing.T) {
	c := newSites(t)
	c.c.kill()
	c.beginSplit()
	c.RunFor(3 * time.Minute)
	before := slices.Clone(c.verdicts)
	c.putAll()
	each(c.nodes[:2], (*server).restart) // The logs then drop what the stores have, once they no longer expect node c.
	c.RunFor(2 * time.Minute)
	each(c.nodes[:2], (*server).kill)
	for _, s := range c.nodes[:2] {
		s.rotShard(1, before[c.in(1)[5]].Receipt.Binding[:])
		s.rotShard(1, c.headRow(c.in(1)[3]))
	}
	c.losesNothing(false)
}
