package page

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
)

const (
	// A status makes every group commit an entry. So the page asks only while it is open, and however many
	// browsers show it, no more often than this.
	minInterval = time.Second
	// maxInterval is the longest wait between two statuses that still gives a point.
	maxInterval = 20 * time.Second
	window      = 5 * time.Minute
	callTimeout = 8 * time.Second
)

// history keeps the latest status, and the rate and latency between those before it.
type history struct {
	mu    sync.Mutex
	asked time.Time
	snapshot
}

// snapshot shares nothing that changes.
type snapshot struct {
	status *admin.Status // This is the last status that arrived, or nil.
	at     time.Time
	err    error   // This is the error of the last attempt.
	points []point // The oldest is first.
	load           // This is the load between the last two statuses.
}

type point struct {
	at             time.Time
	rate, p50, p99 float64 // The rate is in commits a second, and the others in seconds. All are 0 without commits.
}

// load is what happened between two statuses.
type load struct {
	byNode  map[string]float64 // These are in commits a second.
	byShard map[uint32]float64
	latency map[time.Duration]uint64 // This counts commits by their bucket's bound.
}

func (h *history) refresh(cluster Cluster) snapshot {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.asked) >= minInterval {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		status, err := cluster.Status(ctx)
		if h.asked, h.err = time.Now(), err; err == nil {
			h.add(status, h.asked)
		}
	}
	return h.snapshot
}

func (s *snapshot) add(status *admin.Status, now time.Time) {
	s.load = load{}
	s.points = slices.DeleteFunc(slices.Clone(s.points), func(p point) bool { return now.Sub(p.at) > window })
	if s.status != nil && now.Sub(s.at) <= maxInterval {
		s.load = between(s.status, status)
		p := point{at: now, p50: percentile(s.latency, 0.5), p99: percentile(s.latency, 0.99)}
		for _, rate := range s.byNode {
			p.rate += rate
		}
		s.points = append(s.points, p)
	}
	s.status, s.at = status, now
}

// between subtracts the nodes' counts. It leaves out a node that restarted, or was silent at either end.
func between(before, after *admin.Status) load {
	l := load{map[string]float64{}, map[uint32]float64{}, map[time.Duration]uint64{}}
	earlier, seconds := map[string]admin.NodeStatus{}, map[string]float64{}
	for _, n := range before.Nodes {
		earlier[n.Name] = n
	}
	for _, n := range after.Nodes {
		old := earlier[n.Name]
		if old.Uptime == 0 || n.Uptime <= old.Uptime || n.Incarnation != old.Incarnation || len(n.Latency) != len(old.Latency) {
			continue
		}
		seconds[n.Name] = (n.Uptime - old.Uptime).Seconds()
		for i, b := range n.Latency {
			l.latency[b.UpTo] += b.Count - old.Latency[i].Count
		}
	}
	counts := commitCounts(before)
	for r, count := range commitCounts(after) {
		if seconds[r.node] > 0 && count > counts[r] {
			rate := float64(count-counts[r]) / seconds[r.node]
			l.byNode[r.node] += rate
			l.byShard[r.shard] += rate
		}
	}
	return l
}

type replicaName struct {
	node  string
	shard uint32
}

func commitCounts(s *admin.Status) map[replicaName]uint64 {
	counts := map[replicaName]uint64{}
	for _, shard := range s.Shards {
		for _, r := range shard.Replicas {
			counts[replicaName{r.Node, shard.ID}] = r.Commits
		}
	}
	return counts
}

// percentile interpolates within a bucket, as Prometheus does. Past the last bound, it gives that bound.
func percentile(buckets map[time.Duration]uint64, share float64) (seconds float64) {
	var rank float64
	for _, count := range buckets {
		rank += share * float64(count)
	}
	for _, bound := range slices.Sorted(maps.Keys(buckets)) {
		if count := float64(buckets[bound]); bound > 0 && rank > 0 {
			if rank <= count {
				return seconds + (bound.Seconds()-seconds)*rank/count
			}
			rank, seconds = rank-count, bound.Seconds()
		}
	}
	return seconds
}
