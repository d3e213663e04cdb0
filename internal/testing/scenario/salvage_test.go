package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// withoutAnchors returns a cluster of three versions, whose nodes have started again since their anchors stopped.
func withoutAnchors(t *testing.T) *cluster {
	c := newCluster(t)
	c.fill(1, 3)
	c.recordCommits()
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

// A node opens its stores only when it is asked, so its first offer takes longer than any other.
func TestASalvageWaitsForTheBestDiskToOpen(t *testing.T) {
	for _, opening := range []time.Duration{2 * time.Second, 8 * time.Second} {
		t.Run(opening.String(), func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 1)
			restoreOthers := saveAll([]*server{c.b, c.c})
			c.fill(2, 3)
			c.recordCommits()
			each(c.anchors, (*server).kill)
			restoreOthers()
			c.a.onOpen = func() { host.Sleep(c.a.process.Context(), c.a.process, opening) }
			c.a.restart()
			d := c.newDesk()
			c.switchTo(c.writeFolders(d, d.backUp(true)))
			c.holds(3)
		})
	}
}

// Opening a store that is aside pins every segment, and only the replica that opened it would let them go.
func TestASalvageLeavesNoSegmentPinned(t *testing.T) {
	c := withoutAnchors(t)
	c.a.kill()
	must.Do(c.a.store.Rename("store/shard-1", "store/shard-1.damaged"))
	segment := c.a.disk.Names()[slices.IndexFunc(c.a.disk.Names(), func(name string) bool { return strings.HasSuffix(name, ".log") })]
	c.a.start()
	c.newDesk().backUp(true)
	each(c.anchors, (*server).start)
	c.fill(4, 60)
	c.RunFor(30 * time.Second) // for a checkpoint
	if slices.Contains(c.a.disk.Names(), segment) {
		t.Errorf("%s is still there", segment)
	}
}
