package control_test

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Until then the lost shard may still serve behind a partition, with its old keys and revocations.
func TestNewEpochCountsForRetirementOnlyOnceItIsReleased(t *testing.T) {
	s := newSchedule(t)
	s.start()
	s.RunFor(time.Second)
	revision := s.state.InstalledRevision

	s.change = func(m *pb.ClusterMap) { m.Shards[1].Loss = &pb.Loss{Epoch: 1} }
	s.RunFor(11 * time.Minute)
	must.Equal(t, s.installed, [3]uint64{0, 2, 2})
	must.Equal(t, [2]uint64{s.state.RetiredBelow, s.state.InstalledRevision}, [2]uint64{1, revision})

	s.change = func(m *pb.ClusterMap) {
		m.Shards[1].Loss, m.Values = &pb.Loss{Epoch: 1}, []*pb.Value{control.ReleaseValue(1, &pb.Release{Epoch: 1})}
	}
	s.RunFor(time.Second)
	must.Equal(t, s.state.RetiredBelow, 2)
}

func TestOnlyAProvisionalDateRises(t *testing.T) {
	m := &pb.ClusterMap{Settings: control.DefaultSettings(), Shards: control.Place([]*pb.NodeInfo{{Id: 1}}, 1, 1)}
	m.Settings.Provisional = true
	for _, step := range []struct {
		change *pb.MapChange
		want   uint32
	}{
		{&pb.MapChange{Redate: &pb.Release{Epoch: 7}}, 7},
		{&pb.MapChange{Redate: &pb.Release{Epoch: 6}}, 7},
		{&pb.MapChange{Redate: &pb.Release{Epoch: 9}}, 9},
		{&pb.MapChange{FinalDate: true}, 9},
		{&pb.MapChange{Redate: &pb.Release{Epoch: 11}}, 9},
	} {
		m = must.Get(control.Changed(m, step.change))
		must.Equal(t, [...]uint32{m.Settings.FirstEpoch, control.ReleaseOf(m, control.Group).Epoch}, [...]uint32{step.want, step.want})
	}
}

func TestALossMustNameItsSeedOnceEveryNodeChecksThat(t *testing.T) {
	for level, refused := range map[uint32]bool{2: false, 3: true} {
		members := []*pb.Member{{Node: 1}}
		m := &pb.ClusterMap{
			Settings: &pb.Settings{RotateEveryMs: 1, ElectionTimeoutMs: 1}, Values: pb.LevelValues(level), Nodes: []*pb.NodeInfo{{Id: 1}},
			Shards: []*pb.ShardInfo{{Members: members}, {Id: 1, Last: math.MaxUint64, Members: members}},
		}
		next := &pb.ShardInfo{Id: 2, Last: math.MaxUint64, Members: members, Loss: &pb.Loss{Epoch: 1, Lost: 1, Shard: 1}}
		change := &pb.MapChange{DropShards: []uint32{1}, Shards: []*pb.ShardInfo{next}}
		_, err := control.Changed(m, change)
		must.Equal(t, err != nil, refused)
		next.Loss.Seed = []byte{1}
		must.Get(control.Changed(m, change))
	}
}

func TestOnlyAReleasedLossIsExcusedAndNoExcuseIsTakenBack(t *testing.T) {
	m := &pb.ClusterMap{
		Settings: &pb.Settings{RotateEveryMs: 1, ElectionTimeoutMs: 1}, Values: []*pb.Value{control.ReleaseValue(3, &pb.Release{Epoch: 1})},
		Shards: []*pb.ShardInfo{{}, {Id: 3, Last: 9, Loss: &pb.Loss{Epoch: 1}}, {Id: 4, First: 10, Last: math.MaxUint64, Loss: &pb.Loss{Epoch: 2}}},
	}
	m = must.Get(control.Changed(m, &pb.MapChange{Values: pb.LevelValues(pb.Level)}))
	must.Equal(t, m.AcknowledgedByAll(), 1)
	for _, epoch := range []uint32{2, 1} { // The second is a late copy of an earlier request.
		m = must.Get(control.Changed(m, &pb.MapChange{Values: []*pb.Value{pb.AcknowledgeForAll(epoch)}}))
		must.Equal(t, m.AcknowledgedByAll(), 2)
	}
}

func TestTheAnchorsOfARemovedNodeStayUntilItsShardsLossIsReleased(t *testing.T) {
	m := &pb.ClusterMap{
		Settings: &pb.Settings{RotateEveryMs: 1, ElectionTimeoutMs: 1}, Values: pb.LevelValues(pb.Level),
		Anchors: []*pb.AnchorInfo{{Name: "anchor-4"}}, FormerNodes: []*pb.NodeInfo{{Id: 4}},
		Shards: []*pb.ShardInfo{{}, {Id: 2, Last: math.MaxUint64, Loss: &pb.Loss{Epoch: 1, Lost: 1, OldNodes: []uint32{4}}}},
	}
	removal := &pb.MapChange{RemoveAnchors: []string{"anchor-4"}}
	_, err := control.Changed(m, removal)
	must.Fail(t, err, "run accept-loss again")
	m = must.Get(control.Changed(m, &pb.MapChange{Values: []*pb.Value{control.ReleaseValue(2, &pb.Release{Epoch: 1})}}))
	must.Equal(t, len(must.Get(control.Changed(m, removal)).Anchors), 0)
}
