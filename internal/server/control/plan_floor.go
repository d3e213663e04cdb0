package control

import (
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A rollout that began before feature level 2 has no plan, and one made from today's heads would replace its hotfixes.
// So the change that starts that level records a date above every ID that a shard can have taken until then, and
// nodes give no earlier ID a plan. As after an accepted loss, new IDs have that date until the clock passes it.

const planFloorName = "level/plan-floor"

// PlanFloor is that date, in milliseconds. It is 0 in a cluster that has had level 2 from the start.
func PlanFloor(m *pb.ClusterMap) int64 {
	floor, _ := binary.Varint(m.Value(planFloorName))
	return floor
}

// withPlanFloor adds the floor to a change that starts level 2.
func withPlanFloor(m *pb.ClusterMap, change *pb.MapChange, timeMillis int64) *pb.MapChange {
	if m.LevelInUse() >= 2 || !change.UsesLevel(2) {
		return change
	}
	_, lossFloor := LatestLoss(m)
	change = change.CloneVT()
	change.Values = append(change.Values, &pb.Value{Name: planFloorName, Data: binary.AppendVarint(nil, proof.LatestID(timeMillis, lossFloor)+1)})
	return change
}
