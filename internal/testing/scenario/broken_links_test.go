package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// brokenLink is one way to break the link from one machine to another.
type brokenLink struct {
	name   string
	do     func(c *cluster, from, to *machine.Machine) (heal func())
	oneWay bool // The other machine's connections still work.
}

var brokenLinks = []brokenLink{
	{"cut", func(c *cluster, from, to *machine.Machine) func() { return c.Part(from, to) }, false},
	{"one-way cut", (*cluster).Cut, false},
	{"blocked port", (*cluster).BlockPort, true},
	{"blocked dials", (*cluster).BlockDials, true},
	{"low MTU", func(c *cluster, from, to *machine.Machine) func() { return c.DropLarge(from, to, 1200) }, false},
	{"no jumbo frames", func(c *cluster, from, to *machine.Machine) func() { return c.DropLarge(from, to, 4000) }, false},
}

var largeContents = strings.Repeat("x", 100<<10)

// withNodeD adds a node that has no replica.
func withNodeD(m *pb.ClusterMap) {
	m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
}

// newConfinedClient returns a client that can reach only one node.
func (c *cluster) newConfinedClient(id pki.Identity, to *server) *client {
	k := c.newClientOf([]string{to.Name}, id, c.NewDisk("state"))
	for _, other := range c.nodes {
		if other != to {
			c.Part(k.Machine, other.Machine)
		}
	}
	get(k, k.NewID)
	return k
}

// writesAndReads commits small and large contents as the first two versions, and reads those back. Each call has a limit.
func (c *cluster) writesAndReads(k *client, limit time.Duration) {
	c.t.Helper()
	timed := func(what string, call func()) {
		began := c.Now()
		if call(); c.Now()-began > limit {
			c.t.Errorf("the %s took %v", what, c.Now()-began)
		}
	}
	timed("small commit", func() { c.ends(k.put("small"), "v1") })
	timed("large commit", func() { c.ends(k.put(largeContents), "v2") })
	timed("large read", func() {
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, object) })
		must.Equal(c.t, string(value.Contents) == largeContents, true)
	})
}

func (c *cluster) callsGoRoundABrokenLink(link brokenLink, through *server, outward bool) {
	k := c.newConfinedClient(applianceID, through)
	if outward {
		link.do(c, through.Machine, c.a.Machine)
	} else {
		link.do(c, c.a.Machine, through.Machine)
	}
	c.writesAndReads(k, 3*time.Second)
}

func TestAFollowerServesItsClientsThoughItsLinkToTheLeaderIsBroken(t *testing.T) {
	for _, link := range brokenLinks {
		for _, outward := range []bool{true, false} {
			t.Run(fmt.Sprint(link.name, " ", outward), func(t *testing.T) {
				c := newCluster(t)
				c.callsGoRoundABrokenLink(link, c.b, outward)
			})
		}
	}
}

func TestANodeWithoutAReplicaServesItsClientsThoughItsLinkToTheLeaderIsBroken(t *testing.T) {
	for _, link := range brokenLinks {
		for _, outward := range []bool{true, false} {
			t.Run(fmt.Sprint(link.name, " ", outward), func(t *testing.T) {
				c := newCluster(t, withNodeD)
				c.callsGoRoundABrokenLink(link, c.nodes[3], outward)
			})
		}
	}
}

// Node b reaches c and d, but c can't dial the leader either.
func TestACallFindsTheOneRelayThatReachesTheLeader(t *testing.T) {
	c := newCluster(t, withNodeD)
	k := c.newConfinedClient(applianceID, c.b)
	c.BlockDials(c.b.Machine, c.a.Machine)
	c.BlockDials(c.c.Machine, c.a.Machine)
	c.writesAndReads(k, 4*time.Second)
}

// Node b still hears the leader, and its Raft links work, but it can make no connection on which to forward a call.
func TestANodeThatHasNoWayToTheLeaderSendsClientsOn(t *testing.T) {
	c := newCluster(t, controlOnA) // As the control group's first leader, node b would have made one already.
	c.BlockDials(c.b.Machine, c.a.Machine)
	c.BlockDials(c.b.Machine, c.c.Machine)
	reply := c.send(applianceID, c.b, readRequest()).wait()
	must.Equal(t, reply.GetStatus(), pb.Reply_UNAVAILABLE)
	must.Equal(t, reply.GetRetryAfterMs(), 0) // A client stays with a node that tells it when to come back.
}

func TestAClientLeavesANodeWhoseLinksToAllOthersAreBroken(t *testing.T) {
	for _, link := range brokenLinks {
		for _, leads := range []bool{true, false} {
			t.Run(fmt.Sprint(link.name, " ", leads), func(t *testing.T) {
				c := newCluster(t)
				node, other := c.a, c.b
				if !leads {
					node, other = c.b, c.a
				}
				k := c.newClientAt(node)
				link.do(c, node.Machine, other.Machine)
				link.do(c, node.Machine, c.c.Machine)
				c.writesAndReads(k, 6*time.Second)
			})
		}
	}
}

func TestAClientLeavesANodeOverAPathThatDropsLargePackets(t *testing.T) {
	for _, outward := range []bool{true, false} {
		c := newCluster(t)
		k := c.newClientAt(c.a)
		if outward {
			c.DropLarge(k.Machine, c.a.Machine, 4000)
		} else {
			c.DropLarge(c.a.Machine, k.Machine, 4000)
		}
		c.writesAndReads(k, 3*time.Second)
	}
}

