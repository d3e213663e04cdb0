package rescue

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Earlier releases let revocations fill a map's values. A new epoch serves only once the map holds its release.

// checkRoom returns the error with which the control group would refuse one more release.
func checkRoom(m *pb.ClusterMap) error {
	largest := &pb.Release{Epoch: 1 << 31, FloorMs: 1 << 48, KeyGeneration: 1 << 48}
	_, err := control.Changed(m, &pb.MapChange{Values: []*pb.Value{control.ReleaseValue(control.NextShard(m), largest)}})
	return err
}

// MakeRoom drops pages of the register from a restored cluster's map, until that can be changed. No access depends on them.
func MakeRoom(m *pb.ClusterMap) error {
	for err := checkRoom(m); err != nil; err = checkRoom(m) {
		page := slices.IndexFunc(m.Values, register.IsPage)
		if page < 0 {
			return fmt.Errorf("the restored cluster could never serve, so restore an earlier backup, with fewer revocations: %w", err)
		}
		m.Values = slices.Delete(m.Values, page, page+1)
	}
	return nil
}
