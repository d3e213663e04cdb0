package rescue

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAChildsOwnLogReachesFurtherThanItsParents(t *testing.T) {
	const parent, child = 1, 2
	part := func(logOf uint32, last uint64) *pb.Part {
		return &pb.Part{Shard: &pb.ShardInfo{Id: child}, Source: &pb.ShardInfo{Id: logOf}, Log: &pb.Offer{LastIndex: last}}
	}
	for _, pair := range [][2]*pb.Part{
		{part(child, 61), part(parent, 204)},
		{part(child, 62), part(child, 61)},
		{part(parent, 204), part(child, 0)},
	} {
		must.Equal(t, reachesFurther(pair[0], pair[1]), true)
		must.Equal(t, reachesFurther(pair[1], pair[0]), false)
	}
}