// As a follower, node a sends only small frames, and so keeps up.
func TestALeaderWhoseLargePacketsAreLostDoesNotGetItsGroupBack(t *testing.T) {
	c := newCluster(t)
	k := c.newConfinedClient(applianceID, c.b)
	heals := []func(){c.DropLarge(c.a.Machine, c.b.Machine, 4000), c.DropLarge(c.a.Machine, c.c.Machine, 4000)}
	c.writesAndReads(k, 3*time.Second)
	c.RunFor(5 * time.Second)
	term := c.b.replica().Term
	for version := 3; version < 8; version++ {
		c.ends(k.put(largeContents), fmt.Sprint("v", version))
		c.RunFor(2 * time.Second)
	}
	must.Equal(t, c.b.replica().Term, term)
	for _, heal := range heals {
		heal()
	}
	c.awaitLeader(c.a)
}

// statusThrough is the status that one node gives.
func (c *cluster) statusThrough(node *server) *admin.Status {
	k := c.newConfinedClient(adminID, node)
	return get(k, k.Admin().Status)
}

func linksIn(status *admin.Status) string {
	var links []string
	for _, l := range status.BrokenLinks {
		links = append(links, l.From+">"+l.To)
	}
	slices.Sort(links)
	return strings.Join(links, " ")
}

// The cluster is idle, and neither b nor c leads, so nothing but a test would show most of these.
func TestEveryNodeNamesABrokenLinkAtOnce(t *testing.T) {
	for _, link := range brokenLinks {
		t.Run(link.name, func(t *testing.T) {
			c := newCluster(t)
			must.Equal(t, len(c.statusThrough(c.a).Problems()), 0)
			c.RunFor(time.Second)
			heal, want := link.do(c, c.b.Machine, c.c.Machine), map[bool]string{true: "b>c", false: "b>c c>b"}[link.oneWay]
			for _, node := range c.nodes {
				status := c.statusThrough(node)
				must.Equal(t, linksIn(status), want)
				must.Equal(t, status.Healthy(), true)
				must.Equal(t, len(status.Problems()), len(status.BrokenLinks))
			}
			heal()
			c.RunFor(2 * time.Second)
			must.Equal(t, len(c.statusThrough(c.b).Problems()), 0)
		})
	}
}

func TestEveryNodeNamesABrokenLinkToAnAnchor(t *testing.T) {
	for _, link := range brokenLinks[:5] { // Nothing that a node of two groups sends an anchor needs a jumbo frame.
		t.Run(link.name, func(t *testing.T) {
			c := newCluster(t)
			link.do(c, c.b.Machine, c.anchors[0].Machine)
			for _, node := range c.nodes {
				must.Equal(t, linksIn(c.statusThrough(node)), "b>anchor-1")
			}
		})
	}
}

func TestANodeThatNobodyCanDialIsToldFromOneThatIsDown(t *testing.T) {
	c := newCluster(t)
	c.BlockPort(c.a.Machine, c.c.Machine)
	c.BlockPort(c.b.Machine, c.c.Machine)
	must.Equal(t, linksIn(c.statusThrough(c.a)), "a>c b>c")
	c.c.kill()
	c.RunFor(time.Second)
	status := c.statusThrough(c.a)
	must.Equal(t, linksIn(status), "")
	must.Equal(t, strings.HasPrefix(status.Nodes[2].Problem, "unreachable"), true)
}

func TestAWatchHearsOfLargeContentsBesideABrokenLink(t *testing.T) {
	for _, link := range brokenLinks {
		t.Run(link.name, func(t *testing.T) {
			c := newCluster(t, withNodeD)
			d, writer := c.nodes[3], c.newConfinedClient(applianceID, c.a)
			w := c.newConfinedClient(applianceID, d).watch(ledgerlock.Head{})
			c.ends(writer.put("one"), "v1")
			w.hears("one")
			link.do(c, c.a.Machine, d.Machine)
			link.do(c, d.Machine, c.a.Machine)
			c.ends(writer.put(largeContents), "v2")
			began := c.Now()
			heard := c.eventually(func() bool { return slices.Contains(w.told, largeContents) })
			if took := c.Now() - began; !heard || took > 5*time.Second {
				t.Errorf("after %v, the watch has heard of the version: %v (%v)", took, heard, w.err)
			}
		})
	}
}

// A busy client dials the leader's node, or moves there, and small packets let it do that again and again.
func TestABusyClientSeldomTriesAgainAPathThatDropsLargePackets(t *testing.T) {
	for _, outward := range []bool{true, false} {
		c := newCluster(t)
		k := c.newClientAt(c.b)
		if outward {
			c.DropLarge(k.Machine, c.a.Machine, 4000)
		} else {
			c.DropLarge(c.a.Machine, k.Machine, 4000)
		}
		var stalled, longest time.Duration
		for version := 1; c.Now() < time.Minute; version++ {
			began := c.Now()
			c.ends(k.put(largeContents[:20<<10]), fmt.Sprint("v", version))
			get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, object) })
			if took := c.Now() - began; took > 200*time.Millisecond {
				stalled, longest = stalled+took, max(longest, took)
			}
			c.RunFor(80 * time.Millisecond)
		}
		if stalled > 10*time.Second || longest > 4*time.Second {
			t.Errorf("in a minute its calls have stalled for %v, and one for %v", stalled, longest)
		}
	}
}
