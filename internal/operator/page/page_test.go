package page

import (
	"context"
	"io"
	"math"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type counted struct {
	Cluster
	statuses atomic.Int64
}

func (*counted) RecentRollouts(context.Context, string, int) ([]ledgerlock.BegunRollout, error) {
	return nil, nil
}

func (*counted) FleetStatus(context.Context, ledgerlock.FleetQuery, func(ledgerlock.Appliance)) error {
	return nil
}

func (c *counted) Status(context.Context) (*admin.Status, error) {
	c.statuses.Add(1)
	return &admin.Status{Cluster: "the-cluster"}, nil
}

func TestOnlyTheWholeAddressOpensThePage(t *testing.T) {
	cluster := new(counted)
	server := must.Get(Serve("127.0.0.1:0", cluster))
	defer server.Close()
	ask := func(method, address string) (int, string) {
		response := must.Get(http.DefaultClient.Do(must.Get(http.NewRequest(method, address, nil))))
		defer response.Body.Close()
		return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
	}
	page := must.Get(url.Parse(server.URL))
	for _, path := range []string{"", "/", "/page.js", "/other/", "/other/verdict.json", page.Path[:10] + "/"} {
		if code, body := ask("GET", "http://"+page.Host+path); code != http.StatusForbidden || strings.Contains(body, page.Path) {
			t.Errorf("%q gave %d: %s", path, code, body)
		}
	}
	code, _ := ask("POST", server.URL)
	must.Equal(t, code, http.StatusMethodNotAllowed)
	must.Equal(t, cluster.statuses.Load(), 0)

	started := time.Now()
	for range 20 {
		if code, body := ask("GET", server.URL); code != http.StatusOK || !strings.Contains(body, "the-cluster") {
			t.Fatalf("the page gave %d: %s", code, body)
		}
	}
	if asked := cluster.statuses.Load(); asked > 1+int64(time.Since(started)/minInterval) {
		t.Errorf("20 loads asked the cluster %d times", asked)
	}
}

// oneNode is a status in which a node has answered fast commits within 1 ms, and slow ones in 10 to 50 ms.
func oneNode(incarnation uint64, uptime time.Duration, fast, slow uint64) *admin.Status {
	const ms = time.Millisecond
	return &admin.Status{
		Nodes: []admin.NodeStatus{{
			Name: "n", Incarnation: incarnation, Uptime: uptime,
			Latency: []admin.LatencyBucket{{UpTo: ms, Count: fast}, {UpTo: 10 * ms}, {UpTo: 50 * ms, Count: slow}, {}},
		}},
		Shards: []admin.ShardStatus{{ID: 1, Replicas: []admin.ReplicaStatus{{Node: "n", Commits: fast + slow}}}},
	}
}

func TestRateAndLatencyAreOfTheLastInterval(t *testing.T) {
	var s snapshot
	now := time.Now()
	next := func(after time.Duration, status *admin.Status) point {
		now = now.Add(after)
		s.add(status, now)
		return s.points[len(s.points)-1]
	}
	near := func(got, want float64) { must.Equal(t, math.Round(got*1e6), math.Round(want*1e6)) }

	s.add(oneNode(1, time.Hour, 5000, 5000), now)
	p := next(2*time.Second, oneNode(1, time.Hour+2*time.Second, 5980, 5020))
	near(p.rate, 500)
	near(p.p50, 0.001*500/980)
	near(p.p99, 0.030)

	silent := &admin.Status{Nodes: []admin.NodeStatus{{Name: "n"}}}
	for _, status := range []*admin.Status{
		oneNode(1, time.Hour+4*time.Second, 5980, 5020), // idle
		silent, oneNode(1, time.Hour+8*time.Second, 9000, 9000), // back, with counts that are not of one interval
		oneNode(2, time.Second, 10, 10), // restarted
	} {
		must.Equal(t, next(2*time.Second, status), point{at: now})
	}

	s.add(oneNode(2, time.Hour, 1e6, 1e6), now.Add(time.Hour))
	if len(s.points) > 0 || newView(s, "").Measured {
		t.Errorf("an hour that nobody watched left %v", s.points)
	}
}

func TestGrowingIsNoProblem(t *testing.T) {
	old, arriving := admin.ReplicaStatus{Node: "a", Joined: true}, admin.ReplicaStatus{Node: "b", New: true, Problem: "new: copying, 7 MiB so far"}
	v := newView(snapshot{status: &admin.Status{Shards: []admin.ShardStatus{
		{ID: 0, Serving: true, Replicas: []admin.ReplicaStatus{old}},
		{ID: 1, Serving: true, Replicas: []admin.ReplicaStatus{old, arriving}},
		{ID: 2, SplitFrom: 1, Problem: "it has no leader", Replicas: []admin.ReplicaStatus{arriving}},
	}}}, "")
	must.Equal(t, v.Headline, "Serving, and moving replicas")
	must.Equal(t, v.ShardRows.Shown[0].State, "serving, and moving to b: copying, 7 MiB so far")
	must.Equal(t, v.ShardRows.Shown[1].State, "being split from shard 1. b: copying, 7 MiB so far")
}

func TestHeadlineTellsSilenceFromRefusal(t *testing.T) {
	for want, shards := range map[string][]admin.ShardStatus{
		"1 of 2 shards not answering in time": {{Serving: true}, {ID: 1, Unknown: true}, {ID: 2, Serving: true}},
		"1 of 2 shards not serving":           {{Serving: true}, {ID: 1, Unknown: true}, {ID: 2}},
		"Control group not answering in time": {{Unknown: true}, {ID: 1, Serving: true}},
		"Control group not serving":           {{}, {ID: 1, Unknown: true}},
	} {
		must.Equal(t, newView(snapshot{status: &admin.Status{Shards: shards}}, "").Headline, want)
	}
}

func TestFormats(t *testing.T) {
	for got, want := range map[string]string{
		count(0): "0", count(0.5): "0.5", count(999.6): "1,000", count(1234567): "1,234,567",
		millis(0.00234): "2.3 ms", millis(1.5): "1,500 ms", size(3 << 29): "1.5 GiB", size(1 << 51): "2,048 TiB",
		span(600 * time.Second): "10 min", span(610 * time.Second): "10 min 10 s", span(50 * time.Hour): "2 d 2 h",
	} {
		must.Equal(t, got, want)
	}
}
