package anchor_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAnchorIsReplacedOnlyIfAMajorityIsLeft(t *testing.T) {
	m := newEmptyRig(t, 5).cluster
	node := &pb.NodeStatus{Id: 1}
	for i, a := range m.Anchors {
		node.Anchors = append(node.Anchors, &pb.AnchorStatus{Name: a.Name, Problem: []string{"down", "down", "", "", ""}[i]})
	}
	status := &pb.ClusterStatus{Nodes: []*pb.NodeStatus{node}}
	must.Get(anchor.Replacement{Name: "anchor-1"}.Plan(status, m))
	_, err := anchor.Replacement{Name: "anchor-2", Address: "elsewhere"}.Plan(status, m)
	must.Fail(t, err, "only 2 of the 5 anchors")
}
