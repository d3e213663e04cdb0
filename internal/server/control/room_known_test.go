package control_test

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAClusterWithNothingLeftToPlanIsBalanced(t *testing.T) {
	c := newCluster(3, 0, 1)
	full := &pb.Space{Room: new(int64(1 << 28)), Sizes: []*pb.Space_Size{{Id: 1, Bytes: 1 << 30}, {Id: 2, Bytes: 1 << 30}, {Id: 3, Bytes: 1 << 30}}}
	c.spaces = control.Spaces{1: full, 2: full, 3: full}
	for id := 4; id <= 6; id++ {
		must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(id, 1)}))
	}
	for change := c.plan(); change != nil; change = c.plan() {
		must.Do(c.change(change))
		for _, s := range c.Shards {
			must.Do(c.change(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: s.Id, Version: s.Version}}))
		}
	}
	var broken error
	if !control.Balanced(c.ClusterMap) {
		broken = errors.New("the planner has stopped, and the cluster is not balanced")
	}
	known.Issue(t, "grown-cluster-never-balances", broken)
}
