package pb

import (
	"fmt"
	"testing"
)

// Nodes b and c are of level 1, and report no links.
func TestOnlyTheOtherEndNamesALinkOfAnOlderNode(t *testing.T) {
	s := &ClusterStatus{
		Map:   &ClusterMap{Nodes: []*NodeInfo{{Id: 1, Name: "a"}, {Id: 2, Name: "b"}, {Id: 3, Name: "c"}}},
		Nodes: []*NodeStatus{{Id: 1, ClockMs: 1, Links: &LinkReport{Heard: []uint32{2, 3}}}, {Id: 2, ClockMs: 1}, {Id: 3, ClockMs: 1}},
	}
	names := func(want string) {
		t.Helper()
		if got := fmt.Sprint(s.BrokenLinks()); got != want {
			t.Errorf("the broken links are %s, want %s", got, want)
		}
	}
	names("[]")
	s.Nodes[0].Links = &LinkReport{Heard: []uint32{2}, Unheard: []uint32{3}}
	names("[{c a nothing arrives on it false}]")
	s.Nodes[2] = &NodeStatus{Id: 3, Problem: "unreachable"}
	names("[]")
}
