package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestFollowerOutlastsOneSlowWriteAsAnOverloadBegins(t *testing.T) {
	c := newBoundedCluster(t)
	// These disks are quick, so the leader has had next to no time to earn credit when the follower is far behind.
	each(c.nodes, func(s *server) { s.disk.SyncTime = 5 * time.Millisecond })
	c.After(400*time.Millisecond, c.c.disk.Stall())
	c.saturate()
	for range 60 {
		c.RunFor(10 * time.Millisecond)
		must.Equal(t, c.c.replica().Joined, true)
	}
}

// The follower was once dropped with these seeds.
func TestOverloadedLeaderKeepsItsFollowerWithSeedsThatFailed(t *testing.T) {
	defer func(given uint64) { *seed = given }(*seed)
	for _, *seed = range []uint64{5, 7, 109} {
		t.Run(fmt.Sprint(*seed), TestOverloadedLeaderKeepsAFollowerThatIsALittleSlower)
	}
}
