package rescue

import (
	"cmp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Replica is what is known of one of the lost shard's.
type Replica struct {
	Node      string `json:"node"`
	Problem   string `json:"problem,omitempty"`
	Committed uint64 `json:"committed"` // The replica's own log is known to be committed this far.
}

// describeReplicas notes how far the copies of a lost shard reach, on its members and on any other node that has one, and what those have promised.
func (p *Plan) describeReplicas(v view, lost *pb.ShardInfo, anchored map[string]*pb.Record, offers []offer) {
	p.refusing = v.halted(lost) || leaderHasMajority(lost, offers)
	for _, node := range v.Map.Nodes {
		r, member := Replica{Node: node.Name, Problem: "a former replica"}, lost.MemberOn(node.Id) != nil
		if member {
			r.Problem = cmp.Or(v.replica(node.Id, p.Shard).GetProblem(), pb.ByID(v.Nodes, node.Id).GetProblem())
		}
		offered, promised := uint64(0), promiseIn(anchored[node.Name], lost.Id).GetLastIndex()
		for _, o := range offers {
			if o.node.Id == node.Id {
				r.Committed, offered, promised = max(r.Committed, o.Commit), max(offered, o.LastIndex), max(promised, o.Unkept.GetLastIndex())
			}
		}
		if last := p.Part.Log.LastIndex; p.Part.Halted && p.Part.LogOf().Id == p.Shard {
			r.Committed, offered, promised = min(r.Committed, last), min(offered, last), min(promised, last)
		}
		if p.Promised = max(p.Promised, offered, promised); promised > offered {
			p.unkept = max(p.unkept, promised)
		}
		if member || r.Committed > 0 {
			p.Replicas = append(p.Replicas, r)
		}
	}
}

// leaderHasMajority reports whether most of a shard's members offer an entry of its leader's term.
func leaderHasMajority(shard *pb.ShardInfo, offers []offer) bool {
	leader := slices.IndexFunc(offers, func(o offer) bool { return o.Leading })
	followers := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool { return leader < 0 || o.Aside != 0 || o.LastTerm != offers[leader].Term })
	return len(followers) > len(shard.Members)/2
}
