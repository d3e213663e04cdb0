package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// greetingOf returns the Hello that a node gives a client.
func (c *cluster) greetingOf(s *server, as pki.Identity) (hello *pb.Hello) {
	c.NewMachine("caller").Do(as, patience, func(p *machine.Process) {
		stream := must.Get(p.Dial(p.Context(), s.address(), pki.Node, time.Second))
		hello = must.Get(transport.NewConn(p, stream, new(pb.Hello)).ReceiveHello())
	})
	return hello
}

func TestClusterStatesTheGapThatItsFleetAndItsNetworkCallFor(t *testing.T) {
	c := newCluster(t)
	statedBy := func(want pb.Tries, nodes ...*server) {
		t.Helper()
		for _, s := range nodes {
			hello := c.greetingOf(s, applianceID)
			must.Equal(t, pb.Tries{GapMs: hello.GapMs, Depth: hello.Depth}, want)
			holder, withTicket := c.askForTicket(applianceID, s)
			for _, reply := range []*pb.Reply{withTicket, holder.ask(s, readRequest())} {
				must.Equal(t, pb.Tries{GapMs: reply.GetGapMs(), Depth: reply.GetDepth()}, want)
			}
		}
	}
	c.recordsNames = true
	each(c.nodes, func(s *server) { s.capacity = &pb.NodeCapacity{Machine: s.Name, Processors: []uint32{0}, Cores: 1} })
	c.c.capacity.PacketsPerSecond = 20 // That affords five tries a second.
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.nodes...)
	c.RunFor(patience)
	statedBy(pb.Tries{GapMs: 1400, Depth: pb.FullDepth}, c.nodes...)

	for i := range 19 {
		c.greetingOf(c.b, pki.Identity{Role: pki.Client, Name: fmt.Sprint("appliance-", i)})
	}
	c.RunFor(patience)
	paced := pb.Tries{GapMs: 4000}
	statedBy(paced, c.nodes...)

	// The node with the setting stays away, and the others forget all that they had in memory.
	c.c.kill()
	each(c.nodes[:2], (*server).restart)
	c.RunFor(3 * patience)
	statedBy(paced, c.a, c.b)
}
