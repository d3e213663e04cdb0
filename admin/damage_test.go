package admin

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestADamagedStoreIsAProblemThoughItsReplicaHasJoined(t *testing.T) {
	info := &pb.ShardInfo{Id: 1, Members: []*pb.Member{{Node: 1}}}
	shard := shardStatus(&pb.ClusterStatus{
		Map:    &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1, Name: "node-1"}}},
		Shards: []*pb.ShardStatus{{Id: 1, Serving: true}},
		Nodes:  []*pb.NodeStatus{{Id: 1, Replicas: []*pb.ReplicaStatus{{Shard: 1, Joined: true, Store: &pb.StoreStatus{Damage: "a bad block", Unmended: 2}}}}},
	}, info)
	status := Status{Shards: []ShardStatus{shard}}
	must.Equal(t, strings.Join(status.Problems(), "; "), "shard 1 on node-1: its store is damaged, and waits to be rebuilt: a bad block; "+
		"shard 1 on node-1: 2 versions have damaged contents that no peer could supply: audit names them")
	must.Equal(t, shard.Replicas[0].DamagedVersions, 2)
}

func TestDamagedContentsAreAProblemEvenOnceEveryNodeHasBeenAsked(t *testing.T) {
	for seeking, problem := range map[bool]string{true: "has yet to hear from a node", false: "no peer could supply"} {
		status := Status{Shards: []ShardStatus{shardStatus(&pb.ClusterStatus{
			Map:    &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1, Name: "node-1"}}},
			Shards: []*pb.ShardStatus{{Id: 1, Serving: true}},
			Nodes:  []*pb.NodeStatus{{Id: 1, Replicas: []*pb.ReplicaStatus{{Shard: 1, Joined: true, Store: &pb.StoreStatus{Unmended: 2, Seeking: seeking}}}}},
		}, &pb.ShardInfo{Id: 1, Members: []*pb.Member{{Node: 1}}})}}
		must.Equal(t, len(status.Problems()), 1)
		must.Equal(t, strings.Contains(status.Problems()[0], problem), true)
	}
}
