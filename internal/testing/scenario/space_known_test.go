package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeThatGivesUpAReplicaGetsItsSpaceBack(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = control.Place(m.Nodes, 2, 3)
		m.Shards[2].Members = m.Shards[1].CloneVT().Members
	})
	c.sizes = replica.Sizes{Segment: 1 << 20, Checkpoint: 4 << 20, Keep: 2 << 10}
	c.c.restart()
	c.c.disk.Limit(8*diskSize, 8*diskSize)
	k := c.newClient()
	for i := range 100 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 50<<10))
		})
	}
	c.RunFor(time.Minute)
	size, before := c.c.disk.Space()
	for _, name := range []string{"d", "e", "f"} {
		c.addNode(name)
	}
	c.RunFor(2 * time.Minute)
	m := c.change(new(pb.MapChange))
	must.Equal(t, m.Shard(1).MemberOn(3) == nil, m.Shard(2).MemberOn(3) != nil)
	must.Equal(t, size-before > 4<<20, true)
	var broken error
	if _, after := c.c.disk.Space(); after-before < (size-before)/4 {
		broken = fmt.Errorf("with half of its replicas gone, its log has freed %d of %d bytes", after-before, size-before)
	}
	known.Issue(t, "added-nodes-free-no-space", broken)
}
