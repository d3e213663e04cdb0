package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Nodes come and go, and miss their questions, while moves and splits end in any order. Once all is calm, each must have its share.
func TestEveryNodeGetsReplicasHoweverTheClusterGrew(t *testing.T) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		zones, nodes := []int{1, 1, 3, 4}[r.IntN(4)], 4+r.IntN(100)
		c := newCluster(3, 0, zones)
		for n := 4; n <= nodes; n++ {
			must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(n, zones)}))
			if some := c.Nodes[r.IntN(len(c.Nodes))]; n > 6 && r.IntN(20) == 0 {
				must.Do(c.change(&pb.MapChange{RemoveNode: some.Name}))
			}
			for range r.IntN(6) {
				c.stumble(r)
			}
		}
		clear(c.health)
		for _, s := range c.Shards {
			c.settle(c.Shard(s.Id))
		}
		c.converge(t)
		name := fmt.Sprintf("seed %d, %d nodes in %d zones", seed, len(c.Nodes), zones)
		if !control.Balanced(c.ClusterMap) {
			t.Errorf("%s: it is not balanced", name)
		}
		for _, n := range c.Nodes {
			if !slices.ContainsFunc(c.FirstPromises(n.Id), func(p *pb.Promise) bool { return p.Shard != control.Group }) {
				t.Errorf("%s: %s has no replica of any of %d shards", name, n.Name, len(c.Shards)-1)
			}
		}
	}
}

// stumble changes one node's health, makes one plan, and settles some groups.
func (c *cluster) stumble(r *rand.Rand) {
	for id := range uint32(len(c.Nodes) + len(c.FormerNodes) + 1) {
		if r.IntN(4) == 0 {
			c.health[id] = control.Alive
		}
	}
	c.health[c.Nodes[r.IntN(len(c.Nodes))].Id] = control.Health(r.IntN(3))
	if change := c.plan(); change != nil {
		must.Do(c.change(change))
	}
	for _, s := range c.Shards {
		if r.IntN(3) == 0 {
			c.settle(c.Shard(s.Id))
		}
	}
}
