package control

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// A replica can only estimate its part of its node's segments, and may be far too low. A copy that runs out of room shows that.
// Without a memory of it, the planner would take the move back, see room again, and repeat the move for ever.

// Outgrown has what the copies that ran out of room have shown of each shard's size.
type Outgrown map[uint32]outgrowth

type outgrowth struct {
	size     int64 // This is twice what the copy had reached, so that few more fail.
	estimate int64 // This was the members' estimate then. If that falls, as after a retention, the size falls with it.
}

// Review learns from the copies that are out of room, and returns the sizes that it knows, as if a node had reported them.
func (o Outgrown) Review(m *pb.ClusterMap, spaces Spaces) *pb.Space {
	learned := new(pb.Space)
	for _, s := range m.Shards {
		known, found := o[s.Id]
		if !found && s.Settled() {
			continue
		}
		var estimate, reached int64
		for _, member := range s.Members {
			if size := spaces.sizeOn(member.Node, s.Id); !member.Joining {
				estimate = max(estimate, size)
			} else if spaces.room(member.Node) < leastRoom {
				reached = max(reached, size)
			}
		}
		if estimate < known.estimate {
			known.size = int64(float64(known.size) * float64(estimate) / float64(known.estimate))
		}
		if 2*reached > known.size {
			known = outgrowth{2 * reached, estimate}
			o[s.Id] = known
		}
		learned.Sizes = append(learned.Sizes, &pb.Space_Size{Id: s.Id, Bytes: known.size})
	}
	return learned
}

func (all Spaces) sizeOn(node, shard uint32) int64 {
	for _, size := range all[node].GetSizes() {
		if size.Id == shard {
			return size.Bytes
		}
	}
	return 0
}
