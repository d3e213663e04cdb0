package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// Every majority needs either the broken link or the node that loses packets.
func TestABrokenLinkBesideALossyNodeStallsNoCall(t *testing.T) {
	var worst time.Duration
	for round := range 3 { // The losses are random, and about one cluster in six is spared.
		c := newCluster(t)
		c.c.Loss = 0.1
		c.RunFor(time.Duration(5+round) * time.Second)
		l := c.startLoad(2, 24<<10, 0)
		c.DropLarge(c.a.Machine, c.b.Machine, 1200)
		for range 100 {
			worst = max(worst, c.untilCommit(l, 1))
		}
	}
	known.Issue(t, "broken-link-beside-lossy-node", tookOver(2*time.Second, worst))
}
