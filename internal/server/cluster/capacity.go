package cluster

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The control group's leader records in the map the size of the fleet and the cores of the nodes, from which every node works out
// the gap and the depth that it states (pb.Capacity). So all nodes state the same, and neither a restart nor an outage changes it.

const (
	// The fleet's size is recorded again only once it has changed by one part in sizeTolerance, since each new gap costs every client a write.
	sizeTolerance = 32
	// recountEvery is how soon the leader notices revocations and expiries. It notices new names at once.
	recountEvery = time.Minute
)

// census is the leader's last count of the live names, and when it may next try to record a capacity.
type census struct {
	live, rows      int
	counted, resume time.Duration
}

// recordCapacity brings the map's capacity up to date. Healths has an element for each member.
func (c *Cluster) recordCapacity(ctx context.Context, r *roster, healths []control.Health, last *census) {
	now, view := c.Runtime.Elapsed(), c.Access.View()
	// A copy of the register that is behind the leader's first map, as on a new disk, would make the fleet look small.
	whole := view.State.GetNumber() >= r.Access.GetNumber()
	if c.local.Capacity() == nil || now < last.resume || !whole && last.counted == 0 {
		return
	}
	if rows := view.Table.Len(); whole && (last.counted == 0 || now-last.counted >= recountEvery || differs(uint64(last.rows), uint64(rows), 4*sizeTolerance)) {
		last.live, last.rows, last.counted = view.Table.CountLive(c.Clock.Now()), rows, now
	}
	var reports []*pb.NodeCapacity
	for i, p := range r.members {
		report := p.capacity.Load()
		switch {
		case healths[i] == control.Gone:
		case healths[i] == control.Alive && report != nil:
			reports = append(reports, report)
		case healths[i] == control.Alive, r.Capacity() == nil: // The node is of release 0.6, or may be about to answer.
			return
		}
	}
	if next := nextCapacity(r.Capacity(), uint64(last.live), reports, len(r.members)); next != nil {
		c.changeAndWait(ctx, next.Record())
		last.resume = c.Runtime.Elapsed() + c.Election
	}
}

// nextCapacity returns what should replace the recorded capacity, or nil if that will do. The reports are from some of the nodes.
// What is recorded of the nodes stands while any of them is away.
func nextCapacity(recorded *pb.Capacity, clients uint64, reports []*pb.NodeCapacity, nodes int) *pb.Capacity {
	next := sumCapacities(reports)
	next.Clients = clients
	if recorded == nil {
		// A fleet that gets the quickest tries even from one core needs no record, since it gets them whichever nodes are up.
		if onOneCore := (&pb.Capacity{Clients: clients, PacketsPerSecond: next.PacketsPerSecond}); onOneCore.Tries() == recorded.Tries() {
			return nil
		}
		return next
	}
	if len(reports) < nodes {
		next.Cores = max(next.Cores, recorded.Cores)
		next.PacketsPerSecond = lowerLimit(next.PacketsPerSecond, recorded.PacketsPerSecond)
	}
	sameNodes := next.Cores == recorded.Cores && next.PacketsPerSecond == recorded.PacketsPerSecond
	if sameNodes && (!differs(recorded.Clients, clients, sizeTolerance) || next.Tries() == recorded.Tries()) {
		return nil
	}
	return next
}

// sumCapacities counts the nodes' cores. Those of one machine have no more than the processors that any of them may run on.
func sumCapacities(reports []*pb.NodeCapacity) *pb.Capacity {
	type processor struct {
		machine string
		number  uint32
	}
	sum, seen := new(pb.Capacity), map[processor]bool{}
	processors, allowed := map[string]uint32{}, map[string]uint32{}
	for _, report := range reports {
		sum.PacketsPerSecond = lowerLimit(sum.PacketsPerSecond, report.PacketsPerSecond)
		allowed[report.Machine] += report.Cores
		for _, number := range report.Processors {
			if p := (processor{report.Machine, number}); !seen[p] {
				seen[p] = true
				processors[report.Machine]++
			}
		}
	}
	for machine, cores := range allowed {
		sum.Cores += min(cores, processors[machine])
	}
	return sum
}

// lowerLimit takes 0 for no limit.
func lowerLimit(a, b uint32) uint32 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// differs reports whether a number has changed by more than one part in so many.
func differs(was, is, parts uint64) bool { return (max(was, is)-min(was, is))*parts > was }
