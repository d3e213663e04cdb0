package rescue

import (
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestTheOldReplicasAreOutvotedWhicheverHadAVote(t *testing.T) {
	// Node 4 is replacing node 3, so the voters are 1 and 2, with either or both.
	moving := &pb.Loss{OldNodes: []uint32{1, 2, 3, 4}, MovingNodes: []uint32{3, 4}}
	settled := &pb.Loss{OldNodes: []uint32{1, 2, 3}}
	for _, test := range []struct {
		loss    *pb.Loss
		deleted []uint32
		want    bool
	}{
		{settled, []uint32{1}, false},
		{settled, []uint32{1, 3}, true},
		{moving, []uint32{1, 2}, true},
		{moving, []uint32{1, 4}, false},
		{moving, []uint32{3, 4}, false},
		{moving, []uint32{1, 3, 4}, true},
	} {
		if got := outvoted(test.loss, func(node uint32) bool { return slices.Contains(test.deleted, node) }); got != test.want {
			t.Errorf("{%v} without %v: %v", test.loss, test.deleted, got)
		}
	}
}
