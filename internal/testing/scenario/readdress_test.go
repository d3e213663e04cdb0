package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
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
