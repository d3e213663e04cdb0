package scenario

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// damageThreeTables stops the nodes, and damages a head in another table on each. The two newer tables have one block, which spans all names.
func (c *sites) damageThreeTables(bits byte) {
	each(c.nodes, func(s *server) {
		s.tune = func(*pebble.Options) {}
		s.restart()
	})
	c.awaitLeader(c.a)
	k := c.newClient()
	for first := range 2 {
		for i := first; i < len(c.verdicts); i += 7 {
			c.verdicts[i] = c.ends(c.beginPut(k, i), "v2")
		}
		c.RunFor(30 * time.Second)
	}
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.flipInStore(c.headRow([]int{17, 14, 15}[i]), bits)
	}
}

func TestAFlippedBitInAnotherTableOfHeadsOnEveryReplicaLosesNothing(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := newSites(t)
		if c.damageThreeTables(1); wiped {
			c.c.data = c.empty()
		}
		each(c.nodes, (*server).start)
		c.recovers()
	}
}

func TestASalvageUndoesAFlippedBitInHeadsThatNoCopyCanVouchFor(t *testing.T) {
	c := newSites(t)
	c.damageThreeTables(1)
	each(c.anchors, (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	must.Equal(t, d.census(d.backUp(true)).Receipts, 40)
}
