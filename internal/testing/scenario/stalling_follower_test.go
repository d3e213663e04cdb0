package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Each stall outlasts the leader's usual history, as on a lossy link to the one busy shard of a node with hundreds.
func TestAFollowerThatKeepsStallingSoonStopsCopying(t *testing.T) {
	const missed = 40
	c := newCluster(t)
	k, version := c.newClientAt(c.a), 0
	copiesAfterStall := func() bool {
		copied, resume := c.watchForCopies(), c.c.process.Pause()
		c.Sever(c.c.Machine)
		c.RunFor(2 * time.Second)
		for range missed {
			version++
			c.ends(k.put(fmt.Sprint(version)), fmt.Sprint("v", version))
		}
		resume()
		must.Equal(t, c.eventually(func() bool { return c.c.replica().GetJoined() && c.c.replica().GetLast() >= c.a.replica().GetLast() }), true)
		c.RunFor(time.Second)
		return *copied
	}
	must.Equal(t, copiesAfterStall(), true)
	copiesAfterStall()
	for range 3 {
		must.Equal(t, copiesAfterStall(), false)
	}
}
