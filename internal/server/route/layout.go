package route

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/peer"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// layout is one version of the map, made ready for routing. It is never changed, only replaced,
// so a commit reads it with no lock. An old one only costs time: each shard's log decides what it owns.
type layout struct {
	*pb.ClusterMap
	peers     []*peer.Peer // These are in the map's order.
	groups    []*Group     // These are in the map's order too.
	peerByID  []*peer.Peer
	nodeByID  []*pb.NodeInfo // These are of this map, while a peer has that of the first that listed it.
	groupByID []*Group       // This also has those that the map lacks, if it once had them or the node has a replica.
	lasts     []uint64       // These are the last hashes of the ranges, rising.
	owners    []*Group       // Invariant: owners[i] has the range that ends at lasts[i].
}

// Map is the newest map that the node has learned.
func (r *Router) Map() *pb.ClusterMap { return r.layout.Load().ClusterMap }

// Groups returns the groups in the map's order.
func (r *Router) Groups() []*Group { return r.layout.Load().groups }

// Peer returns the node with an ID, or nil.
func (r *Router) Peer(id uint32) *peer.Peer { return byID(r.layout.Load().peerByID, id) }

// Group returns the group with an ID, or nil.
func (r *Router) Group(id uint32) *Group { return byID(r.layout.Load().groupByID, id) }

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

// PeerWho returns the node that holds a certificate, or nil.
func (r *Router) PeerWho(who pki.Identity) *peer.Peer {
	if who.Role != pki.Node {
		return nil
	}
	return r.Peer(r.Map().NodeNamed(who.Name).GetId())
}

// owner returns the shard that owns an object, as far as this node knows.
func (r *Router) owner(object string) *Group { return r.groupAt(proof.Locate(object)) }

// ShardAt returns the shard that owns a hash, as far as this node knows.
func (r *Router) ShardAt(hash uint64) uint32 { return r.groupAt(hash).Id }

func (r *Router) groupAt(hash uint64) *Group {
	l := r.layout.Load()
	i, _ := slices.BinarySearch(l.lasts, hash)
	if child := l.owners[i].splitChild.Load(); child != nil && hash >= child.Info().First {
		return child
	}
	return l.owners[i]
}

// noteBorn notes that a shard owns its range. If it is a child, its calls don't wait for the control group to hear of that.
func (r *Router) noteBorn(id uint32) {
	if child := r.Group(id); child != nil && child.Info().Unborn {
		if parent := r.Group(child.Info().Parent); parent != nil {
			parent.splitChild.Store(child)
		}
	}
}

// OnMap calls a hook now, with no old map, and after each newer map. It must not wait.
func (r *Router) OnMap(hook func(old, latest *pb.ClusterMap)) {
	r.learning.Lock()
	defer r.learning.Unlock()
	r.hooks = append(r.hooks, hook)
	hook(nil, r.Map())
}

// Learn takes a map that the control group has committed, if it is newer. It may be nil.
func (r *Router) Learn(m *pb.ClusterMap) {
	r.learning.Lock()
	defer r.learning.Unlock()
	old := r.layout.Load()
	if m.GetVersion() <= old.Version {
		return
	}
	r.layout.Store(r.layOut(m, old))
	for _, p := range old.peers {
		if r.Peer(p.Id) == nil {
			p.Close()
		}
	}
	for _, hook := range r.hooks {
		hook(old.ClusterMap, m)
	}
	r.moved.Notify()
}

func (r *Router) layOut(m *pb.ClusterMap, old *layout) *layout {
	l := &layout{ClusterMap: m, groupByID: slices.Clone(old.groupByID)}
	for _, info := range m.Nodes {
		p := byID(old.peerByID, info.Id)
		if p == nil {
			p = peer.New(r.Env, info, r.Links.ToNode(info.Name), forwarding{r}, r.verifier)
		}
		l.nodeByID = withID(l.nodeByID, info.Id, info)
		l.peers, l.peerByID = append(l.peers, p), withID(l.peerByID, info.Id, p)
	}
	for _, info := range m.Shards {
		g := byID(old.groupByID, info.Id)
		if g == nil {
			g = r.newGroup(info)
		}
		g.info.Store(info)
		l.groups, l.groupByID = append(l.groups, g), withID(l.groupByID, info.Id, g)
		if info.Id != control.Group && !info.Unborn {
			l.lasts, l.owners = append(l.lasts, info.Last), append(l.owners, g)
		}
	}
	return l
}

// GroupFor returns the group of a replica. A restored disk's map may be too old to have it.
func (r *Router) GroupFor(promise *pb.Promise) *Group {
	r.learning.Lock()
	defer r.learning.Unlock()
	if l := *r.layout.Load(); r.Group(promise.Shard) == nil {
		g := r.newGroup(&pb.ShardInfo{Id: promise.Shard, Members: promise.Members, Parent: promise.Parent})
		l.groupByID = withID(slices.Clone(l.groupByID), g.Id, g)
		r.layout.Store(&l)
	}
	return r.Group(promise.Shard)
}
