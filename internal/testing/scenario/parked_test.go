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

func TestCallsForALeaderlessShardHoldUpNoOthersOnTheirConnection(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Settings.Replicas = 0
		m.Shards[1].Last = math.MaxUint64 / 2
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: math.MaxUint64/2 + 1, Last: math.MaxUint64, Members: m.Shards[1].Members[1:]})
	})
	k, number := c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state")), 0
	put := func(shard, size int) write {
		name := nameIn(c.layout.Shards[shard], &number)
		return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, name, make([]byte, size)) })
	}
	c.ends(put(1, 1), "v1")
	c.c.kill()
	c.RunFor(time.Second)
	for range 3000 { // These are about twice what a connection may have under way.
		put(2, 1)
	}
	for range 8 {
		c.RunFor(time.Second / 2)
		began := c.Now()
		c.ends(put(1, 1), "v1")
		if took := c.Now() - began; took > 2*moment {
			t.Fatalf("a commit to the healthy shard took %v", took)
		}
	}
}
