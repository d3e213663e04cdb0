package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// In these tests the clients' profiles name a, b and c, and the cluster ends up on d, e and f.

func newChangingCluster(t *testing.T) *cluster {
	return newCluster(t, func(m *pb.ClusterMap) { m.Settings.Replicas = 3 })
}

// change returns the map after a change, which may be nil, or nil if no node has made it.
func (c *cluster) change(change *pb.MapChange) *pb.ClusterMap {
	for _, s := range c.nodes {
		if reply := c.send(adminID, s, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}}).wait(); reply.GetControl() != nil && reply.Status == pb.Reply_OK {
			return reply.Control.Map
		}
	}
	return nil
}

func (c *cluster) addNode(name string) *server {
	c.t.Helper()
	id := pki.Identity{Role: pki.Node, Name: name}
	c.NewMachine("registrar").Do(id, patience, func(p *machine.Process) {
		must.Do(anchor.Introduce(p.Context(), anchor.SetConfig{Runtime: p, Network: p, Anchors: c.layout.Anchors, Budget: 1, Timeout: time.Second}))
	})
	var m *pb.ClusterMap
	must.Equal(c.t, c.eventually(func() bool {
		m = c.change(&pb.MapChange{AddNode: &pb.NodeInfo{Name: name, Address: name, Anchors: c.layout.Nodes[0].Anchors}})
		return m != nil
	}), true)
	c.layout = m
	s := c.newServer(id, c.nodeMain(c.layout, m.NodeNamed(name)))
	c.nodes = append(c.nodes, s)
	s.start()
	return s
}

// replaceNode returns the new node, once the old one is out of the cluster and switched off.
func (c *cluster) replaceNode(old *server, name string) *server {
	c.t.Helper()
	s := c.addNode(name)
	c.removeNode(old)
	return s
}

func (c *cluster) removeNode(old *server) {
	c.t.Helper()
	must.Equal(c.t, c.eventually(func() bool {
		m := c.change(&pb.MapChange{RemoveNode: old.Name})
		return m.Removed(old.Name) && control.Balanced(m)
	}), true)
	c.RunFor(time.Second)
	old.kill()
}

// clientOf returns a client that has committed a version through one node.
func (c *cluster) clientOf(s *server, version string) *client {
	c.t.Helper()
	k := c.newClient()
	var heals []func()
	for _, other := range c.nodes {
		if other != s {
			heals = append(heals, c.Part(k.Machine, other.Machine))
		}
	}
	c.ends(k.put(version), version)
	for _, heal := range heals {
		heal()
	}
	return k
}

func (k *client) restart() *client {
	k.cluster.RunFor(time.Second)
	k.process.Kill()
	return k.cluster.newClientOn(applianceID, k.disk)
}

// The leader keeps only a moment's worth of its log, so the new replica was behind it again after every copy.
func TestMoveEndsWhileTheLogOutrunsTheNewReplica(t *testing.T) {
	c := newChangingCluster(t)
	k := c.clientOf(c.a, "v1")
	k.process.Go(func() {
		for k.process.Context().Err() == nil {
			_, _ = k.Head(k.process.Context(), object)
		}
	})
	c.replaceNode(c.a, "d")
}

// It talks only to the leader, so it doesn't miss its first node, and no node that it hears from is ever removed.
func TestBusyClientOutlivesItsLeader(t *testing.T) {
	c := newChangingCluster(t)
	k := c.clientOf(c.b, "v1")
	busy := true
	k.process.Go(func() {
		for busy && host.Sleep(k.process.Context(), k.process, 25*time.Millisecond) {
			_, _ = k.Head(k.process.Context(), object)
		}
	})
	d := c.replaceNode(c.a, "d")
	c.b.kill()
	c.replaceNode(c.b, "e")
	c.replaceNode(c.c, "f")
	busy = false
	d.kill()
	c.ends(k.put("v2"), "v2")
}

func TestIdleClientHearsOfNewNodes(t *testing.T) {
	c := newChangingCluster(t).overTLS()
	k := c.clientOf(c.c, "v1")
	c.replaceNode(c.a, "d")
	c.replaceNode(c.b, "e")
	c.c.kill()
	c.replaceNode(c.c, "f")
	c.ends(k.put("v2"), "v2")
}

