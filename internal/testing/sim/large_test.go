package sim

import (
	"flag"
	"testing"
)

var largeNodes = flag.Int("nodes", 12, "how many nodes, and shards, the tests of a large cluster have")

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

// Nodes are added one after another, in a storm, while earlier ones are still being filled.
func TestALargeClusterThatWasGrown(t *testing.T) {
	s := newSim(t, *first, nil)
	s.nodeCount, s.shards, s.replicas, s.mostNodes, s.reshapes, s.splitsWithGrowth = 3, 3, 3, *largeNodes, true, true
	s.begin()
	s.startFaults()
	s.reshaper = s.administer(func(a reshaper) {
		for len(s.nodes) < s.mostNodes {
			a.addNode()
		}
	})
	s.RunFor(s.storm)
	s.finish()
	for _, n := range s.current.Nodes {
		if len(s.current.FirstPromises(n.Id)) == 0 {
			t.Errorf("%s has no replica", n.Name)
		}
	}
	t.Logf("%d nodes and %d shards after %v", len(s.current.Nodes), len(s.current.Shards)-1, s.Now())
}
