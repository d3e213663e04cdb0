package pb

import (
	"fmt"
	"testing"
)

// Nodes a and b report on the anchor, which has moved once. Node c is down.
func TestReviewAnchor(t *testing.T) {
	fine, elsewhere := &AnchorStatus{Name: "x", Moves: new(uint32(1))}, &AnchorStatus{Name: "x", Moves: new(uint32(0))}
	down, cold := &AnchorStatus{Name: "x", Problem: "down"}, &AnchorStatus{Name: "x", Problem: "cold", Life: AnchorLifeState_LIFE_COLD}
	for name, c := range map[string]struct {
		a, b *AnchorStatus
		want string // ok, answers and troubled
	}{
		"it serves both":                 {fine, fine, "true true []"},
		"it is cold":                     {cold, cold, "false true [a b]"},
		"one node can't reach it":        {fine, down, "false true [b]"},
		"the nodes know its old address": {elsewhere, elsewhere, "false false [a b]"},
	} {
		m := &ClusterMap{Anchors: []*AnchorInfo{{Name: "x", Moves: 1}}}
		for i, node := range []string{"a", "b", "c"} {
			m.Nodes = append(m.Nodes, &NodeInfo{Id: uint32(i + 1), Name: node, Anchors: []string{"x"}})
		}
		status := &ClusterStatus{Nodes: []*NodeStatus{{Id: 1, Anchors: []*AnchorStatus{c.a}}, {Id: 2, Anchors: []*AnchorStatus{c.b}}, {Id: 3}}}
		if r := status.ReviewAnchor(m, "x"); fmt.Sprint(r.OK(), r.Answers, r.Troubled) != c.want {
			t.Errorf("%s: got %+v, want %s", name, r, c.want)
		}
	}
}
