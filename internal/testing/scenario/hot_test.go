package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// newEasilyBusyCluster has nodes that are busy at 40 calls a second.
func newEasilyBusyCluster(t *testing.T, shards int, changes ...func(*pb.ClusterMap)) *cluster {
	c := newRoomyCluster(t, append([]func(*pb.ClusterMap){withShards(shards)}, changes...)...)
	c.busyRate = 40
	each(c.nodes, (*server).restart)
	c.RunFor(3 * time.Second)
	return c
}

// loadShardsOf starts a writer for each shard that a node is the preferred leader of. Each commits about 50 times a second.
func (c *cluster) loadShardsOf(node uint32) *load {
	l := new(load)
	for _, shard := range c.layout.Shards[1:] {
		if shard.Members[0].Node != node {
			continue
		}
		var name string
		for i := 0; name == "" || proof.Locate(name) < shard.First || proof.Locate(name) > shard.Last; i++ {
			name = fmt.Sprint("hot-", i)
		}
		k := c.newClientOn(pki.Identity{Role: pki.Client, Name: name, Write: []string{name}}, c.NewDisk("state"))
		k.process.Go(func() {
			for !l.stopped {
				began := c.Now()
				if verdict, _ := k.Put(k.process.Context(), name, nil); verdict.Outcome == ledgerlock.Committed {
					l.commits, l.worst = l.commits+1, max(l.worst, c.Now()-began)
				}
				k.process.NewSignal().Wait(k.process.Context(), max(began+20*time.Millisecond-c.Now(), 0))
			}
		})
	}
	return l
}

func (c *cluster) leaders() [3]int { return [3]int{c.a.leading(), c.b.leading(), c.c.leading()} }

func TestABusyNodePassesOnLeadersUntilTheLoadIsEven(t *testing.T) {
	c := newEasilyBusyCluster(t, 10)
	must.Equal(t, c.leaders(), [3]int{4, 3, 3})
	l := c.loadShardsOf(1)
	c.RunFor(time.Second)
	must.Equal(t, c.leaders(), [3]int{2, 4, 4})
	terms := c.b.terms()
	c.RunFor(5 * time.Second)
	must.Equal(t, c.b.terms(), terms)
	must.Equal(t, c.a.status().GetSlowness(), nil)
	must.Equal(t, tookOver(moment, l.worst), nil)

	l.stopped = true
	c.RunFor(3 * time.Second)
	must.Equal(t, c.leaders(), [3]int{4, 3, 3})
}

func TestLoadTakesNoLeaderOutOfItsZone(t *testing.T) {
	c := newEasilyBusyCluster(t, 3, func(m *pb.ClusterMap) {
		for _, n := range m.Nodes {
			n.Zone = n.Name
		}
		for _, s := range m.Shards {
			slices.SortFunc(s.Members, func(a, b *pb.Member) int { return int(a.Node) - int(b.Node) })
		}
		m.Settings.LeaderZone = "a"
	})
	terms := c.b.terms()
	c.loadShardsOf(1)
	c.RunFor(3 * time.Second)
	must.Equal(t, c.leaders(), [3]int{3, 0, 0})
	must.Equal(t, c.b.terms(), terms)
}

func TestAShardThatStaysHotIsNamedAndNotPassedAround(t *testing.T) {
	c := newEasilyBusyCluster(t, 4)
	hot := func() (shards []uint32) {
		for _, r := range slices.Concat(c.a.status().Replicas, c.b.status().Replicas, c.c.status().Replicas) {
			if r.Figures.GetHotRate() > 0 {
				shards = append(shards, r.Shard)
			}
		}
		return shards
	}
	terms := c.b.terms()
	c.loadShardsOf(2)
	c.loadShardsOf(2)
	c.RunFor(20 * time.Second)
	must.Equal(t, len(hot()), 0)
	c.RunFor(15 * time.Second)
	must.Equal(t, fmt.Sprint(hot()), "[2]")
	must.Equal(t, c.b.terms(), terms)
}
