package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The followers have restarted, so they remember no leader that refused commits.
func TestFullFollowersTakeANewLeadersFirstEntry(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	c.leave(exhausted, c.b, c.c)
	each(c.nodes, (*server).kill)
	each(c.nodes, (*server).start)
	c.awaitLeader(c.a)
	c.holds(3)
	c.refusesFor(c.b, c.c)
}

func TestAQuietLeaderThatHasLostItsAnchorsHandsOver(t *testing.T) {
	c := newCluster(t, newlyMade)
	c.fill(1, 1)
	c.RunFor(time.Second)
	c.a.part(c.anchors...)
	must.Equal(t, c.send(applianceID, c.b, readRequest()).wait().GetHead().GetVersion(), 1)
}
