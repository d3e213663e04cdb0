package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Each damaged version would take the rebuild another slow dial.
func TestASlowRebuildGivesWayToACopyOnceThereIsALeader(t *testing.T) {
	const versions = 40
	c := newCluster(t)
	pieces := c.sealedVersions(versions, 300<<10)
	each(c.nodes, (*server).kill)
	for i := 0; i < versions; i += 5 { // A peer lends about four at a time.
		c.a.rotInLog(pieces[i])
	}
	for _, name := range must.Get(c.a.store.List("store/shard-1")) {
		if strings.HasPrefix(name, "marker.manifest") {
			c.a.move("store/shard-1/"+name, "gone")
		}
	}
	c.a.DialTime = 2 * time.Second
	c.a.start()
	for began := c.Now(); !strings.Contains(c.a.replica().GetProblem(), "from its damaged store"); c.RunFor(moment) {
		must.Equal(t, c.Now()-began < 2*time.Minute, true)
	}
	c.b.start()
	c.c.start()
	must.Equal(t, c.a.joins(), true)
	c.a.DialTime = 0
	must.Equal(t, c.unreadable(versions), 0)
}
