package anchor_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyAtLevel1DoesAReplacementThatHasYetToStartSpendTheBudget(t *testing.T) {
	m := newEmptyRig(t, 5).cluster
	node := &pb.NodeStatus{Id: 1}
	for i, a := range m.Anchors {
		node.Anchors = append(node.Anchors, &pb.AnchorStatus{Name: a.Name, Problem: []string{"down", "down", "", "", ""}[i]})
	}
	status := &pb.ClusterStatus{Nodes: []*pb.NodeStatus{node}}
	for _, v := range must.Get(anchor.Replacement{Name: "anchor-0"}.Plan(status, m)).Values {
		if v.Data != nil {
			m.Values = append(m.Values, v)
		}
	}
	_, err := anchor.Replacement{Name: "anchor-1"}.Plan(status, m)
	must.Fail(t, err, "anchor-0 was replaced last")

	m.Values = append(m.Values, pb.FirstValues()...)
	must.Get(anchor.Replacement{Name: "anchor-1"}.Plan(status, m))
	_, err = anchor.Replacement{Name: "anchor-2", Address: "elsewhere"}.Plan(status, m)
	must.Fail(t, err, "only 2 of the 5 anchors")
}
