package scenario

import "testing"

// withoutAnchors returns a cluster of three versions, whose nodes have started again since their anchors stopped.
func withoutAnchors(t *testing.T) *cluster {
	c := newCluster(t)
	c.fill(1, 3)
	c.holds(3) // its reads tell the disks that the last version is committed
	each(c.anchors, (*server).kill)
	each(c.nodes, (*server).restart)
	return c
}

func TestNodesThatRestartWithoutTheirAnchorsAreSalvaged(t *testing.T) {
	c := withoutAnchors(t)
	d := c.newDesk()
	b := d.backUp(true)
	c.refuses()
	c.switchTo(c.writeFolders(d, b))
	c.holds(3)
}

func TestSalvagedNodesGoOnWhenTheirAnchorsReturn(t *testing.T) {
	c := withoutAnchors(t)
	c.newDesk().backUp(true)
	each(c.anchors, (*server).start)
	c.fill(4, 4)
	c.holds(4)
}
