// Package control is the control group: where shards live, and when keys rotate.
// It is a Raft group like the shards, with the same protection. No commit or failover waits for it.
package control

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Group is the control group's ID among the shards.
const Group = 0

// DefaultSettings are the settings of a cluster whose operator names none.
func DefaultSettings() *pb.Settings {
	return &pb.Settings{RotateEveryMs: (10 * time.Minute).Milliseconds(), ElectionTimeoutMs: 300, AnchorBudget: 1}
}

// Place lays out a new cluster: the control group, then shards with equal hash ranges.
// With shards 0, there is one for each node to lead.
func Place(nodes []*pb.NodeInfo, shards, replicas int) []*pb.ShardInfo {
	if shards == 0 {
		shards = len(nodes)
	}
	load := map[uint32]int{}
	groups := []*pb.ShardInfo{{Id: Group}}
	for i := range shards {
		first, _ := bits.Div64(uint64(i), 0, uint64(shards))
		if i > 0 {
			groups[i].Last = first - 1
		}
		groups = append(groups, &pb.ShardInfo{Id: uint32(i + 1), First: first, Last: math.MaxUint64, Members: members(nodes, i, replicas, load)})
	}
	groups[Group].Members = members(nodes, 0, replicas, load)
	return balanced(&pb.ClusterMap{Nodes: nodes, Shards: groups, Settings: new(pb.Settings)})
}

// balanced makes on paper the moves that the control group would otherwise make as soon as it starts.
func balanced(m *pb.ClusterMap) []*pb.ShardInfo {
	for {
		change := Plan(m, func(uint32) Health { return Alive }, nil)
		if change == nil {
			return m.Shards
		}
		for _, s := range change.Shards {
			m.Shards[s.Id].Members = nil
			for _, member := range slices.DeleteFunc(s.Members, (*pb.Member).GetLeaving) {
				m.Shards[s.Id].Members = append(m.Shards[s.Id].Members, &pb.Member{Replica: pb.ReplicaID(0, member.Node), Node: member.Node})
			}
		}
	}
}

// members starts at one node, and adds those in the least used zones, the least loaded first.
func members(nodes []*pb.NodeInfo, start, replicas int, load map[uint32]int) (chosen []*pb.Member) {
	start %= len(nodes)
	left := slices.Concat(nodes[start:], nodes[:start])
	inZone := map[string]int{}
	for len(chosen) < replicas && len(left) > 0 {
		best := 0
		for i, n := range left {
			b := left[best]
			if len(chosen) > 0 && (inZone[n.Zone] < inZone[b.Zone] || inZone[n.Zone] == inZone[b.Zone] && load[n.Id] < load[b.Id]) {
				best = i
			}
		}
		node := left[best]
		if inZone[node.Zone]++; len(chosen) > 0 {
			load[node.Id]++ // The first member is not counted, since every node starts as many groups as any other.
		}
		chosen, left = append(chosen, &pb.Member{Replica: pb.ReplicaID(0, node.Id), Node: node.Id}), slices.Delete(left, best, best+1)
	}
	return chosen
}
