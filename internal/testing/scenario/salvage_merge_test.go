package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The parent's store on a has a damaged record, and the only other one is from before the split, with the child's records too.
func TestASalvageBorrowsOnlyItsOwnRecordsFromBeforeASplit(t *testing.T) {
	c := newSites(t)
	c.c.kill()
	c.beginSplit()
	c.RunFor(3 * time.Minute)
	before := append(c.verdicts[:0:0], c.verdicts...)
	c.putAll()
	each(c.nodes[:2], (*server).restart) // The logs then drop what the stores have.
	c.RunFor(time.Minute)
	each(c.nodes[:2], (*server).kill)
	for _, s := range c.nodes[:2] {
		s.rotShard(1, before[c.in(1)[5]].Receipt.Binding[:])
	}
	c.losesNothing(false)
}

// The store on c is whole but old. It must not stand in for a newer one, whose damaged head can be remade.
func TestASalvageRemakesAHeadRatherThanTakeAnOldStore(t *testing.T) {
	c := newSites(t)
	c.c.kill()
	c.putAll()
	each(c.nodes[:2], (*server).restart)
	c.RunFor(time.Minute)
	each(c.servers(), (*server).kill)
	each(c.nodes[:2], func(s *server) { s.rotShard(1, c.headRow(17)) })
	each(c.nodes, (*server).start)
	d := c.newDesk()
	census := d.census(d.backUp(true))
	must.Equal(t, census.Receipts+census.LoggedCommits, 2*len(c.verdicts))
}