// The nodes are added and removed as the commands do that.
func TestAnIdleClientWithoutAConnectionHearsOfNewNodes(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := newChangingCluster(t)
			k := c.newUnticketed()
			k.Delay = delay
			k.commitNext()
			c.RunFor(3 * time.Second)
			must.Equal(t, k.connections(), 0)
			now := func() time.Time { return machine.Epoch.Add(c.Now()) }
			for i, old := range []*server{c.a, c.b, c.c} {
				note := deploy.NoteNewcomer(c.change(nil), now())
				c.addNode("def"[i : i+1])
				m := c.change(&pb.MapChange{Values: []*pb.Value{note}})
				wait := deploy.MustStay(m, m.NodeNamed(old.Name).Id, now())
				must.Equal(t, wait > 0, old == c.c)
				c.RunFor(wait)
				c.removeNode(old)
			}
			k.commitNext()
		})
	}
}

func TestIdleClientReplacesALostConnection(t *testing.T) {
	c := newChangingCluster(t).overTLS()
	k := c.clientOf(c.a, "v1")
	c.a.restart()
	c.RunFor(10 * time.Minute)
	c.replaceNode(c.a, "d")
	c.replaceNode(c.b, "e")
	c.replaceNode(c.c, "f")
	c.ends(k.put("v2"), "v2")
}

func TestRestartedClientRemembersNewNodes(t *testing.T) {
	c := newChangingCluster(t)
	k := c.clientOf(c.c, "v1")
	c.replaceNode(c.a, "d")
	k = k.restart() // and makes no call, as if it were switched off
	c.replaceNode(c.b, "e")
	c.replaceNode(c.c, "f")
	get(k, func(ctx context.Context) (ledgerlock.ID, error) { return k.NewID(ctx) }) // which has no other use for the disk
	c.ends(k.put("v2"), "v2")
}

// The wiped node has the map of its first day, and can't get a newer one.
func TestOldMapDoesNotMisleadAClient(t *testing.T) {
	c := newChangingCluster(t).overTLS()
	k := c.clientOf(c.c, "v1")
	d := c.replaceNode(c.a, "d")
	e := c.replaceNode(c.b, "e")
	f := c.replaceNode(c.c, "f")
	e.part(d, f)
	e.restore(c.empty())
	heal := c.Part(k.Machine, d.Machine, f.Machine)
	c.ends(k.put("v2"), "unknown")
	heal()
	c.Part(k.Machine, d.Machine)
	c.ends(k.put("v2"), "v2")
}

// It never hears that it was removed, since it knows of no node that is left. So it takes every dial.
func TestClientGetsPastARemovedNodeThatWasWiped(t *testing.T) {
	c := newChangingCluster(t)
	k := c.clientOf(c.c, "v1")
	d := c.replaceNode(c.a, "d")
	e := c.replaceNode(c.b, "e")
	f := c.replaceNode(c.c, "f")
	c.a.restore(c.empty())
	for i, only := range []*server{d, e, f} {
		k = k.restart()
		each([]*server{d, e, f}, func(s *server) {
			if s != only {
				c.Part(k.Machine, s.Machine)
			}
		})
		version := "v" + "234"[i:i+1]
		c.ends(k.put(version), version)
	}
}

// checkIn is long enough for a client without a connection to ping its node, and then another.
const checkIn = 35 * time.Second

func TestAnIdleClientWithoutAConnectionOutlivesARestartAndEveryNode(t *testing.T) {
	c := newChangingCluster(t)
	k := c.clientOf(c.a, "v1")
	c.a.restart()
	c.RunFor(10 * time.Minute)
	c.replaceNode(c.a, "d")
	c.RunFor(checkIn)
	c.replaceNode(c.b, "e")
	c.replaceNode(c.c, "f")
	c.ends(k.put("v2"), "v2")
}

func TestOldMapDoesNotMisleadAClientWithoutAConnection(t *testing.T) {
	c := newChangingCluster(t)
	k := c.clientOf(c.c, "v1")
	d := c.replaceNode(c.a, "d")
	e := c.replaceNode(c.b, "e")
	c.RunFor(checkIn)
	f := c.replaceNode(c.c, "f")
	c.RunFor(checkIn)
	e.part(d, f)
	e.restore(c.empty())
	heal := c.Part(k.Machine, d.Machine, f.Machine)
	c.ends(k.put("v2"), "unknown")
	heal()
	c.Part(k.Machine, d.Machine)
	c.ends(k.put("v2"), "v2")
}
