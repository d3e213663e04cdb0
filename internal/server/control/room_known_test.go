package control_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheNodesThatKeepAClusterFromBalanceAreNamed(t *testing.T) {
	c := newCluster(3, 0, 1)
	full := &pb.Space{Room: new(int64(1 << 28)), Sizes: []*pb.Space_Size{{Id: 1, Bytes: 1 << 30}, {Id: 2, Bytes: 1 << 30}, {Id: 3, Bytes: 1 << 30}}}
	c.spaces = control.Spaces{1: full, 2: full, 3: full}
	for id := 4; id <= 6; id++ {
		must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(id, 1)}))
	}
	for change := c.plan(); change != nil; change = c.plan() {
		must.Equal(t, len(control.LackRoom(c.ClusterMap, c.spaces)), 0)
		must.Do(c.change(change))
		for _, s := range c.Shards {
			must.Do(c.change(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: s.Id, Version: s.Version}}))
		}
	}
	must.Equal(t, control.Balanced(c.ClusterMap), false)
	named := control.LackRoom(c.ClusterMap, c.spaces)
	must.Equal(t, len(named) > 0 && slices.Max(named) <= 3, true)
	for _, id := range named {
		delete(c.spaces, id)
	}
	must.Equal(t, c.plan() != nil, true)
}

func TestANewNodeWithNoRoomForAReplicaIsNamed(t *testing.T) {
	c := newCluster(3, 6, 1)
	var sizes []*pb.Space_Size
	for _, s := range c.Shards {
		sizes = append(sizes, &pb.Space_Size{Id: s.Id, Bytes: 1 << 30})
	}
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(4, 1)}))
	must.Equal(t, fmt.Sprint(control.LackRoom(c.ClusterMap, control.Spaces{1: {Sizes: sizes}, 4: {Room: new(int64(1 << 28))}})), "[4]")
}
