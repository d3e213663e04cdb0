package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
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

func (k *client) statusWithin(timeout time.Duration) (status *admin.Status, err error) {
	ended := false
	k.process.Go(func() {
		ctx, cancel := k.process.WithTimeout(timeout)
		defer cancel()
		status, err = k.Admin().Status(withDeadline{ctx, k.process.Now().Add(timeout)})
		ended = true
	})
	must.Equal(k.cluster.t, k.cluster.RunUntil(2*timeout, func() bool { return ended }), true)
	return status, err
}

// A commit takes longer than the shorter time-out, so no status could show in that time that a shard serves.
// An uneven disk now and then takes many times as long over a sync, and the status may then say how long a write has waited.
func TestStatusFindsAWorkingClusterHealthyOnSlowDisks(t *testing.T) {
	for name, steady := range map[string]bool{"steady": true, "uneven": false} {
		t.Run(name, func(t *testing.T) {
			c := newRoomyCluster(t)
			each(c.servers(), func(s *server) { s.disk.SyncTime, s.disk.Steady = 3*time.Second, steady })
			l, k := c.startLoad(2, 100, 50*time.Millisecond), c.officer()
			c.RunFor(time.Minute)
			before := l.commits
			for range 20 {
				hasty, patient := must.Get(k.statusWithin(patience)), must.Get(k.statusWithin(2*time.Minute))
				for _, fault := range append(hasty.Faults(), patient.Faults()...) {
					if steady || !strings.Contains(fault, "a write has waited") {
						t.Error(fault)
					}
				}
				allowed := func(doubt string) bool {
					return !steady && slices.ContainsFunc(patient.Anchors, func(a admin.AnchorStatus) bool { return strings.HasPrefix(doubt, a.Name+": ") })
				}
				if !patient.Healthy() || len(slices.DeleteFunc(patient.Doubts(), allowed)) > 0 {
					t.Errorf("a patient status has the problems %q", patient.Problems())
				}
			}
			if l.commits == before {
				t.Fatal("nothing was committed")
			}
		})
	}
}

func TestStatusNoticesAnAnchorThatHasJustStalled(t *testing.T) {
	for i := range 3 {
		for name, stall := range map[string]func(*server){
			"its syncs hang": func(s *server) { s.disk.SyncTime = time.Minute },
			"it is paused":   func(s *server) { s.process.Pause() },
		} {
			t.Run(fmt.Sprint(i, " ", name), func(t *testing.T) {
				c := newRoomyCluster(t)
				k := c.officer()
				c.RunFor(patience)
				must.Equal(t, fmt.Sprint(get(k, k.Admin().Status).Problems()), "[]")
				stall(c.anchors[i])
				status := get(k, k.Admin().Status)
				must.Equal(t, status.Healthy(), true)
				must.Equal(t, len(status.Problems()) > 0, true)
				for j, a := range status.Anchors {
					must.Equal(t, a.Problem != "", j == i)
				}
			})
		}
	}
}
