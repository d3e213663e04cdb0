package scenario

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// nameIn returns the first name after a number that lies in a shard's range.
func nameIn(shard *pb.ShardInfo, number *int) string {
	for {
		*number++
		if name := fmt.Sprint(object, *number); shard.First <= proof.Locate(name) && proof.Locate(name) <= shard.Last {
			return name
		}
	}
}

// newClusterWithAFragileShard has a shard 2 that needs both b and c. PutVia makes a client, which writes a new object each time.
func newClusterWithAFragileShard(t *testing.T) (_ *cluster, putVia func(node string) func(shard int) write) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Settings.Replicas = 0
		m.Shards[1].Last = math.MaxUint64 / 2
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: math.MaxUint64/2 + 1, Last: math.MaxUint64, Members: m.Shards[1].Members[1:]})
	})
	return c, func(node string) func(int) write {
		k, number := c.newClientOf([]string{node}, applianceID, c.NewDisk("state")), 0
		return func(shard int) write {
			name := nameIn(c.layout.Shards[shard], &number)
			return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, name, []byte{0}) })
		}
	}
}

func TestCallsForALeaderlessShardHoldUpNoOthersOnTheirConnection(t *testing.T) {
	c, putVia := newClusterWithAFragileShard(t)
	put := putVia("a")
	c.ends(put(1), "v1")
	c.c.kill()
	c.RunFor(time.Second)
	for range 3000 { // These are about twice what a connection may have under way.
		put(2)
	}
	for range 8 {
		c.RunFor(time.Second / 2)
		began := c.Now()
		c.ends(put(1), "v1")
		if took := c.Now() - began; took > 2*moment {
			t.Fatalf("a commit to the healthy shard took %v", took)
		}
	}
}

// A client that leaves one node brings all its waiting calls to the next.
func TestCallsForALeaderlessShardHoldUpNoOthersAtANodeThatHasHadNone(t *testing.T) {
	for _, node := range []string{"a", "b"} { // Only b has a replica of the shard.
		c, putVia := newClusterWithAFragileShard(t)
		put := putVia(node)
		c.ends(put(1), "v1")
		c.c.kill()
		c.RunFor(2 * time.Second)
		for range 3000 {
			put(2)
		}
		c.RunFor(moment)
		began := c.Now()
		c.ends(put(1), "v1")
		must.Equal(t, tookOver(2*moment, c.Now()-began), nil)
	}
}

func TestOnlyAFewOfTheWaitingCallsLookForALeader(t *testing.T) {
	c, putVia := newClusterWithAFragileShard(t)
	put := putVia("a")
	c.ends(put(2), "v1")
	c.c.kill()
	var waiting []write
	for range 300 {
		waiting = append(waiting, put(2))
	}
	c.RunFor(time.Second)
	sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == c.a.process })
	if c.RunFor(time.Second); *sent > len(waiting)*(2<<10) {
		t.Errorf("with %d waiting calls, the node sent %d KiB in a second", len(waiting), *sent>>10)
	}
	c.c.start()
	for _, w := range waiting {
		c.ends(w, "v1")
	}
}
