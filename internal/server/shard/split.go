package shard

import (
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A split takes these steps, and the range is out of service only between the third and the fourth:
//  1. The map gets an uninitialized child, on its parent's nodes (internal/server/control).
//  2. The child's replicas copy their range from the parent's stores, and say when they have nearly all (internal/server/replica).
//  3. The parent's log gives the range up (internal/server/ledger).
//  4. The child's replicas copy the rest, elect a leader and serve. Calls follow without waiting for the map.
//  5. The child reports that, the map moves the range, and the parent's log notes that it owes the child nothing.
//
// If the second step runs out of room, the parent's log may cancel the split in place of the third. Only then does the map drop the child.

// A replica counts as ready for readyFor election time-outs, and most of them wait for the rest for stragglersGet.
const readyFor, stragglersGet = 4, 8

// After each report a replica waits an election time-out for the split, and then copies another round. A split that came during that round
// would keep its callers waiting for two. So it comes when all have just reported, unless that takes as long as stragglers get.
func justReported(age, election time.Duration) bool { return age < election*3/4 }

// readiness is what a parent's leader knows of its child's replicas.
type readiness struct {
	mu       sync.Mutex
	heard    map[uint64]time.Duration // This is when each replica last said that it is ready.
	majority time.Duration            // The wait for the rest began then, when most were ready. It is 0 before that.
	waitsFor uint32                   // This is the child for which that wait has yet to end, or 0.
}

// reportReady tells a child's parent that one of its replicas has nearly all that it needs.
func (g *Shard) reportReady(replica uint64) {
	info := g.Info()
	split := &pb.Split{Child: g.Id, First: info.First, Ready: replica}
	g.set.Router.Ask(&pb.Request{Shard: info.Parent, Call: &pb.Request_Split{Split: split}}, func(*pb.Reply) {})
}

// splitNotReady notes a replica that is ready, and reports whether the split should wait for more of them.
func (g *Shard) splitNotReady(split *pb.Split) bool {
	if split.GetReady() == 0 {
		return false
	}
	s, r := g.set, &g.readiness
	now, ready, idle := s.Runtime.Elapsed(), 0, 0
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := map[uint64]time.Duration{}
	members := s.Map().Shard(split.Child).GetMembers()
	for _, m := range members {
		at, ok := r.heard[m.Replica]
		if m.Replica == split.Ready {
			at, ok = now, true
		}
		if ok && now-at < readyFor*s.Election {
			heard[m.Replica] = at
			ready++
		}
		if ok && justReported(now-at, s.Election) {
			idle++
		}
	}
	if r.heard = heard; 2*ready <= len(members) {
		if r.waitsFor != split.Child { // Otherwise a replica whose reports are far apart would restart the wait for ever.
			r.majority = 0
		}
		return true
	}
	if r.majority == 0 {
		r.majority, r.waitsFor = now, split.Child
	}
	waits := idle < len(members) && now-r.majority < stragglersGet*s.Election
	if !waits {
		r.waitsFor = 0
	}
	return waits
}

// dropChild takes a child whose split has been cancelled out of the map, if it is still there.
func (g *Shard) dropChild(id uint32) {
	if m := g.set.Map(); m.UninitializedChild(g.Id).GetId() == id {
		g.set.ChangeMap(&pb.MapChange{IfVersion: &m.Version, DropShards: []uint32{id}}, func(*pb.Reply) {})
	}
}

// FinishSplits takes the last step of a split, or drops the child of a cancelled one, for the shards that this node leads.
func (s *Set) FinishSplits() {
	for s.Sleep(2 * s.Election) {
		for g := range s.All() {
			l := g.ledger.Load()
			if l != nil && l.CancelledChild() != 0 && g.Leads() {
				g.dropChild(l.CancelledChild())
			}
			if l == nil || l.SplitChild() == 0 || !g.Leads() {
				continue
			}
			if m := s.Map(); l.SplitChild() < control.NextShard(m) && !m.Shard(l.SplitChild()).GetUnborn() {
				s.Router.Ask(&pb.Request{Shard: g.Id, Call: &pb.Request_Split{Split: &pb.Split{Child: l.SplitChild(), Done: true}}}, func(*pb.Reply) {})
			}
		}
	}
}
