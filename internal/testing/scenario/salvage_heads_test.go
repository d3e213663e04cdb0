package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The anchors are lost, so no replica runs, and none can rebuild its store.
func TestASalvageMergesStoresWhoseHeadsAreDamaged(t *testing.T) {
	for _, apart := range []bool{false, true} {
		c := newSites(t)
		damaged := [][]byte{c.headRow(7), c.headRow(17), c.headRow(27)}
		if apart { // Each store is then at another entry, and a damaged head has changed in between.
			for i, s := range c.nodes[:2] {
				s.stopCheckpoints()
				c.verdicts[7+10*i] = c.ends(c.beginPut(c.newClient(), 7+10*i), "v2")
				c.RunFor(30 * time.Second)
			}
		}
		each(c.anchors, (*server).kill)
		c.restartWith(damaged)
		d := c.newDesk()
		b := d.backUp(true)
		must.Equal(t, len(b.Parts[0].Unread), 0)
		c.switchTo(c.writeFolders(d, b))
		k := c.newClient()
		for i, v := range c.verdicts {
			must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }), v.Receipt.Head())
		}
	}
}

// A parent's store still has the heads of its child, and a peer's must not bring them into the parent's part.
func TestASalvageTakesNoHeadOfAChildFromAPeer(t *testing.T) {
	c := newSites(t)
	c.beginSplit()
	c.RunFor(time.Minute)
	each(c.anchors, (*server).kill)
	c.restartWith([][]byte{c.headRow(7), c.headRow(17), c.headRow(27)})
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, d.census(b).Objects+d.census(&pb.Backup{Parts: b.Parts[1:]}).Objects, len(c.verdicts))
}
