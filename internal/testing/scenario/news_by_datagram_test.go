package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

// A removal would also drop the ticket's key. The client does not rely on that, since a thief of the node's folder would go on answering.
func TestAClientDropsItsTicketWhenItHearsOfADisownedNode(t *testing.T) {
	c := newCluster(t)
	k, names := c.newTicketed(), []string{"z"}
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials, 0)
	disowned := must.Get((&pb.DisownedNodes{Names: names, Signature: c.issuer.SignDisowned(names)}).MarshalVT())
	must.Equal(t, c.change(&pb.MapChange{Values: []*pb.Value{{Name: pb.DisownedValue, Data: disowned}}}) != nil, true)
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials, 1)
	k.commitsByDatagram()
}

func TestAClientWithoutAConnectionShowsItsProofsToNodesThatWaitForAnAdmin(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed("a")
	each(c.anchors, (*server).kill)
	each(c.anchors, func(s *server) { s.Reboot() })
	each(c.anchors, (*server).start)
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials > 0, true)
	must.Equal(t, c.evidence().Clients > 0, true)
}

func TestAnAgentThatWaitsForItsTimeToConnectIsOnline(t *testing.T) {
	const agents = 24
	f := newFleetRig(t, slices.Repeat([]rollouts.Fate{rollouts.Applies}, agents)...)
	f.RunFor(3 * time.Second)
	each(f.nodes, func(s *server) { s.SpareHandshakes = 1 })
	each(f.nodes, (*server).restart)
	f.RunFor(7 * time.Second)
	connected := 0
	for _, agent := range f.agents {
		connected += f.connectionsOf(agent)
	}
	must.Equal(t, connected < agents/2, true)
	f.contactsAre(strings.TrimSpace(strings.Repeat("online ", agents)))
}
