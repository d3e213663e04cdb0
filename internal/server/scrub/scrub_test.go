package scrub_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/scrub"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A check has ended, and the replica has yet to ask its peers for the contents that it found damaged.
func TestDamageThatIsNotCountedYetKeepsAnOldStore(t *testing.T) {
	m := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 1, Members: []*pb.Member{{Node: 1}}}}}
	sc := new(scrub.Scrubber)
	statusOf := func(uint32) *pb.NodeStatus {
		status := new(pb.StoreStatus)
		sc.DescribeStore(status)
		return &pb.NodeStatus{Replicas: []*pb.ReplicaStatus{{Shard: 1, Joined: true, Leader: true, Store: status}}}
	}
	must.Equal(t, len(replica.Witnesses(m, 1, false, statusOf)), 1)
	sc.TakesOn(new(store.ContentsError))
	must.Equal(t, len(replica.Witnesses(m, 1, false, statusOf)), 0)
}

// The versions are not counted yet, so nothing else would fail a strict status.
func TestAReplicaSeeksDamagedContentsBeforeItHasAskedAnyNode(t *testing.T) {
	sc, status := new(scrub.Scrubber), new(pb.StoreStatus)
	sc.TakesOn(new(store.ContentsError))
	sc.DescribeStore(status)
	must.Equal(t, status.Unmended, 0)
	must.Equal(t, status.Seeking, true)
}
