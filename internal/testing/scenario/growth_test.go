package scenario

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Growing is no fault, so none of its steps may keep a commit waiting for a tick, or for a time-out.

// tick is the time between two of Raft's.
const tick = 30 * time.Millisecond

// worstCommitDuring returns the longest that a commit of some steady writers takes while something happens.
func (c *cluster) worstCommitDuring(happening func()) time.Duration {
	l := c.startLoadAt("b", 8, 100, 20*time.Millisecond)
	c.RunFor(time.Second)
	l.worst = 0
	happening()
	c.RunFor(time.Second)
	l.stopped = true
	c.t.Logf("the worst of %d commits took %v", l.commits, l.worst)
	return l.worst
}

func newGrowingCluster(t *testing.T) *cluster {
	c := newChangingCluster(t)
	c.sizes = replica.Sizes{Segment: 256 << 10, Checkpoint: 4 << 20, Keep: 2 << 20}
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	return c
}

func (c *cluster) awaitBalance() {
	must.Equal(c.t, c.eventually(func() bool { return control.Balanced(c.change(new(pb.MapChange))) }), true)
}

func TestASplitKeepsNoCommitWaitingForATick(t *testing.T) {
	for name, slow := range map[string]func(*cluster) []*server{
		"all are as quick":              func(*cluster) []*server { return nil },
		"the leader's peers come later": func(c *cluster) []*server { return c.nodes[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			c := newGrowingCluster(t)
			each(slow(c), func(s *server) { s.disk.SyncTime = time.Millisecond })
			worst := c.worstCommitDuring(func() {
				c.beginSplit()
				c.awaitBalance()
			})
			must.Equal(t, worst < tick, true)
		})
	}
}

// The parent then has no later entry by which its followers would hear that the split is committed.
func TestASplitOfTheOnlyBusyRangeKeepsNoCommitWaitingForATick(t *testing.T) {
	c := newGrowingCluster(t)
	k, name := c.newClient(), objectIn(&pb.ShardInfo{First: 1 << 63, Last: math.MaxUint64})
	var worst time.Duration
	for i := range 200 {
		if i == 10 {
			c.beginSplit()
			worst = 0
		}
		began := c.Now()
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, name, []byte("contents")) })
		worst = max(worst, c.Now()-began)
	}
	c.RunFor(time.Second)
	must.Equal(t, c.b.hasJoined(2), true)
	t.Log("the worst commit took", worst)
	must.Equal(t, worst < tick, true)
}

func TestReplacingTheLeadersNodeKeepsNoCommitWaitingForATick(t *testing.T) {
	c := newGrowingCluster(t)
	worst := c.worstCommitDuring(func() {
		c.addNode("d")
		c.change(&pb.MapChange{RemoveNode: "a"})
		c.awaitBalance()
	})
	must.Equal(t, worst < tick, true)
}

func TestGrowingToNineNodesKeepsNoCommitWaitingForATick(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Settings.Replicas, m.Settings.SplitWithGrowth = 3, true
	})
	c.sizes = replica.Sizes{Segment: 256 << 10, Checkpoint: 4 << 20, Keep: 2 << 20}
	each(c.nodes, (*server).restart)
	c.RunFor(3 * time.Second)
	worst := c.worstCommitDuring(func() {
		for _, name := range []string{"d", "e", "f", "g", "h", "i"} {
			c.addNode(name)
		}
		c.RunFor(3 * time.Second)
		c.awaitBalance()
		c.RunFor(2 * time.Second) // The leaders follow the map.
	})
	must.Equal(t, len(c.change(new(pb.MapChange)).Shards), 1+8)
	must.Equal(t, worst < tick, true)
}

func TestDeletingManySegmentsLeavesMostOfTheDiskToCommits(t *testing.T) {
	c := newCluster(t)
	c.sizes = replica.Sizes{Segment: 256 << 10, Checkpoint: 4 << 20, Keep: 2 << 20}
	each(c.nodes, (*server).restart)
	k := c.newClient()
	for range 128 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, object, make([]byte, 100<<10))
		})
	}
	c.RunFor(3 * patience)
	const removal, window = 10 * time.Millisecond, 200 * time.Millisecond
	each(c.nodes, func(s *server) { s.disk.RemoveTime = removal })
	before, most := c.a.disk.Names(), 0
	left := func() int {
		return len(slices.DeleteFunc(c.a.disk.Names(), func(name string) bool { return !slices.Contains(before, name) }))
	}
	c.retainContents(time.Second)
	for end := c.Now() + 2*patience; left() > len(before)/4 && c.Now() < end; {
		had := left()
		c.RunFor(window)
		most = max(most, had-left())
	}
	t.Logf("%d of %d files are left, and up to %d went in %v", left(), len(before), most, window)
	must.Equal(t, left() <= len(before)/4, true)
	must.Equal(t, time.Duration(most)*removal < window/2, true)
}
