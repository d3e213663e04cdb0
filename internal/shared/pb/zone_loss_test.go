package pb_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// zonedMap has one group on all nodes, and one set. Each letter is a machine's zone, and a dash is none.
func zonedMap(nodes, anchors string) *pb.ClusterMap {
	m := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}}}
	var set []string
	for i, zone := range strings.Split(anchors, "") {
		set = append(set, fmt.Sprint("anchor-", i+1))
		m.Anchors = append(m.Anchors, &pb.AnchorInfo{Name: set[i], Zone: strings.Trim(zone, "-")})
	}
	for i, zone := range strings.Split(nodes, "") {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: uint32(i + 1), Name: fmt.Sprint("node-", i+1), Zone: zone, Anchors: set})
		m.Shards[0].Members = append(m.Shards[0].Members, &pb.Member{Node: uint32(i + 1)})
	}
	return m
}

func TestWhatTheLossOfAZoneWouldLeave(t *testing.T) {
	for _, c := range []struct {
		nodes, anchors, down string
		want                 string
	}{
		{"abc", "abc", "", "{a {2 3} {2 3} serves pauses pauses needs_admin}"},
		{"abc", "abcab", "", "{a {2 3} {3 5} serves pauses pauses needs_admin}"},
		{"abc", "abcbc", "", "{a {2 3} {4 5} serves pauses serves serves}"},
		{"abc", "abcabc", "", "{a {2 3} {4 6} serves pauses pauses needs_admin}"},
		{"abc", "abcabcabc", "", "{a {2 3} {6 9} serves pauses serves serves}"},
		{"abcde", "abcde", "", "{a {4 5} {4 5} serves serves serves serves}"},
		{"abc", "abcabcabc", "anchor-2", "{a {2 3} {5 9} serves pauses pauses needs_admin}"},
		{"abc", "abcabcabc", "node-2", "{a {1 3} {6 9} stops stops stops stops}"},
		{"aab", "abc", "", "{a {1 3} {2 3} stops stops stops stops}"},
		{"abc", "aab", "", "{a {0 3} {1 3} stops stops stops stops}"},
		{"abc", "---", "", "{a {2 3} {3 3} unknown unknown unknown unknown}"},
	} {
		t.Run(fmt.Sprint(c.nodes, " ", c.anchors, " ", c.down), func(t *testing.T) {
			m := zonedMap(c.nodes, c.anchors)
			must.Equal(t, fmt.Sprint(m.ZoneLosses(map[string]bool{c.down: true})[0]), c.want)
		})
	}
}
