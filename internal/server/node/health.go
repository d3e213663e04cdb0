package node

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/meter"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// watchHealth brings this node's measurements to its judge, and its reports to its peers, until the node stops.
func (n *node) watchHealth() {
	n.Goroutines.Go(n.clients.SendAwayWhileSlow)
	n.Goroutines.Go(n.clients.Spread)
	n.Goroutines.Go(n.router.Links.Run)
	var known *pb.ClusterMap
	var peers []health.Peer
	var groups [][]uint32
	var usages []health.Usage
	var served meanTime
	var processor processorUse
	cores := cmp.Or(n.config.Cores, float64(runtime.GOMAXPROCS(0)))
	for {
		// The interval varies, or it could keep in step with the periods of a processor quota.
		pause, began := host.Jitter(n.Election/health.IntervalsPerElection*4/3), n.Runtime.Elapsed()
		if !n.Sleep(pause) {
			return
		}
		runtime.Gosched() // A timer's goroutine jumps the queue.
		if !n.anchors.InReach() {
			n.log.NoteOutage()
		}
		now, sample := n.Runtime.Elapsed(), n.log.Sample()
		if sample.Lateness = now - began - pause; n.Runtime == host.Real {
			processor.measure(now, n.config.ProcessorTimes)
			sample.Cores, sample.MaxCores = processor.cores, max(min(float64(runtime.NumCPU()), cores), 1)
			sample.Busy = max(processor.busyShare, sample.Cores/sample.MaxCores)
		}
		sample.Served = served.measure(now, &n.metrics.commit)
		sample.Forwarded = float64(n.router.Forwarded())
		usages = n.shards.Usages(usages)
		sample.Usages, sample.BusyRate = usages, float64(n.config.Pace.BusyRate)/6
		if m := n.Map(); m != known {
			known, peers, groups = m, groupMates(m, n.ID), otherMembers(m, n.ID)
		}
		var unreached []uint32
		for i, mate := range peers {
			p := n.router.Peer(mate.ID)
			peers[i].Distance = n.anchors.DistanceTo(known.Node(mate.ID).GetZone())
			peers[i].Unreached = p != nil && p.Link.Broken()
			if peers[i].Unreached {
				unreached = append(unreached, mate.ID)
			}
		}
		n.Health.Observe(now, sample, peers, groups)
		n.anchors.Sample(n.Election)
		room := n.clients.Room(len(peers))
		for _, mate := range peers {
			if p := n.router.Peer(mate.ID); p != nil && !n.config.ReadOnly {
				p.SendHealth(unreached, room)
			}
		}
	}
}

// groupMates lists the nodes that share a group with one.
func groupMates(m *pb.ClusterMap, id uint32) (mates []health.Peer) {
	for _, mate := range m.GroupMates(id) {
		mates = append(mates, health.Peer{ID: mate, SameAnchors: slices.Equal(m.Node(id).GetAnchors(), m.Node(mate).GetAnchors())})
	}
	return mates
}

// otherMembers lists the other nodes of each group that one is in. The map does not say whether a member that is joining
// or leaving has a vote at present, so a group that is changing is also listed as it was, and as it will be.
func otherMembers(m *pb.ClusterMap, id uint32) (groups [][]uint32) {
	for _, shard := range m.Shards {
		if shard.MemberOn(id) == nil {
			continue
		}
		var all, before, after []uint32
		for _, member := range shard.Members {
			if member.Node == id {
				continue
			}
			if all = append(all, member.Node); !member.Joining {
				before = append(before, member.Node)
			}
			if !member.Leaving {
				after = append(after, member.Node)
			}
		}
		groups = append(groups, slices.CompactFunc([][]uint32{before, all, after}, slices.Equal)...)
	}
	return groups
}

// processorUse measures how many cores the process keeps busy, and how busy its machine is, over half a second or more.
type processorUse struct {
	used, at         time.Duration
	busy, all        float64
	cores, busyShare float64
}

func (u *processorUse) measure(now time.Duration, machine func() (busy, all float64)) {
	if now-u.at < time.Second/2 {
		return
	}
	last := *u
	u.used, _ = host.Usage()
	u.at, u.cores = now, float64(u.used-last.used)/float64(now-last.at)
	if machine != nil {
		u.busy, u.all = machine()
	}
	if u.all > last.all {
		u.busyShare = (u.busy - last.busy) / (u.all - last.all)
	}
}

// meanTime measures the mean of what a histogram has been given, over half a second or more.
type meanTime struct {
	at, sum, mean time.Duration
	count         uint64
}

func (m *meanTime) measure(now time.Duration, h *meter.Histogram) time.Duration {
	if now-m.at >= time.Second/2 {
		sum, count := h.Total()
		*m = meanTime{at: now, sum: sum, count: count, mean: (sum - m.sum) / time.Duration(max(count-m.count, 1))}
	}
	return m.mean
}
