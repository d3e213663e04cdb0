package browser

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/page"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// large makes up the status of a cluster that no test machine could run. One node is down, and one shard refuses.
type large struct {
	page.Cluster
	nodes, shards int
	started       time.Time
}

func (large) FleetStatus(_ context.Context, _ ledgerlock.FleetQuery, each func(ledgerlock.Appliance)) error {
	for i := range 60_000 {
		each(ledgerlock.Appliance{Object: fmt.Sprint("fleet/", i), State: ledgerlock.ApplianceUnreported, Wanted: 1})
	}
	return nil
}

func (large) RecentRollouts(context.Context, string, int) ([]ledgerlock.BegunRollout, error) {
	return nil, nil
}

func (l large) Status(context.Context) (*admin.Status, error) {
	age := time.Since(l.started)
	commits := uint64(age / (10 * time.Millisecond))
	s := &admin.Status{Cluster: "made-up", Keys: admin.KeyStatus{Active: 8, RetiredBelow: 7, RotatedAt: l.started, RotateEvery: 10 * time.Minute}}
	name := func(i int) string { return fmt.Sprint("node-", i%l.nodes+1) }
	for i := range l.nodes {
		s.Nodes = append(s.Nodes, admin.NodeStatus{
			Name: name(i), Address: fmt.Sprintf("n%d.example:7400", i+1), Zone: fmt.Sprint("zone-", i%3), Release: "v1.0.0", Uptime: 50*time.Hour + age,
			Connections: 600, MemoryBytes: 900 << 20, DiskBytes: 1 << 40, DiskFreeBytes: uint64(i+1) << 33,
			Latency: []admin.LatencyBucket{{UpTo: 5 * time.Millisecond, Count: commits}, {}},
		})
	}
	s.Nodes[76] = admin.NodeStatus{Name: "node-77", Address: "n77.example:7400", Problem: `unreachable: <img id="markup">`}
	for i := range 25 {
		s.Anchors = append(s.Anchors, admin.AnchorStatus{Name: fmt.Sprint("anchor-", i+1), Address: fmt.Sprintf("a%d.example:7401", i+1)})
	}
	for id := range l.shards + 1 {
		shard := admin.ShardStatus{ID: uint32(id), Serving: true, KeyGeneration: 8}
		for i := range 3 {
			r := admin.ReplicaStatus{Node: name(id + i), Joined: name(id+i) != "node-77"}
			if r.Joined && shard.Leader == "" {
				shard.Leader, r.Commits = r.Node, commits
			}
			shard.Replicas = append(shard.Replicas, r)
		}
		if id == l.shards-1 {
			shard.Serving, shard.Problem, shard.KeyGeneration, shard.Leader = false, "it has no leader", 0, ""
		}
		s.Shards = append(s.Shards, shard)
	}
	return s, nil
}

func TestALargeClusterStaysUsable(t *testing.T) {
	for _, shards := range []int{400, 4096} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			server := must.Get(page.Serve("127.0.0.1:0", large{nodes: 100, shards: shards, started: time.Now()}))
			defer server.Close()
			b := open(t, server.URL)
			b.shows("#headline", fmt.Sprintf("1 of %d shards not serving", shards))
			b.shows("#problems", "2 problems")
			b.shows("#problems li", "it has no leader")
			b.shows("#rotation", fmt.Sprintf("%d of %d shards", shards-1, shards))
			b.shows("#shards tr", fmt.Sprint("shard ", shards-1), "it has no leader")
			b.shows("#shards-title", fmt.Sprintf("200 of %d listed", shards+1))
			b.shows("#nodes tr", "node-77", `<img id="markup">`)
			b.rows("#nodes", 100)
			b.shows("#p99", " ms")
			b.screenshot(fmt.Sprint("large-", shards))

			b.value(`document.getElementById("nodes").closest(".scroll").scrollTop = 500`)
			before := b.text("#summary")
			b.until("#summary", "a later time", func(text string) bool { return text != before })
			if at := b.value(`document.getElementById("nodes").closest(".scroll").scrollTop`); at != "500" {
				t.Errorf("refreshing scrolled the nodes from 500 to %s", at)
			}

			b.enter("#filter", "NODE-1")
			b.rows("#nodes", 1)
			b.shows("#nodes-title", "1 of 100 match")
			b.value(`document.querySelector('#tiles [data-filter="shard 333"]').click()`)
			b.rows("#shards", 1)
			b.shows("#shards", "shard 333")

			b.do(chromedp.Navigate(server.URL), chromedp.EmulateViewport(390, 800))
			dark := emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}}
			must.Get(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, dark))
			b.screenshot(fmt.Sprint("narrow-", shards))
			if b.value(`document.documentElement.scrollWidth > innerWidth`) != "false" {
				t.Error("the page is wider than a narrow window")
			}
		})
	}
}
