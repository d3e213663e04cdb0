package pb

import (
	"fmt"
	"testing"
)

// Nodes a and b report on the anchor, which has moved once. Node c is down.
func TestReviewAnchor(t *testing.T) {
	all, running := &AnchorHoldings{Written: []string{"a", "b", "c"}}, []string{"a", "b"}
	says := func(h *AnchorHoldings) *AnchorStatus {
		return &AnchorStatus{Name: "x", Moves: new(uint32(1)), Holdings: h}
	}
	restarted, emptied := says(&AnchorHoldings{Written: running, Kept: []string{"c"}}), says(&AnchorHoldings{Written: running})
	elsewhere := &AnchorStatus{Name: "x", Moves: new(uint32(0)), Holdings: all}
	for name, c := range map[string]struct {
		a, b *AnchorStatus
		want string // ok, unwritten and lost
	}{
		"every node has written":           {says(all), says(all), "true [] []"},
		"it has restarted":                 {restarted, restarted, "false [c] []"},
		"it was emptied":                   {emptied, emptied, "false [c] [c]"},
		"one node has not noticed that":    {says(all), emptied, "false [c] [c]"},
		"the nodes know its old address":   {elsewhere, elsewhere, "false [a b c] []"},
		"the first release tells nothing":  {&AnchorStatus{Name: "x"}, &AnchorStatus{Name: "x"}, "false [c] []"},
		"one node of this release is told": {&AnchorStatus{Name: "x"}, says(all), "true [] []"},
	} {
		m := &ClusterMap{Anchors: []*AnchorInfo{{Name: "x", Moves: 1}}}
		for i, node := range all.Written {
			m.Nodes = append(m.Nodes, &NodeInfo{Id: uint32(i + 1), Name: node, Anchors: []string{"x"}})
		}
		status := &ClusterStatus{Nodes: []*NodeStatus{{Id: 1, Anchors: []*AnchorStatus{c.a}}, {Id: 2, Anchors: []*AnchorStatus{c.b}}, {Id: 3}}}
		if r := status.ReviewAnchor(m, "x"); fmt.Sprint(r.OK(), r.Unwritten, r.Lost) != c.want {
			t.Errorf("%s: got %+v, want %s", name, r, c.want)
		}
	}
}
