package pb

import (
	"cmp"
	"slices"
	"strings"
)

// MaxNodeID is the highest that a replica's ID has room for.
const MaxNodeID = 1<<16 - 1

// ReplicaID names the replica that a version of the map adds on a node. So none is ever used twice in a group.
func ReplicaID(mapVersion uint64, node uint32) uint64 { return mapVersion<<16 | uint64(node) }

// NodeOf is the node of a replica.
func NodeOf(replica uint64) uint32 { return uint32(replica & MaxNodeID) }

// first returns the first element that is wanted, or nil.
func first[T any](list []*T, wanted func(*T) bool) *T {
	if i := slices.IndexFunc(list, wanted); i >= 0 {
		return list[i]
	}
	return nil
}

// ByID returns the message with an ID, or nil.
func ByID[M interface{ GetId() uint32 }](list []M, id uint32) (none M) {
	for _, m := range list {
		if m.GetId() == id {
			return m
		}
	}
	return none
}

// Node returns the node with an ID, or nil.
func (m *ClusterMap) Node(id uint32) *NodeInfo { return ByID(m.GetNodes(), id) }

// NodeNamed returns the node with a name, or nil.
func (m *ClusterMap) NodeNamed(name string) *NodeInfo {
	return first(m.GetNodes(), func(n *NodeInfo) bool { return n.Name == name })
}

// Removed reports whether a node with this name was removed.
func (m *ClusterMap) Removed(name string) bool {
	return slices.ContainsFunc(m.GetFormerNodes(), func(n *NodeInfo) bool { return n.Name == name })
}

// NodesEdition orders the sets of nodes that stay, even across a restore. A node counts once when it is added, and again when it starts to leave,
// or stays after all.
func (m *ClusterMap) NodesEdition() uint64 {
	edition := uint64(m.GetSettings().GetFirstEpoch())<<32 + uint64(len(m.GetNodes())+2*len(m.GetFormerNodes()))
	for _, n := range m.GetNodes() {
		if n.Leaving {
			edition++
		}
		edition += uint64(n.Moves + 2*n.CancelledRemovals)
	}
	for _, n := range m.GetFormerNodes() {
		edition += uint64(n.Moves + 2*n.CancelledRemovals)
	}
	return edition
}

// Anchor returns the anchor with a name, or nil.
func (m *ClusterMap) Anchor(name string) *AnchorInfo {
	return first(m.GetAnchors(), func(a *AnchorInfo) bool { return a.Name == name })
}

// AnchorsOf returns a node's anchors.
func (m *ClusterMap) AnchorsOf(node *NodeInfo) []*AnchorInfo {
	return slices.DeleteFunc(slices.Clone(m.Anchors), func(a *AnchorInfo) bool { return !slices.Contains(node.GetAnchors(), a.Name) })
}

// Shard returns the group with an ID, or nil.
func (m *ClusterMap) Shard(id uint32) *ShardInfo { return ByID(m.GetShards(), id) }

// UninitializedChild returns the shard that is being split from one, or nil.
func (m *ClusterMap) UninitializedChild(parent uint32) *ShardInfo {
	return first(m.GetShards(), func(s *ShardInfo) bool { return s.Unborn && s.Parent == parent })
}

// FindValue returns the position that a value has, or would have.
func (m *ClusterMap) FindValue(name string) (int, bool) {
	return slices.BinarySearchFunc(m.GetValues(), name, func(v *Value, name string) int { return cmp.Compare(v.Name, name) })
}

// Value returns the data of a value, or nil.
func (m *ClusterMap) Value(name string) []byte {
	if i, ok := m.FindValue(name); ok {
		return m.Values[i].Data
	}
	return nil
}

// ValuesUnder returns the values whose names start with a prefix.
func (m *ClusterMap) ValuesUnder(prefix string) []*Value {
	from, _ := m.FindValue(prefix)
	to := from
	for to < len(m.GetValues()) && strings.HasPrefix(m.Values[to].Name, prefix) {
		to++
	}
	return m.GetValues()[from:to:to]
}

// FirstPromises promises an empty log for each of a node's replicas, by rising shard.
func (m *ClusterMap) FirstPromises(node uint32) (promises []*Promise) {
	for _, s := range m.Shards {
		if member := s.MemberOn(node); member != nil {
			promises = append(promises, &Promise{Shard: s.Id, Replica: member.Replica, Members: s.AsMade().Members, Parent: s.Parent})
			s.promiseSeed(promises[len(promises)-1])
		}
	}
	slices.SortFunc(promises, func(a, b *Promise) int { return cmp.Compare(a.Shard, b.Shard) })
	return promises
}

// MemberOn returns the group's member on a node, or nil.
func (s *ShardInfo) MemberOn(node uint32) *Member {
	return first(s.GetMembers(), func(m *Member) bool { return m.Node == node })
}

// AsMade returns the shard's origin.
func (s *ShardInfo) AsMade() *Origin {
	return cmp.Or(s.Origin, &Origin{Members: s.Members, Last: s.Last})
}

// Settled reports whether the group is as the map wants it.
func (s *ShardInfo) Settled() bool {
	return !s.Unborn && !slices.ContainsFunc(s.Members, func(m *Member) bool { return m.Joining || m.Leaving })
}

// SameReplica reports whether two promises are of one replica.
func (p *Promise) SameReplica(other *Promise) bool {
	return p.Shard == other.GetShard() && p.Replica == other.GetReplica()
}

// CarryOver returns the first promises, except where the replica has made one already.
func CarryOver(made, first []*Promise) []*Promise {
	promises := slices.Clone(first)
	for i, p := range promises {
		if at := slices.IndexFunc(made, p.SameReplica); at >= 0 {
			promises[i] = made[at]
		}
	}
	return promises
}

// Source is the shard that is asked.
func (r *TransferRequest) Source() uint32 {
	if r.Heir != nil {
		return r.Promise.GetParent()
	}
	return r.Promise.GetShard()
}

// Share is the part of all hashes that is in the shard's range.
func (s *ShardInfo) Share() float64 { return float64(s.Last-s.First) / (1 << 64) }
