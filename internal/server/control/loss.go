package control

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ReleaseValue is how the map lets a shard's new epoch serve.
func ReleaseValue(shard uint32, r *pb.Release) *pb.Value {
	data, _ := r.MarshalVT() // The message has no field that can fail to encode.
	return &pb.Value{Name: fmt.Sprint(pb.ReleasePrefix, shard), Data: data}
}

// ReleaseOf returns a shard's release, or nil.
func ReleaseOf(m *pb.ClusterMap, shard uint32) *pb.Release {
	data, r := m.Value(fmt.Sprint(pb.ReleasePrefix, shard)), new(pb.Release)
	if data == nil || r.UnmarshalVT(data) != nil {
		return nil
	}
	return r
}

// LatestLoss returns the highest epoch that the map knows of, and the highest floor that a loss has left.
func LatestLoss(m *pb.ClusterMap) (epoch uint32, floorMillis int64) {
	return latestLossUpTo(m, math.MaxUint32)
}

// LossBefore returns the highest epoch that the map knows of below one, or 0.
func LossBefore(m *pb.ClusterMap, epoch uint32) uint32 {
	earlier, _ := latestLossUpTo(m, epoch-1)
	return earlier
}

func latestLossUpTo(m *pb.ClusterMap, limit uint32) (epoch uint32, floorMillis int64) {
	for _, v := range m.ValuesUnder(pb.ReleasePrefix) {
		if r := new(pb.Release); r.UnmarshalVT(v.Data) == nil && r.Epoch <= limit {
			epoch, floorMillis = max(epoch, r.Epoch), max(floorMillis, r.FloorMs)
		}
	}
	for _, s := range m.Shards {
		if s.Loss.GetEpoch() <= limit {
			epoch = max(epoch, s.Loss.GetEpoch())
		}
	}
	return epoch, floorMillis
}

// checkSeeds refuses the loss that an earlier release's command would accept. Its replicas could start from different backups.
func checkSeeds(old *pb.ClusterMap, c *pb.MapChange) error {
	for _, s := range c.Shards {
		if old.LevelInUse() >= pb.Level3 && old.Shard(s.Id) == nil && s.Loss != nil && len(s.Loss.Seed) == 0 {
			return errors.New("this cluster accepts no loss from an earlier release: upgrade the ledgerlock command")
		}
	}
	return nil
}

// checkAnchorsStay refuses to remove anchors while a loss may have to delete a removed node's replica on them. The map no longer says which were that node's.
func checkAnchorsStay(old *pb.ClusterMap, c *pb.MapChange) error {
	if old.LevelInUse() < pb.Level3 || len(c.RemoveAnchors) == 0 {
		return nil
	}
	for _, s := range old.Shards {
		if Held(old, s) && slices.ContainsFunc(s.Loss.OldNodes, func(id uint32) bool { return old.Node(id) == nil }) {
			return fmt.Errorf("the loss of shard %d has yet to be accepted in full, which may need these anchors: run accept-loss again first", s.Loss.Lost)
		}
	}
	return nil
}

// Redate gives a restored cluster a later first epoch, and keeps what its shards must take as the control group's release.
// It changes nothing once the date is final: a higher floor would leave the IDs in flight without a verdict.
func Redate(m *pb.ClusterMap, date *pb.Release) {
	if latest, _ := LatestLoss(m); m.Settings.Provisional && date.GetEpoch() > latest {
		m.Settings.FirstEpoch, m.Settings.LeastGeneration = date.Epoch, max(m.Settings.LeastGeneration, date.KeyGeneration)
		_ = draft{ClusterMap: m}.setValues([]*pb.Value{ReleaseValue(Group, date)}) // The value takes only a few bytes, so the limit is ignored.
	}
}
