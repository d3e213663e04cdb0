package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Only the control group can put a new address into the map, and here it has no majority without the node that has moved.
func TestANodeThatHasMovedIsReachedWhileAnotherIsDown(t *testing.T) {
	c := newCluster(t)
	c.b.kill()
	c.c.kill()
	c.b.moved = pb.Addresses{{Name: "b", Address: "elsewhere", Moves: 1}}
	c.b.start()
	c.awaitLeader(c.a, c.b)
	c.fill(1, 1)

	// The map has the address now, so a node that was never told finds it too.
	c.RunFor(patience)
	c.c.start()
	c.RunFor(patience)
	c.a.kill()
	c.awaitLeader(c.b, c.c)
}

func TestAMoveThatIsUndoneBeforeItIsRecordedIsForgotten(t *testing.T) {
	c := newCluster(t)
	c.b.kill()
	c.c.kill()
	c.b.moved, c.b.listens = pb.Addresses{{Name: "b", Address: "misspelt", Moves: 1}}, "elsewhere"
	c.b.start()
	c.RunFor(patience)

	c.b.kill()
	c.b.moved, c.b.listens = pb.Addresses{{Name: "b", Address: "b", Moves: 2}}, ""
	c.b.start()
	c.awaitLeader(c.a, c.b)
	c.fill(1, 1)
}

// The nodes move as the manual says: one at a time, and each once the status has no complaint.
func TestAnIdleDistantClientFollowsNodesThatMoveOneAtATime(t *testing.T) {
	writeAfterMoves := func(c *cluster) error {
		k := c.newClient()
		k.Delay, k.DialTime = 60*time.Millisecond, 60*time.Millisecond
		c.ends(k.put("v1"), "v1")
		c.RunFor(3 * time.Second)
		for _, s := range c.nodes {
			s.kill()
			s.moved = pb.Addresses{{Name: s.Name, Address: "new-" + s.Name, Moves: 1}}
			s.start()
			c.RunFor(patience)
			operator := c.newClientOf([]string{s.address()}, adminID, c.NewDisk("state"))
			for tries := 0; len(must.Get(operator.statusWithin(patience)).Problems()) > 0; tries++ {
				must.Equal(t, tries < 100, true)
				c.RunFor(patience)
			}
		}
		return k.writesWithin(time.Minute, putOfSize(1))
	}
	must.Equal(t, writeAfterMoves(newCluster(t).overTLS()), nil)
	must.Equal(t, writeAfterMoves(newCluster(t)), nil)
}
