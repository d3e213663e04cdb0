package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestACombinedBackupHasTheContentsThatEitherHas(t *testing.T) {
	for name, pause := range map[string]time.Duration{"in its rows": 30 * time.Second, "in its entries": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<10, 1<<20, 2<<10
			each(c.nodes, func(s *server) { s.kill(); s.start() })
			c.awaitLeader(c.nodes...)
			pieces := c.commitSealed(12, 14<<10)
			c.RunFor(pause)
			monday, left, both := c.newDesk(), c.newDesk(), c.newDesk()
			each(c.servers(), (*server).kill)
			each(c.nodes, (*server).start)
			must.Equal(t, monday.census(monday.backUp(true)).LoggedCommits > 9, pause == 0)
			each(c.anchors, (*server).start)
			c.awaitLeader(c.nodes...)
			c.fill(13, 13)
			c.RunFor(30 * time.Second)
			each(c.servers(), (*server).kill)
			each(c.nodes, func(s *server) { s.rotInStore(pieces[3]); s.rotInStore(pieces[8]); s.start() })
			must.Equal(t, left.census(left.backUp(true)).Lost >= 2, true)

			both.Do(adminID, patience, func(p *machine.Process) {
				must.Do(rescue.Combine(p.Dir(both.disk), p.Dir(left.disk), p.Dir(monday.disk)))
				census := must.Get(rescue.Verify(p.Dir(both.disk), must.Get(rescue.Load(p.Dir(both.disk))).Parts[0]))
				must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{13, 0})
			})
		})
	}
}
