package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// If chance chose a failed node's successors, one survivor would often get all of its work. So each group has a deputy, which
// every node works out from the map, and the deputies of one node's groups are spread over its peers.
//
// The deputy campaigns as soon as an election time-out has passed. If another member wins, as one with a longer log must,
// that hands the group over. All this only chooses who campaigns when, so no safety rule depends on it. See journal/failover-under-load.md.

// campaignTicks is for how many ticks the next in line repeats its pre-vote, since its peers may miss the leader a little later.
const campaignTicks = 4

type succession struct {
	lastLeader uint64 // This is the leader that the member last heard from, or 0 once a vote has begun.
	quietTicks int    // Raft has had this many ticks since then.
}

// Deputy returns the replica that should lead a group while its preferred leader is away, or 0 if there is none.
// It deals out the groups of that leader's node in the map's order, each to the member that has got the least so far.
// Members in the leaders' zone come first.
func Deputy(m *pb.ClusterMap, group *pb.ShardInfo) uint64 {
	got := map[uint32]float64{}
	for _, s := range m.Shards {
		if s.Members[0].Node != group.Members[0].Node {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(s.Members[1:]), func(m *pb.Member) bool { return m.Joining || m.Leaving })
		if len(others) == 0 {
			continue
		}
		if near := slices.DeleteFunc(slices.Clone(others), func(other *pb.Member) bool { return !m.InLeaderZone(other.Node) }); len(near) > 0 {
			others = near
		}
		deputy := slices.MinFunc(others, func(a, b *pb.Member) int { return cmp.Compare(got[a.Node], got[b.Node]) })
		if got[deputy.Node] += s.Share(); s.Id == group.Id {
			return deputy.Replica
		}
	}
	return 0
}

// noteSuccession sees each message after Raft has.
func (e *elector) noteSuccession(message *raftpb.Message) {
	if t := message.GetType(); t == raftpb.MsgApp || t == raftpb.MsgHeartbeat {
		e.lastLeader, e.quietTicks = message.GetFrom(), 0
	} else if t == raftpb.MsgVote || t == raftpb.MsgVoteResp {
		e.lastLeader = 0
	}
}

// tickElection advances the clock of a member that does not lead.
func (e *elector) tickElection() {
	e.raft.Tick()
	if e.quietTicks++; e.lastLeader == 0 || e.quietTicks <= electionTicks || e.quietTicks > electionTicks+campaignTicks {
		return
	}
	next := e.preferred()
	if next == e.lastLeader {
		next = e.deputy()
	}
	if next == e.id {
		e.campaignIfFit()
	}
}
