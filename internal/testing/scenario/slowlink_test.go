package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// slowDown limits the bytes a second on each new connection between two servers.
func (c *cluster) slowDown(from, to *server, rate time.Duration) {
	c.OnConnect = func(out *machine.Pipe) {
		if out.From.Machine != from.Machine || out.To.Machine != to.Machine {
			return
		}
		for _, pipe := range []*machine.Pipe{out, out.Back} {
			var busyUntil time.Duration
			pipe.OnWrite = func(data []byte) {
				if len(data) > 16<<10 {
					busyUntil = max(busyUntil, c.Now()) + time.Duration(len(data))*time.Second/rate
					c.After(busyUntil-c.Now(), pipe.Hold())
				}
			}
		}
	}
	c.Sever(from.Machine)
}

// The client can reach only node c, which has no replica of the shard.
func TestLargeCallsGetThroughASlowLinkBetweenNodes(t *testing.T) {
	for _, rate := range []time.Duration{2 << 20, 512 << 10} {
		c := newCluster(t, func(m *pb.ClusterMap) { m.Settings.Replicas, m.Shards[1].Members = 0, m.Shards[1].Members[:2] })
		k := c.newClientOf([]string{"c"}, applianceID, c.NewDisk("state"))
		c.Part(k.Machine, c.a.Machine, c.b.Machine)
		c.slowDown(c.c, c.a, rate)
		contents := strings.Repeat("x", proof.MaxContents)
		c.ends(k.put(contents), "v1")
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, object) })
		must.Equal(t, string(value.Contents) == contents, true)
	}
}

// Node d has no replica, so only its probe can tell it of the new leader. It would keep the link for this call for four seconds.
func TestALargeCallLeavesASilentLeaderOnceThereIsAnother(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
	})
	d := c.nodes[3]
	k := c.newClientOf([]string{"d"}, applianceID, c.NewDisk("state"))
	c.Part(k.Machine, c.a.Machine, c.b.Machine, c.c.Machine)
	c.slowDown(d, c.a, 512<<10)
	c.ends(k.put(strings.Repeat("x", proof.MaxContents)), "v1")

	c.a.part(c.b, c.c, d)
	began := c.Now()
	c.ends(k.put(strings.Repeat("y", proof.MaxContents)), "v2")
	if took := c.Now() - began; took > time.Second {
		t.Errorf("the commit took %v", took)
	}
}
