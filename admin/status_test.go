package admin

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Such a shard answers the status's probe, so only its leader's own report tells.
func TestStatusShowsAShardWhoseKeyIsOverdue(t *testing.T) {
	for _, leader := range []bool{false, true} {
		info := &pb.ShardInfo{Id: 1, Members: []*pb.Member{{Node: 1}}}
		replica := &pb.ReplicaStatus{Shard: 1, Joined: true, Leader: leader, Figures: &pb.ReplicaFigures{Overdue: true}}
		s := shardStatus(&pb.ClusterStatus{
			Map:    &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1}}},
			Nodes:  []*pb.NodeStatus{{Id: 1, Replicas: []*pb.ReplicaStatus{replica}}},
			Shards: []*pb.ShardStatus{{Id: 1, Serving: true}},
		}, info)
		if strings.Contains(s.Problem, "overdue") != leader {
			t.Errorf("leader %v: the problem is %q", leader, s.Problem)
		}
	}
}
