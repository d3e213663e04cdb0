package rescue

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Earlier releases let revocations fill a map's values. A new epoch serves only once the map holds its release.

// checkRoom returns the error with which the control group would refuse one more release.
func checkRoom(m *pb.ClusterMap) error {
	largest := &pb.Release{Epoch: 1 << 31, FloorMs: 1 << 48, KeyGeneration: 1 << 48}
	_, err := control.Changed(m, &pb.MapChange{Values: []*pb.Value{control.ReleaseValue(control.NextShard(m), largest)}})
	return err
}

// MakeRestoredRoom raises the limit of a restored cluster's map that could not take its date. No value can go to make room:
// the revocations and the register both end some clients' access.
func MakeRestoredRoom(m *pb.ClusterMap) error {
	if checkRoom(m) != nil {
		m.Settings.SpareRoom = true
	}
	if err := checkRoom(m); err != nil {
		return fmt.Errorf("the restored cluster could never serve, since its revocations leave no room: %w", err)
	}
	return nil
}
