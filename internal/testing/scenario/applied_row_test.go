package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// appliedRow is the start of the block in which a store says which entry it has reached.
var appliedRow = []byte("\x01\x01\x01a\x00")

func TestAStoreWhoseAppliedRowIsDamagedIsRebuilt(t *testing.T) {
	c := newSites(t)
	each(c.nodes, (*server).kill)
	c.a.rotInStore(appliedRow)
	c.b.data = c.empty()
	c.c.rotInStore(c.headRow(17))
	each(c.nodes, (*server).start)
	c.recovers()
}

func TestAStoreWhoseAppliedRowIsDamagedIsSalvaged(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.servers(), (*server).kill)
	c.a.rotInStore(appliedRow)
	c.a.start()
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	must.Equal(t, c.unreadable(40), 0)
}
