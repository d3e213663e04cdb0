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

// On a disk that is quite full a write waits, and the shortage is its cause.
func TestNoOtherProblemHidesAShortageOfSpace(t *testing.T) {
	for _, other := range []string{"", "a write has waited 38s for the disk or the anchors", "it is short of disk space, with 3 inodes free"} {
		s := nodeStatus(new(pb.NodeInfo), &pb.NodeStatus{Problem: other, Figures: &pb.NodeFigures{ShortOfSpace: true}})
		if !strings.Contains(s.Problem, other) || strings.Count(s.Problem, "short of disk space") != 1 {
			t.Errorf("beside %q, the problem is %q", other, s.Problem)
		}
	}
}
