package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// watchStatus gets a status, and reports whether there was a moment meanwhile when no node led the shard.
func (c *cluster) watchStatus(k *client) (_ *admin.Status, leaderless bool) {
	ended := false
	p := begin(k, func(ctx context.Context) (*admin.Status, error) {
		defer func() { ended = true }()
		return k.Admin().Status(ctx)
	})
	for ; !ended; c.RunFor(100 * time.Millisecond) {
		leaderless = leaderless || !slices.ContainsFunc(c.nodes, func(s *server) bool { return s.replica().GetLeader() })
	}
	return must.Get(p.wait()), leaderless
}

func TestStatusBlamesNoWorkingShardOrLinkOnSlowDisks(t *testing.T) {
	for _, sync := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			c := newRoomyCluster(t)
			each(c.servers(), func(s *server) { s.disk.SyncTime = sync })
			l, k := c.startLoad(2, 100, 50*time.Millisecond), c.newClientOf([]string{"b"}, adminID, c.NewDisk("state"))
			c.RunFor(time.Minute)
			before := l.commits
			for range 20 {
				status, leaderless := c.watchStatus(k)
				must.Equal(t, len(status.BrokenLinks), 0)
				for _, a := range status.Anchors {
					if strings.Contains(a.Problem, "reach") && !strings.Contains(a.Problem, "or timed out") {
						t.Errorf("%s: %s", a.Name, a.Problem)
					}
				}
				for _, shard := range status.Shards {
					if leaderless && strings.Contains(shard.Problem, "no leader") {
						continue
					}
					if doubted := shard.Unknown && strings.Contains(shard.Problem, "unknown") && !status.Healthy(); shard.Serving == doubted {
						t.Errorf("%s neither serves nor is in doubt: %+v", shard.Name(), shard)
					}
				}
			}
			if l.commits == before {
				t.Fatal("nothing was committed")
			}
		})
	}
}

func TestStatusHasNoDoubtOfAShardWithoutAMajority(t *testing.T) {
	c := newCluster(t)
	k := c.newClientOf([]string{"a"}, adminID, c.NewDisk("state"))
	c.b.kill()
	c.c.kill()
	c.RunFor(patience)
	for _, shard := range must.Get(begin(k, k.Admin().Status).wait()).Shards {
		if shard.Serving || shard.Unknown || !strings.Contains(shard.Problem, "no leader") {
			t.Errorf("%s: %+v", shard.Name(), shard)
		}
	}
}

func TestStatusFindsAWorkingClusterHealthyOnSlowDisks(t *testing.T) {
	c := newRoomyCluster(t)
	each(c.servers(), func(s *server) { s.disk.SyncTime = 3 * time.Second })
	l, k := c.startLoad(2, 100, 50*time.Millisecond), c.officer()
	c.RunFor(time.Minute)
	before := l.commits
	var err error
	for range 20 {
		if status, failed := begin(k, k.Admin().Status).wait(); failed == nil && len(status.Problems()) > 0 {
			err = fmt.Errorf("the status has the problems %q", status.Problems())
		}
	}
	if l.commits == before {
		t.Fatal("nothing was committed")
	}
	known.Issue(t, "status-takes-slowness-for-failure", err)
}

func TestStatusNoticesAnAnchorThatHasJustStalled(t *testing.T) {
	c := newRoomyCluster(t)
	k := c.officer()
	c.RunFor(patience)
	must.Equal(t, fmt.Sprint(get(k, k.Admin().Status).Problems()), "[]")
	c.anchors[0].disk.SyncTime = time.Minute
	var err error
	if len(get(k, k.Admin().Status).Problems()) == 0 {
		err = errors.New("the status has no problem")
	}
	known.Issue(t, "strict-passes-beside-fresh-anchor-stall", err)
}
