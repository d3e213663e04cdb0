package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The shard takes more of each disk than is free, so a second copy would not fit, though no disk is short of space.
// One bit flips in an old receipt on two replicas, each in another. The third replica is intact.
func TestTwoFlippedBitsStopNoShardOnDisksThatAreOverHalfFull(t *testing.T) {
	const versions, size = 48, 200 << 10
	c := newCluster(t)
	k := c.newClient()
	var verdicts []ledgerlock.Verdict
	for version := range versions {
		verdicts = append(verdicts, c.ends(k.put(strings.Repeat("x", size)), fmt.Sprint("v", version+1)))
	}
	c.RunFor(30 * time.Second)
	for i, s := range []*server{c.a, c.b} {
		s.kill()
		s.countTables() // A copy would take space.
		s.rotInStore(verdicts[5+30*i].Receipt.Binding[:])
	}
	// The contents take 59% of each disk.
	each(c.nodes, func(s *server) { s.disk.Limit(diskSize, diskSize-versions*size) })
	each([]*server{c.a, c.b}, (*server).start)

	for round := range 4 {
		c.RunFor(20 * time.Second)
		each(c.nodes, func(s *server) {
			_, free := s.disk.Space()
			must.Equal(t, s.replica().Joined && free-s.tableBytes.Load() > short, true)
		})
		c.ends(c.newClient().put("x"), fmt.Sprint("v", versions+round+1))
	}
	for _, want := range verdicts {
		got := get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Lookup(ctx, object, want.ID) })
		if got.Receipt == nil || *got.Receipt != *want.Receipt {
			t.Errorf("a look-up gives %s, and it was %s", got, want)
		}
	}
	must.Equal(t, c.unreadable(versions), 0)
}
