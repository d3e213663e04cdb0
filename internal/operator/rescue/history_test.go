package rescue

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Shard 2 goes on from entry 100 of shard 1, and splits off shard 3. Both are then replaced, so neither's record is left among the map's shards.
func TestAnEpochThatWasGivenUpIsKnownAfterASplitAndFurtherLosses(t *testing.T) {
	for _, recorded := range []bool{true, false} { // Release 0.4 did not record the shard that it replaced.
		first := &pb.ShardInfo{Id: 1, Last: math.MaxUint64, Members: []*pb.Member{{Node: 1}}}
		m := &pb.ClusterMap{Settings: &pb.Settings{RotateEveryMs: 1, ElectionTimeoutMs: 1}, Nodes: []*pb.NodeInfo{{Id: 1}}, Shards: []*pb.ShardInfo{{}, first}}
		part := func(of *pb.ShardInfo, last uint64) *pb.Part {
			return &pb.Part{Cluster: make([]byte, 16), Shard: of, Log: &pb.Offer{LastIndex: last}}
		}
		lose := func(shard uint32, from *pb.Part) {
			v := view{&pb.ClusterStatus{Map: m, Nodes: []*pb.NodeStatus{{Id: 1, Incarnation: 1}}}}
			change := must.Get(replacement(v, m.Shard(shard), &Plan{Part: from, Backup: &pb.Backup{Map: m}}, false))
			next := change.Shards[0]
			if change.Values = []*pb.Value{control.ReleaseValue(next.Id, &pb.Release{Epoch: next.Loss.Epoch})}; !recorded {
				next.Loss.Replaced = nil
			}
			m = must.Get(control.Changed(m, change))
		}
		lose(1, part(first, 100))
		second := m.Shard(2)
		m = must.Get(control.Changed(m, &pb.MapChange{Split: 2}))
		m = must.Get(control.Changed(m, &pb.MapChange{Settle: &pb.MapChange_Settle{Shard: 3, Version: m.Version}}))
		third := m.Shard(3)
		lose(2, part(first, 50))
		lose(3, part(third, 150))

		check := func(p *pb.Part) error { return checkDescent(&pb.Backup{Map: m}, p, p.Cluster, false, m, m.Shard(5)) }
		must.Fail(t, check(part(first, 101)), "given up")
		must.Equal(t, check(part(first, 100)) == nil, recorded)
		for _, prefix := range []*pb.Part{part(first, 50), part(second, 120), part(third, 150), part(m.Shard(5), 200)} {
			must.Equal(t, check(prefix), nil)
		}
	}
}

// sourceUpTo has the log of shard 2 up to an entry, and a map in which a shard owns every hash.
func sourceUpTo(last uint64, owner *pb.ShardInfo) *pb.Backup {
	owner.Last = math.MaxUint64
	part := &pb.Part{Shard: &pb.ShardInfo{Id: 2, Last: math.MaxUint64}, Log: &pb.Offer{LastIndex: last}}
	return &pb.Backup{Map: &pb.ClusterMap{Settings: new(pb.Settings), Shards: []*pb.ShardInfo{{}, owner}}, Parts: []*pb.Part{part}}
}

func TestALossFromAnEmptyShardGivesUpWhatItsAncestorHad(t *testing.T) {
	for _, kept := range []uint64{0, 20} {
		heir := &pb.ShardInfo{Id: 4, Loss: &pb.Loss{Epoch: 1, Lost: 3, Shard: 3, Index: kept, Last: math.MaxUint64}}
		b := sourceUpTo(15, heir)
		b.Map.Values = []*pb.Value{control.ReleaseValue(4, &pb.Release{Epoch: 1})}
		must.Equal(t, checkDescent(b, b.Parts[0], nil, false, b.Map, heir) != nil, kept == 0)
	}
}

func TestALossFromAShardThatNeverServedKeepsOnlyWhatThatHadKept(t *testing.T) {
	unreleased := &pb.Loss{Epoch: 1, Lost: 2, Shard: 2, Index: 13, Last: math.MaxUint64}
	heir := &pb.ShardInfo{Id: 4, Loss: &pb.Loss{Epoch: 2, Lost: 3, Shard: 3, Index: 16, Last: math.MaxUint64, Earlier: unreleased}}
	for last, refused := range map[uint64]bool{13: false, 15: true} {
		b := sourceUpTo(last, heir)
		b.Map.Values = []*pb.Value{control.ReleaseValue(4, &pb.Release{Epoch: 2})}
		must.Equal(t, checkDescent(b, b.Parts[0], nil, false, b.Map, heir) != nil, refused)
	}
}

func TestNoLossGoesOnFromASourceThatItsRestoreHasShortened(t *testing.T) {
	for _, shortened := range []bool{false, true} {
		heir := &pb.ShardInfo{Id: 3, Loss: &pb.Loss{Epoch: 7, Lost: 2, Shard: 2, Index: 15, Last: math.MaxUint64, RolledBack: shortened}}
		b := sourceUpTo(15, heir)
		restored := &pb.ClusterMap{Settings: &pb.Settings{FirstEpoch: 7}, Shards: b.Map.Shards, Values: []*pb.Value{control.ReleaseValue(3, &pb.Release{Epoch: 7})}}
		must.Equal(t, checkDescent(b, b.Parts[0], nil, false, restored, heir) != nil, shortened)
	}
}
