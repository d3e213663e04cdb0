package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A machine's DialTime stands for a slow name lookup, or a slow handshake.

func statusRequest() *pb.Request {
	return &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: new(pb.ClusterStatusCall)}}
}

func TestClusterStartsHoweverSlowItsDialsAre(t *testing.T) {
	for _, slowness := range []time.Duration{1500 * time.Millisecond, 5 * time.Second, 25 * time.Second} {
		t.Run(fmt.Sprint(slowness), func(t *testing.T) {
			c := newCluster(t)
			empty := c.c.save()
			c.fill(1, 40)
			each(c.nodes, func(s *server) { s.DialTime = slowness })
			c.a.restart()
			c.b.restart()
			c.c.restore(empty) // so that it needs a transfer too
			c.RunFor(8 * slowness)
			must.Equal(t, c.c.joins(), true)
			each(c.nodes, func(s *server) { c.send(applianceID, s, readRequest()) }) // a node dials when it first forwards
			c.RunFor(2 * slowness)
			c.holds(40)
			status := c.send(adminID, c.a, statusRequest())
			if slowness > patience/4 { // the first status gives up on such a dial, and the next uses its connection
				c.RunFor(2 * slowness)
				status = c.send(adminID, c.a, statusRequest())
			}
			for _, node := range status.wait().ClusterStatus.Nodes {
				must.Equal(t, node.Problem, "")
			}
		})
	}
}

// Time-outs that grew with each failure would leave a long dial waiting when the partition ends.
func TestLongPartitionMakesNoLaterDialSlow(t *testing.T) {
	c := newCluster(t)
	c.c.part(c.a, c.b)
	c.c.restart()
	c.RunFor(3 * time.Minute)
	start := c.Now()
	must.Equal(t, c.send(adminID, c.a, statusRequest()).wait().GetClusterStatus().GetNodes()[2].Problem != "", true)
	must.Equal(t, c.Now()-start < 2*time.Second, true)
}

func TestClientConnectsHoweverSlowItsDialsAre(t *testing.T) {
	for _, slowness := range []time.Duration{1500 * time.Millisecond, 5 * time.Second, 25 * time.Second} {
		t.Run(fmt.Sprint(slowness), func(t *testing.T) {
			c := newCluster(t)
			c.b.kill()
			k := c.newClientOf([]string{"b", "a"}, applianceID, c.NewDisk("state"))
			k.DialTime = slowness
			var err error
			ended := false
			k.process.Go(func() {
				_, err = k.Head(context.Background(), object)
				ended = true
			})
			must.Equal(t, c.RunUntil(6*slowness, func() bool { return ended }), true)
			must.Do(err)
		})
	}
}

func TestAdminCopiesAndFindsNodesThroughSlowDials(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	d := c.newDesk()
	d.DialTime = 3 * time.Second
	b := d.backUp(true)
	must.Equal(t, b.Parts[0].Current, true)
	must.Do(d.run(func(ctx context.Context, _ *machine.Process, admin *rescue.Admin) error {
		old := admin.FindOld(ctx, b.Map)
		must.Equal(t, len(old.Running)+len(old.Anchors), len(c.servers()))
		return nil
	}))
}
