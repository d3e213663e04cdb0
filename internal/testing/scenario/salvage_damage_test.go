package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Only a's store has the last version, and its contents are damaged there. The others have it in their logs.
func TestASalvageFindsDamagedContentsInTheLogsOfOtherReplicas(t *testing.T) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 4<<20, 4<<20, 2<<20
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	each(c.nodes[1:], (*server).stopCheckpoints)
	pieces := c.sealedVersions(3, 1500)
	each(c.servers(), (*server).kill)
	c.a.rotInStore(pieces[2])
	each(c.nodes, func(s *server) { s.tableErr.Store(nil) })
	each(c.nodes, (*server).start)
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, d.census(b).Lost, 0)
	c.switchTo(c.writeFolders(d, b))
	must.Equal(t, c.unreadable(3), 0)
}
