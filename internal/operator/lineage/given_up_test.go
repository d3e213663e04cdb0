package lineage

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sourceOf has a verdict at an entry, and is of a cluster with a first epoch and an anchor of that name.
func sourceOf(firstEpoch uint32, anchor string, last uint64) *pb.Backup {
	m := &pb.ClusterMap{Settings: &pb.Settings{FirstEpoch: firstEpoch}, Anchors: []*pb.AnchorInfo{{Name: anchor}}, Nodes: []*pb.NodeInfo{{Name: anchor}}}
	shard := &pb.ShardInfo{Id: 2, Loss: &pb.Loss{Index: 10}}
	return &pb.Backup{Map: m, Parts: []*pb.Part{{FirstEpoch: firstEpoch, Shard: shard, Log: &pb.Offer{LastIndex: last}}}}
}

func TestARestoreOfAnEarlierClusterGivesUpAllOfTheLaterOne(t *testing.T) {
	monday := []*pb.ShardInfo{{Loss: &pb.Loss{Shard: 1, Index: 10}}}
	l := &Lineage{Clusters: []*Cluster{{}, {Restore: "first1", Kept: monday}}}
	must.Do(l.CheckGivenUp(sourceOf(7, "anchor-first1", 11)))
	l.Clusters = append(l.Clusters, &Cluster{Restore: "second", Kept: monday})
	must.Do(l.CheckGivenUp(sourceOf(7, "anchor-first1", 10)))
	must.Fail(t, l.CheckGivenUp(sourceOf(7, "anchor-first1", 11)), "the restore second")
}

func TestARestoreThatDidNotRecordWhatItKeptMayHaveGivenUpAnything(t *testing.T) {
	l := &Lineage{Clusters: []*Cluster{{}, {Restore: "first1"}}}
	must.Do(l.CheckGivenUp(sourceOf(7, "anchor-first1", 11)))
	must.Fail(t, l.CheckGivenUp(sourceOf(0, "anchor", 11)), "did not record")
}

func TestARestoreMayHaveServedThoughThisFileLacksItsStart(t *testing.T) {
	l := &Lineage{Clusters: []*Cluster{{}, {Restore: "first1", Unstarted: true, Kept: []*pb.ShardInfo{{Loss: &pb.Loss{Shard: 2, Index: 10}}}}}}
	must.Do(l.CheckGivenUp(sourceOf(0, "anchor", 10)))
	must.Fail(t, l.CheckGivenUp(sourceOf(0, "anchor", 11)), "the restore first1")
}

func TestARestoreOfAnEmptyShardGivesUpAllThatCameBefore(t *testing.T) {
	for _, firstEpoch := range []uint32{0, 7} { // The shard is from a split, or from an earlier restore.
		l := &Lineage{Clusters: []*Cluster{{}, {Restore: "second", Kept: []*pb.ShardInfo{{Loss: &pb.Loss{FirstEpoch: firstEpoch, Shard: 3}}}}}}
		must.Do(l.CheckGivenUp(sourceOf(9, "anchor-second", 11)))
		must.Fail(t, l.CheckGivenUp(sourceOf(0, "anchor", 11)), "the restore second")
	}
}
