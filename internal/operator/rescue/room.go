package rescue

import (
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Until an upgrade is finished, revocations may fill a map's values. A new epoch serves only once the map holds its release.

// checkRoom returns the error with which the control group would refuse one more release.
func checkRoom(m *pb.ClusterMap) error {
	largest := &pb.Release{Epoch: 1 << 31, FloorMs: 1 << 48, KeyGeneration: 1 << 48}
	_, err := control.Changed(m, &pb.MapChange{Values: []*pb.Value{control.ReleaseValue(control.NextShard(m), largest)}})
	return err
}
