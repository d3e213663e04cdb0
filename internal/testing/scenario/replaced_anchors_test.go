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
				replacement := &pb.MapChange{IfVersion: &c.change(nil).Version, Anchors: []*pb.AnchorInfo{{Name: old.Name, Address: successor.Name}}}
				must.Equal(t, c.change(replacement) != nil, true)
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

// Release 0.4 adds anchors so. A late copy of its request would move a replaced anchor back to its first address.
func TestAChangeOfAnchorsMustNameTheMapsVersion(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	addition := &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "added", Address: "added", Set: "other"}}}
	must.Equal(t, c.change(addition) != nil, false)
	addition.IfVersion = &c.change(nil).Version
	must.Equal(t, c.change(addition).Anchor("added") != nil, true)
}
