package sim

import (
	"flag"
	"testing"
)

var largeNodes = flag.Int("nodes", 12, "how many nodes, and shards, TestALargeCluster has")

// Seeds have at most five nodes, where most host every shard. Here most requests go through a node that hosts none of theirs.
func TestALargeCluster(t *testing.T) {
	s := newSim(t, *first, nil)
	s.nodeCount, s.shards, s.replicas, s.objects = *largeNodes, *largeNodes, 3, *largeNodes
	s.applianceCount, s.setCount = *largeNodes/2, 1+*largeNodes/8
	s.begin()
	s.startFaults()
	s.RunFor(s.storm)
	t.Logf("%+v", s.finish())
}
