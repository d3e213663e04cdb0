package control

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// This file has the rules that only the entries of old logs still meet, and the migrations from their feature levels (pb/formats.go).
// A rule that merely came later is a comparison with its level, where it applies.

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
	if m.LevelInUse() >= pb.Level2 || !change.UsesLevel(pb.Level2) {
		return change
	}
	_, lossFloor := LatestLoss(m)
	change = change.CloneVT()
	change.Values = append(change.Values, &pb.Value{Name: planFloorName, Data: binary.AppendVarint(nil, proof.LatestID(timeMillis, lossFloor)+1)})
	return change
}

// excuseEarlierLosses keeps the change that leaves feature level 1 from stopping every client for a loss that is long past.
// It also keeps a late copy of an admin's request from undoing a later acknowledgement for all names.
func (d draft) excuseEarlierLosses(old *pb.ClusterMap) error {
	var excused uint32
	switch firstLevel := old.LevelInUse() < pb.Level2; {
	case firstLevel && d.LevelInUse() < pb.Level3:
		excused, _ = LatestLoss(old)
	case firstLevel:
		excused, _ = latestReleasedLoss(old)
	case old.LevelInUse() >= pb.Level3:
		excused = old.AcknowledgedByAll()
	}
	if excused > d.AcknowledgedByAll() {
		return d.setValues([]*pb.Value{pb.AcknowledgeForAll(excused)})
	}
	return nil
}

// errRegisterMoved refuses a change that would otherwise seem to revoke or enroll a name.
var errRegisterMoved = errors.New("this cluster's register is no longer in its map: upgrade the ledgerlock command")

// dropRegister takes the register out of a map that is at its level, for logAccess to put into the log. So that needs no room.
func (d draft) dropRegister(written []*pb.Value) error {
	if d.LevelInUse() < pb.Level2 {
		return nil
	}
	if slices.ContainsFunc(written, register.Owns) {
		return errRegisterMoved
	}
	d.Values = slices.DeleteFunc(d.Values, register.Owns)
	return nil
}

// isSetSize reports whether a node may have so many anchors. An even set is safe only by the rules of level 2.
func isSetSize(anchors int, level uint32) bool {
	return anchors%2 == 1 || anchors > 0 && level >= pb.Level2
}
