package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/replica"
)

// layout is one version of the map, made ready for routing. It is never changed, only replaced,
// so a commit reads it with no lock. An old one only costs time: each shard's log decides what it owns.
type layout struct {
	*pb.ClusterMap
	peers     []*peer  // in the map's order
	groups    []*group // in the map's order
	peerByID  []*peer
	groupByID []*group // also those that the map lacks, if it once had them or the node has a replica
	lasts     []uint64 // of the ranges, rising,
	owners    []*group // and their shards
}

// mapping is what a node knows of the cluster's map.
type mapping struct {
	layout  atomic.Pointer[layout]
	learned host.Signal // for the task that hosts the replicas

	learning sync.Mutex
	hooks    []func(old, latest *pb.ClusterMap)
}

// Map is the newest map that the node has learned.
func (n *node) Map() *pb.ClusterMap { return n.layout.Load().ClusterMap }

func (n *node) peers() []*peer   { return n.layout.Load().peers }
func (n *node) groups() []*group { return n.layout.Load().groups }

// peer returns the node with an ID, or nil.
func (n *node) peer(id uint32) *peer { return byID(n.layout.Load().peerByID, id) }

// group returns the group with an ID, or nil.
func (n *node) group(id uint32) *group { return byID(n.layout.Load().groupByID, id) }

// replicaOf returns this node's replica of a group, or nil.
func (n *node) replicaOf(id uint32) *replica.Replica {
	if g := n.group(id); g != nil {
		return g.replica.Load()
	}
	return nil
}

func byID[T any](list []*T, id uint32) *T {
	if int(id) >= len(list) {
		return nil
	}
	return list[id]
}

func withID[T any](list []*T, id uint32, element *T) []*T {
	list = append(list, make([]*T, max(int(id)+1-len(list), 0))...)
	list[id] = element
	return list
}

func (n *node) removed() bool { return n.peer(n.ID) == nil }

// peerWho returns the node that holds a certificate, or nil.
func (n *node) peerWho(who pki.Identity) *peer {
	if who.Role != pki.Node {
		return nil
	}
	return n.peer(n.Map().NodeNamed(who.Name).GetId())
}

// owner returns the shard that owns an object, as far as this node knows.
func (n *node) owner(object string) *group { return n.shardAt(proof.Locate(object)) }

// shardAt returns the shard that owns a hash, as far as this node knows.
func (n *node) shardAt(hash uint64) *group {
	l := n.layout.Load()
	i, _ := slices.BinarySearch(l.lasts, hash)
	if heir := l.owners[i].heir.Load(); heir != nil && hash >= heir.Info().First {
		return heir
	}
	return l.owners[i]
}

// noteBorn notes that a shard owns its range. If it is a child, its calls don't wait for the control group to hear of that.
func (n *node) noteBorn(id uint32) {
	if child := n.group(id); child != nil && child.Info().Unborn {
		if parent := n.group(child.Info().Parent); parent != nil {
			parent.heir.Store(child)
		}
	}
}

// onMap calls a hook now, with no old map, and after each newer map. It must not wait.
func (n *node) onMap(hook func(old, latest *pb.ClusterMap)) {
	n.learning.Lock()
	defer n.learning.Unlock()
	n.hooks = append(n.hooks, hook)
	hook(nil, n.Map())
}

// learn takes a map that the control group has committed, if it is newer. It may be nil.
func (n *node) learn(m *pb.ClusterMap) {
	n.learning.Lock()
	defer n.learning.Unlock()
	old := n.layout.Load()
	if m.GetVersion() <= old.Version {
		return
	}
	n.layout.Store(n.layOut(m, old))
	for _, p := range old.peers {
		if n.peer(p.Id) == nil {
			p.dismiss()
		}
	}
	for _, hook := range n.hooks {
		hook(old.ClusterMap, m)
	}
	for _, p := range old.peers {
		p.news.Notify()
	}
	n.learned.Notify()
	n.moved.Notify()
}

func (n *node) layOut(m *pb.ClusterMap, old *layout) *layout {
	l := &layout{ClusterMap: m, groupByID: slices.Clone(old.groupByID)}
	for _, info := range m.Nodes {
		p := byID(old.peerByID, info.Id)
		if p == nil {
			p = newPeer(n, info)
		}
		l.peers, l.peerByID = append(l.peers, p), withID(l.peerByID, info.Id, p)
	}
	for _, info := range m.Shards {
		g := byID(old.groupByID, info.Id)
		if g == nil {
			g = newGroup(n, info)
		}
		g.info.Store(info)
		l.groups, l.groupByID = append(l.groups, g), withID(l.groupByID, info.Id, g)
		if info.Id != control.Group && !info.Unborn {
			l.lasts, l.owners = append(l.lasts, info.Last), append(l.owners, g)
		}
	}
	return l
}

// groupFor returns the group of a replica. A restored disk's map may be too old to have it.
func (n *node) groupFor(promise *pb.Promise) *group {
	n.learning.Lock()
	defer n.learning.Unlock()
	if l := *n.layout.Load(); n.group(promise.Shard) == nil {
		g := newGroup(n, &pb.ShardInfo{Id: promise.Shard, Members: promise.Members, Parent: promise.Parent})
		l.groupByID = withID(slices.Clone(l.groupByID), g.Id, g)
		n.layout.Store(&l)
	}
	return n.group(promise.Shard)
}
