package clustercmd

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The command has no connection here, so it can't have asked for the split that the control group would refuse.
func TestASplitWaitsUntilALossHasBeenAccepted(t *testing.T) {
	m := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 2, Last: 1<<64 - 1, Loss: &pb.Loss{Epoch: 1, Lost: 1}}}}
	if done, err := new(resizing).splitNext(m, widestShard(m, 2)); done || err != nil {
		t.Errorf("got %t and %v, want it to wait", done, err)
	}
}
