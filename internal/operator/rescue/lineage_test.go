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
