package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// shareNetwork sends all machines' packets through one queue, which holds half a second of them and drops the rest.
// A packet that is sent again takes no room, and a handshake only waits, so this is kinder than a real network.
func (c *cluster) shareNetwork(packetsPerSecond int) {
	const packetsPerWrite, packetsPerHandshake, longestQueue, lossWhenFull = 2, 12, time.Second / 2, 0.2
	var emptyAt time.Duration
	enqueue := func(p *machine.Pipe, packets int) {
		queue, loss := max(emptyAt-c.Now(), 0)+time.Duration(packets)*time.Second/time.Duration(packetsPerSecond), 0.0
		if queue > longestQueue {
			queue, loss = longestQueue, lossWhenFull
		}
		emptyAt = c.Now() + queue
		for _, m := range []*machine.Machine{p.From.Machine, p.To.Machine} {
			m.Delay, m.DialTime, m.Loss = queue, 4*queue, loss
		}
	}
	tap := func(p *machine.Pipe) { p.OnWrite = func([]byte) { enqueue(p, packetsPerWrite) } }
	for _, p := range c.Pipes() {
		tap(p)
	}
	c.OnConnect = func(p *machine.Pipe) {
		enqueue(p, packetsPerHandshake)
		tap(p)
		tap(p.Back)
	}
}

func TestAReturningFleetThatFillsTheNetworkCostsNoShardItsLeader(t *testing.T) {
	const appliances = 600
	c := newRoomyCluster(t)
	first := c.a.replica().Term
	deposed := func() bool {
		return slices.ContainsFunc(c.a.status().GetReplicas(), func(r *pb.ReplicaStatus) bool {
			return r.Shard == 1 && (!r.Leader || r.Term > first)
		})
	}
	c.shareNetwork(1000)
	c.RunFor(patience)
	must.Equal(t, deposed(), false) // The network is wide enough for the cluster itself.
	for i := range appliances {
		name := fmt.Sprint("appliance-", i)
		k := c.newClientAs(pki.Identity{Role: pki.Client, Name: name, Write: []string{name}})
		k.process.Go(func() { _, _ = k.Put(k.process.Context(), name, nil) })
		c.RunFor(time.Millisecond)
	}
	var broken error
	for began := c.Now(); broken == nil && c.Now()-began < 3*patience; c.RunFor(10 * moment) {
		if deposed() {
			broken = fmt.Errorf("the shard had lost its leader after %v", c.Now()-began)
		}
	}
	known.Issue(t, "returning-fleet-fills-the-network", broken)
}
