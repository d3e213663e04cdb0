package control

import (
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has what the planner knows of the nodes' disks. It is an estimate, so being wrong about it only costs time.

// Spaces has what each node last said of its disk, by its ID. A node that has said nothing is taken to have room.
type Spaces map[uint32]*pb.Space

// sizes has the most that any replica of each group takes on disk.
func (all Spaces) sizes() map[uint32]int64 {
	sizes := map[uint32]int64{}
	for _, space := range all {
		for _, size := range space.GetSizes() {
			sizes[size.Id] = max(sizes[size.Id], size.Bytes)
		}
	}
	return sizes
}

func (all Spaces) room(node uint32) int64 {
	if space := all[node]; space != nil && space.Room != nil {
		return *space.Room
	}
	return math.MaxInt64
}

// fits reports whether a node has a replica of a group, or room for one beside all of those that it is still copying.
func (p *planner) fits(s *pb.ShardInfo, n *candidate) bool {
	return s.MemberOn(n.Id) != nil || p.spaces.room(n.Id) >= n.incoming+p.sizes[s.Id]
}

// leastRoom is more than a copy takes in one step.
const leastRoom = 4 << 20

// stuck reports whether a member's copy is out of room, while another node has enough, or still has its replica.
func (p *planner) stuck(s *pb.ShardInfo, m *pb.Member) bool {
	if !m.Joining || p.spaces.room(m.Node) >= min(leastRoom, p.sizes[s.Id]) {
		return false
	}
	to := p.target(s, m)
	return to != nil && (s.MemberOn(to.Id) != nil || p.spaces.room(to.Id) >= to.incoming+p.sizes[s.Id]+leastRoom)
}

// SplitsToCancel returns the children of which too few replicas have room to go on, and whose parents would move without them.
func SplitsToCancel(m *pb.ClusterMap, health func(node uint32) Health, spaces Spaces) (children []*pb.ShardInfo) {
	full := func(m *pb.Member) bool { return spaces.room(m.Node) < leastRoom }
	for _, s := range m.Shards {
		if !s.Unborn || !slices.ContainsFunc(s.Members, full) {
			continue
		}
		able := slices.DeleteFunc(slices.Clone(s.Members), func(m *pb.Member) bool { return full(m) || health(m.Node) == Gone })
		if 2*len(able) <= len(s.Members) {
			children = append(children, s)
		}
	}
	if children == nil {
		return nil
	}
	without := m.CloneVT()
	without.Shards = slices.DeleteFunc(slices.Clone(m.Shards), func(s *pb.ShardInfo) bool { return slices.Contains(children, s) })
	moves := Plan(without, health, spaces).GetShards()
	return slices.DeleteFunc(children, func(child *pb.ShardInfo) bool {
		return !slices.ContainsFunc(moves, func(s *pb.ShardInfo) bool { return s.Id == child.Parent && !s.Settled() })
	})
}

// fitsSplit reports whether each member has room to copy half of a shard.
func (p *planner) fitsSplit(s *pb.ShardInfo) bool {
	return !slices.ContainsFunc(s.Members, func(m *pb.Member) bool { return !p.spaces.holdsHalf(m.Node, p.sizes[s.Id]) })
}

// LackRoom returns the nodes whose disks keep a cluster from being balanced, if no change is under way, and the planner has no other to make.
func LackRoom(m *pb.ClusterMap, spaces Spaces) (nodes []uint32) {
	if !atRest(m) || Plan(m, allAlive, spaces) != nil {
		return nil
	}
	declined, sizes := Plan(m, allAlive, nil), spaces.sizes()
	for _, s := range declined.GetShards() {
		for _, member := range s.Members {
			if m.Shard(s.Id).MemberOn(member.Node) == nil && spaces.room(member.Node) < sizes[s.Id] {
				nodes = append(nodes, member.Node)
			}
		}
	}
	if id := declined.GetSplit(); id != 0 {
		for _, member := range m.Shard(id).Members {
			if !spaces.holdsHalf(member.Node, sizes[id]) {
				nodes = append(nodes, member.Node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (all Spaces) holdsHalf(node uint32, size int64) bool { return all.room(node) >= size/2 }
