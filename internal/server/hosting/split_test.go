package hosting

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASplitIsKnownAsCancelledAfterItHasBeenMadeAgain(t *testing.T) {
	child := &pb.ShardInfo{Id: 2, First: 5, Last: 9, Parent: 1, Unborn: true}
	m := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 1, Last: 4}, {Id: 3, First: 5, Last: 9, Parent: 1}}}
	must.Equal(t, splitCancelled(m, child), true)
	m.Shards[2].Loss = &pb.Loss{Lost: 2}
	must.Equal(t, splitCancelled(m, child), false)
}
