package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// The simulator has no keep-alives, so this is a connection through a proxy.
func TestIdleClientReplacesADeadConnection(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k := c.newClient()
		c.ends(k.put("v1"), "v1")
		k.holdRequests()
		k.holdReplies()
		dead := slices.Clone(c.Pipes())
		dialed := func() bool {
			return slices.ContainsFunc(c.Pipes(), func(p *machine.Pipe) bool { return p.From == k.process && !slices.Contains(dead, p) })
		}
		for end := c.Now() + 21*time.Minute; c.Now() < end && !dialed(); {
			c.RunFor(10 * time.Second)
		}
		must.Equal(t, dialed(), true)
	})
}

func TestIdleClientFollowsNodesThatAreReplacedSoonAfterItsOwnHasDied(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newChangingCluster(t)
		k := c.clientOf(c.a, "v1")
		c.a.kill()
		c.replaceNode(c.a, "d")
		c.RunFor(10 * time.Second)
		c.replaceNode(c.b, "e")
		c.replaceNode(c.c, "f")
		c.ends(k.put("v2"), "v2")
	})
}
