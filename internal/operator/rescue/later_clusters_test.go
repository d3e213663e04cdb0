package rescue

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASourceIsRefusedIfARestoredClustersLossHasGivenUpItsEntries(t *testing.T) {
	restored := []*pb.ShardInfo{{Id: 3, Last: math.MaxUint64, Loss: &pb.Loss{Shard: 2, Index: 15}}}
	check := func(node string, kept int) error {
		first, state := register.Append(nil, &pb.AccessChange{Event: pb.AccessChange_RESTORE, Machines: &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Name: node}}}})
		second, _ := register.Append(state, &pb.AccessChange{Acts: []*pb.Act{
			pb.NewAct("accepted_loss", 3, "new_shard", 4, "last_entry_kept", kept), pb.NewAct("released_shard", 4),
		}})
		acts := must.Get(ActsOfRestored([][]byte{first, second}, func(name string) bool { return name == "own" }))
		return CheckGivenUpSince(sourceUpTo(15, &pb.ShardInfo{Id: 2}), restored, acts)
	}
	must.Fail(t, check("own", 14), "after entry 14 was given up")
	must.Fail(t, check("own", 0), "after entry 0 was given up")
	must.Do(check("own", 15))
	must.Do(check("another cluster's", 14))
}
