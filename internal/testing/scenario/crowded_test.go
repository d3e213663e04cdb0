package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestSlowNodeKeepsItsClientsWhileItsPeersAreCrowded(t *testing.T) {
	c := newRoomyCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "c")
	k.reads(object, 1, 0)
	c.a.HandshakeQueue, c.b.HandshakeQueue = 5*time.Second, 5*time.Second
	c.c.Delay = 100 * time.Millisecond
	c.RunFor(10 * time.Second)
	must.Equal(t, c.c.status().GetSlowness().GetCause(), pb.Slowness_NETWORK)
	must.Equal(t, len(k.addresses), 1)
	c.a.HandshakeQueue, c.b.HandshakeQueue = 0, 0
	// It keeps its clients for 16 election time-outs after a crowd. The news, its next look and the move may each take one more.
	c.RunFor((16 + 3) * time.Duration(c.layout.Settings.ElectionTimeoutMs) * time.Millisecond)
	must.Equal(t, len(k.addresses) > 1, true)
}

func TestNodeThatSendsItsClientsAwayIsRefilledOnlyOnce(t *testing.T) {
	c := newRoomyCluster(t)
	var crowd []*dialLog
	for range 60 {
		crowd = append(crowd, c.newLoggedClient(c.NewDisk("state"), "a", "b", "c"))
		crowd[len(crowd)-1].reads(object, 1, 0)
	}
	for _, refilled := range []bool{true, false} {
		c.c.Delay = 100 * time.Millisecond
		c.RunFor(time.Minute)
		c.c.mend()
		for _, k := range crowd {
			k.addresses = nil
		}
		must.Equal(t, c.RunUntil(2*time.Minute, func() bool { c.RunFor(time.Second); return c.c.status().GetSlowness() == nil }), true)
		c.RunFor(10 * time.Second)
		must.Equal(t, slices.ContainsFunc(crowd, func(k *dialLog) bool { return slices.Contains(k.addresses, "c") }), refilled)
	}
}

func TestStatusComesInTheTimeAskedForAlthoughTimeOutsAreStretched(t *testing.T) {
	c := newRoomyCluster(t)
	each(c.nodes, func(s *server) { s.Delay = 300 * time.Millisecond })
	c.RunFor(20 * time.Second)
	dialedAt := c.Now()
	c.OnConnect = func(p *machine.Pipe) {
		if p.From == c.a.process && p.To == c.c.process {
			dialedAt = c.Now()
		}
	}
	// A test of the link that was under way already could end in time.
	must.Equal(t, c.RunUntil(time.Minute, func() bool { return c.Now()-dialedAt > 3*time.Second }), true)
	c.c.process.Pause()
	began := c.Now()
	call := &pb.ClusterStatusCall{TestLinks: true, WithinMs: 4000}
	status := c.send(adminID, c.a, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: call}}).wait().GetClusterStatus()
	if took := c.Now() - began; took > 7*time.Second || len(status.GetNodes()) != 3 {
		t.Fatalf("after %v the status has %d nodes", took, len(status.GetNodes()))
	}
	must.Equal(t, len(status.Nodes[0].Replicas) > 0, true)
	must.Equal(t, status.Nodes[0].Problem, "it has not tested its links in time")
}

func TestClientStaysAtARefusingNodeForAsLongAsItHadQueued(t *testing.T) {
	const queue = 3 * time.Second
	c := newRoomyCluster(t)
	c.c.HandshakeQueue = queue
	c.c.part(c.a, c.b)
	k := c.newLoggedClient(c.NewDisk("state"), "c")
	put := k.put("v1")
	c.RunFor(2*queue - moment)
	must.Equal(t, len(k.addresses), 1)
	c.ends(put, "v1")
}
