package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The follower lacks few entries, but they are larger than its disk has room for. It would wait for that room for ever.
func TestAFollowerThatIsNeededForAMomentTakesNoBacklogThatFillsItsDisk(t *testing.T) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<10, 16<<20, 16<<20 // The leader keeps the entries that it lacks.
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.leave(exhausted, c.c)
	k := c.newClient()
	for version := range 8 {
		c.ends(k.put(strings.Repeat("x", 200<<10)), fmt.Sprint("v", version+1))
	}
	c.b.kill()
	c.RunFor(3 * time.Second)
	c.b.start()
	c.ends(k.put("v9"), "v9")
	if _, free := c.c.disk.Space(); free < exhausted/2 {
		t.Errorf("the follower has %d bytes left", free)
	}
	must.Equal(t, strings.Contains(c.c.status().GetProblem(), "a write has waited"), false)
}
