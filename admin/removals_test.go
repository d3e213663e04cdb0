package admin

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARemovalWithoutARecordIsUnfinishedWhileTheFirstRootKeyIsInUse(t *testing.T) {
	status := &pb.ClusterStatus{
		Map: &pb.ClusterMap{Values: pb.FirstValues(), FormerNodes: []*pb.NodeInfo{{Name: "old"}}}, Keyring: &pb.KeyringStatus{Root: "first"},
	}
	must.Equal(t, len(unfinishedRemovals(status)), 1)
	status.Map.FormerNodes[0].Folder = &pb.RemovedFolder{Destroyed: true}
	must.Equal(t, len(unfinishedRemovals(status)), 0)
}
