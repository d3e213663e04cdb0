package scenario

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAFailedNodesShardsAreSpreadOverItsPeers(t *testing.T) {
	for _, writers := range []int{0, 12} {
		t.Run(fmt.Sprint(writers, " writers"), func(t *testing.T) {
			c := newRoomyCluster(t, withShards(16))
			must.Equal(t, c.eventually(func() bool { return c.a.leading() == 6 && c.b.leading() == 5 }), true)
			c.startLoad(writers, 1, 30*time.Millisecond)
			c.RunFor(2 * moment)
			c.Cut(c.a.Machine, c.b.Machine) // Where an entry follows, only node c can win.
			c.RunFor(moment)
			c.a.kill()
			c.RunFor(600 * time.Millisecond)
			must.Equal(t, c.b.leading(), 8)
			must.Equal(t, c.c.leading(), 8)
		})
	}
}

func TestANodeThatWakesPassesOnNoRequestThatWasAnsweredElsewhere(t *testing.T) {
	c := newCluster(t)
	k := c.newClientOf([]string{"c"}, applianceID, c.NewDisk("state"))
	session := k.open()
	resume := c.c.process.Pause()
	c.ends(k.commit(session, "v1"), "v1")
	c.RunFor(time.Second / 4)
	last := c.a.replica().Last
	resume()
	c.RunFor(time.Second)
	must.Equal(t, c.a.replica().Last, last)
}

func TestACallerThatHasWaitedThroughAPauseGetsItsVerdict(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	session := k.open()
	each(c.nodes, func(s *server) { c.After(time.Second, s.process.Pause()) })
	began := c.Now()
	c.ends(k.commit(session, "v1"), "v1")
	must.Equal(t, c.Now()-began < 3*time.Second/2, true)
}

// newClusterWithFollowerAway returns a cluster whose node c is down, and has missed many checkpoints and segments,
// and twenty times what a replica keeps in memory.
func newClusterWithFollowerAway(t *testing.T) *cluster {
	const size = 16 << 10
	c := newCluster(t, func(m *pb.ClusterMap) { slices.Reverse(m.Shards[1].Members[1:]) }) // Node c is the deputy.
	c.sizes = replica.Sizes{Segment: 128 << 10, Checkpoint: 128 << 10, Keep: 128 << 10}
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.RunFor(time.Second)
	c.c.kill()
	c.fill(1, 100) // The segments of such small entries are mostly padding, so no store pins them.
	l := c.startLoad(2, size, 0)
	c.untilCommit(l, 20*c.sizes.Keep/size)
	l.stopped = true
	c.RunFor(time.Second)
	return c
}

// awaitSameLog waits until a follower has applied all that a leader has.
func (c *cluster) awaitSameLog(follower, leader *server) {
	c.t.Helper()
	must.Equal(c.t, c.eventually(func() bool { return follower.replica().GetApplied() == leader.replica().Applied }), true)
}

func TestAFollowerCatchesUpFromTheLeadersSegments(t *testing.T) {
	c := newClusterWithFollowerAway(t)
	copied, kept := c.watchForCopies(), len(c.a.disk.Names())
	c.c.start()
	c.RunFor(3 * time.Second)
	must.Equal(t, c.c.replica().Applied, c.a.replica().Applied)
	must.Equal(t, *copied, false)
	must.Equal(t, len(c.a.disk.Names()) < kept, true)

	c.a.kill()
	c.leadsWith(c.c, 100)
}

func TestALeaderKeepsNoSegmentsForAFollowerThatStaysAway(t *testing.T) {
	c := newClusterWithFollowerAway(t)
	kept := len(c.a.disk.Names())
	c.RunFor(65 * time.Second)
	must.Equal(t, len(c.a.disk.Names()) < kept, true)
	c.c.start()
	c.awaitSameLog(c.c, c.a)
}

func TestAFollowerCopiesAStoreIfTheLeadersSegmentsAreUnreadable(t *testing.T) {
	c := newClusterWithFollowerAway(t)
	c.a.readErr = syscall.EIO
	copied := c.watchForCopies()
	c.c.start()
	must.Equal(t, c.RunUntil(patience, func() bool { return *copied }), true)
	c.a.readErr = nil
	c.awaitSameLog(c.c, c.a)
}
