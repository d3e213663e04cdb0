package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Every anchor is replaced, and the old ones run on. They and c are then put back from snapshots, which know nothing of that.
// Node b knows of the new anchors, but lacks the last commit, so c's vote would lose it. The old anchors are cold.
func TestARestoredNodeDoesNotJoinReplacedAnchors(t *testing.T) {
	for _, delay := range []time.Duration{0, 50 * time.Millisecond} { // With a delay, the anchors answer before the peer does.
		t.Run(delay.String(), func(t *testing.T) {
			c := newCluster(t, beingUpgraded)
			c.fill(1, 1)
			c.RunFor(time.Second)
			restore := saveAll(append([]*server{c.c}, c.anchors...))
			for _, old := range c.anchors {
				successor := c.newServer(old.identity, serveAnchor)
				successor.Name = "new-" + old.Name
				successor.start()
				must.Equal(t, c.change(&pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: old.Name, Address: successor.Name}}}) != nil, true)
				c.RunFor(patience)
			}
			c.b.kill()
			c.fill(2, 2)
			c.a.kill()
			c.c.kill()
			c.b.start()
			c.RunFor(time.Second)
			c.b.Delay = delay
			restore()
			c.refuses()
			c.a.start()
			c.holds(2)
		})
	}
}
