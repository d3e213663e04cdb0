package scenario

import (
	"testing"
	"time"
)

// rotateOnlyInA stops the nodes once a's store alone has a rotation, a new retention, and the next version of one site.
func (c *sites) rotateOnlyInA(changed int) {
	each(c.nodes[1:], (*server).stopCheckpoints)
	c.rotate(false)
	c.retainContents(24 * time.Hour)
	c.verdicts[changed] = c.ends(c.beginPut(c.newClient(), changed), "v2")
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.tableErr.Store(nil) })
}

func TestEarlierStoresPatchTheFirstHeadsAcrossARotation(t *testing.T) {
	for _, anchored := range []bool{true, false} {
		c := newSites(t)
		c.rotateOnlyInA(15)
		c.a.rotInStore(c.headRow(0))
		each(c.nodes[1:], func(s *server) { s.rotInStore([]byte("shard")) })
		c.losesNothing(anchored)
	}
}

// The later store has lost both rows of some values, and the earlier ones a head that has changed since.
func TestEarlierStoresStandInForOneWithoutValuesAcrossARotation(t *testing.T) {
	for _, anchored := range []bool{true, false} {
		c := newSites(t)
		changed := c.headRow(15)
		c.rotateOnlyInA(15)
		c.a.rotInStore([]byte("shard"))
		each(c.nodes[1:], func(s *server) { s.rotInStore(changed) })
		c.losesNothing(anchored)
	}
}

// Only a's store is early. The others can't read their split snapshots, and their values have changed since.
func TestAParentsLaterStoresLendHeadsDespiteDamagedValues(t *testing.T) {
	c := newSplitSites(t)
	c.a.stopCheckpoints()
	c.a.kill()
	c.rotate(false)
	c.RunFor(30 * time.Second)
	each(c.nodes[1:], (*server).kill)
	c.a.rotShard(1, c.headRow(c.in(1)[5]))
	each(c.nodes[1:], func(s *server) { s.rotShard(1, []byte("heir/")) })
	c.losesNothing(true)
}

func TestTheNewestRecordsAndTheHeadsBeforeThemAreDamaged(t *testing.T) {
	c := newSites(t)
	changed := c.headRow(15)
	c.rotateOnlyInA(15)
	c.a.rotInStore(c.verdicts[15].Receipt.Binding[:])
	each(c.nodes[1:], func(s *server) { s.rotInStore(changed) })
	each(c.nodes, (*server).start)
	c.recovers()
}
