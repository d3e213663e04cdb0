package replica

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A scrub has ended, and the replica has yet to ask its peers for the contents that it found damaged.
func TestDamageThatIsNotCountedYetKeepsAnOldStore(t *testing.T) {
	m := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 1, Members: []*pb.Member{{Node: 1}}}}}
	r := new(Replica)
	r.counts.scrubs = 1
	statusOf := func(uint32) *pb.NodeStatus {
		status := new(pb.StoreStatus)
		r.DescribeStore(status)
		return &pb.NodeStatus{Replicas: []*pb.ReplicaStatus{{Shard: 1, Joined: true, Leader: true, Store: status}}}
	}
	must.Equal(t, Superfluous(m, 1, statusOf), true)
	r.mendable(new(store.ContentsError))
	must.Equal(t, Superfluous(m, 1, statusOf), false)
}
