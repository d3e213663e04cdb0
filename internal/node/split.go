package node

import (
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// A split takes these steps, and the range is out of service only between the third and the fourth:
//  1. The map gets an unborn child, on its parent's nodes (internal/control).
//  2. The child's replicas copy their range from the parent's stores, and say when they have nearly all (internal/replica).
//  3. The parent's log gives the range up (internal/ledger).
//  4. The child's replicas copy the rest, elect a leader and serve. Calls follow without waiting for the map.
//  5. The child reports that, the map moves the range, and the parent's log notes that it owes the child nothing.

// In election time-outs: how long a replica counts as ready, and how long most of them wait for the rest.
const readyFor, stragglersGet = 4, 8

// readiness is what a parent's leader knows of its child's replicas.
type readiness struct {
	mu       sync.Mutex
	heard    map[uint64]time.Duration // by replica
	majority time.Duration            // since when most have been ready, or 0
}

// reportReady tells a child's parent that one of its replicas has nearly all that it needs.
func (g *group) reportReady(replica uint64) {
	info := g.Info()
	split := &pb.Split{Child: g.Id, First: info.First, Ready: replica}
	g.node.ask(&pb.Request{Shard: info.Parent, Call: &pb.Request_Split{Split: split}}, func(*pb.Reply) {})
}

// premature notes a replica that is ready, and reports whether the split should wait for more of them.
func (g *group) premature(split *pb.Split) bool {
	if split.GetReady() == 0 {
		return false
	}
	n, r := g.node, &g.readiness
	now, ready := n.Runtime.Elapsed(), 0
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := map[uint64]time.Duration{}
	members := n.Map().Shard(split.Child).GetMembers()
	for _, m := range members {
		at, ok := r.heard[m.Replica]
		if m.Replica == split.Ready {
			at, ok = now, true
		}
		if ok && now-at < readyFor*n.election {
			heard[m.Replica] = at
			ready++
		}
	}
	if r.heard = heard; 2*ready <= len(members) {
		r.majority = 0
		return true
	}
	if r.majority == 0 {
		r.majority = now
	}
	return ready < len(members) && now-r.majority < stragglersGet*n.election
}

// releaseHeirs takes the last step of a split, for the shards that this node leads.
func (n *node) releaseHeirs() {
	for host.Sleep(n.ctx, n.Runtime, 2*n.election) {
		for _, g := range n.groups() {
			l := g.ledger.Load()
			if l == nil || l.Heir() == 0 || !g.leads() {
				continue
			}
			if m := n.Map(); l.Heir() < control.NextShard(m) && !m.Shard(l.Heir()).GetUnborn() {
				n.ask(&pb.Request{Shard: g.Id, Call: &pb.Request_Split{Split: &pb.Split{Child: l.Heir(), Done: true}}}, func(*pb.Reply) {})
			}
		}
	}
}
