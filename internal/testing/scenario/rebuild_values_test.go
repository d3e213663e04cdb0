package scenario

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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

// The earlier stores can't be rebuilt, since their damaged head has changed since.
func TestEarlierStoresBringTheirValuesForwardAcrossARotation(t *testing.T) {
	c := newSites(t)
	changed := c.headRow(15)
	c.rotateOnlyInA(15)
	each(c.anchors, (*server).kill)
	salvaged := func(nodes ...*server) map[string][]byte {
		each(nodes, (*server).start)
		defer each(nodes, (*server).kill)
		d := c.newDesk()
		b := d.backUp(true)
		must.Equal(t, b.Parts[0].RemadeHeads, false)
		return d.census(b).Values
	}
	intact := salvaged(c.a)
	c.a.rotInStore([]byte("tenure/"))
	each(c.nodes[1:], func(s *server) { s.rotInStore(changed) })
	must.Equal(t, maps.EqualFunc(salvaged(c.nodes...), intact, bytes.Equal), true)
	each(c.anchors, (*server).start)
	c.losesNothing(true)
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
	c.RunFor(time.Minute)
	_, err := c.newClient().head()
	known.Issue(t, "rotation-between-checkpoints-stops-rebuild", err)
}
