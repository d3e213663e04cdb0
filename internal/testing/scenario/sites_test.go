package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// newThreeSites has the sites a, b and c, each with its node and a third of the anchors. The leaders are in a.
// If there are more than nine anchors, the rest are a's own set.
// The round trips are from a to b, from a to c, and from b to c.
func newThreeSites(t *testing.T, anchors int, ab, ac, bc time.Duration) *cluster {
	c := newRoomyCluster(t, func(m *pb.ClusterMap) {
		var names []string
		m.Anchors = nil
		for i := range anchors {
			names = append(names, fmt.Sprint("anchor-", i+1))
			m.Anchors = append(m.Anchors, &pb.AnchorInfo{Name: names[i], Address: names[i], Zone: m.Nodes[i%3].Name})
		}
		for _, n := range m.Nodes {
			n.Zone, n.Anchors = n.Name, names[:min(anchors, 9)]
		}
		if anchors > 9 {
			m.Nodes[0].Anchors = names[9:]
		}
		m.Shards, m.Settings.LeaderZone = control.Place(m.Nodes, 3, 3), "a"
		control.PlaceLeaders(m)
	})
	for _, servers := range [][]*server{c.nodes, c.anchors} {
		for i, s := range servers {
			s.Site = c.nodes[i%3].Name
		}
	}
	c.SetRoundTrip("a", "b", ab)
	c.SetRoundTrip("a", "c", ac)
	c.SetRoundTrip("b", "c", bc)
	each(c.nodes, (*server).restart)
	c.RunFor(3 * time.Second)
	c.awaitAllLedBy(c.a)
	return c
}

func (c *cluster) awaitAllLedBy(s *server) {
	c.t.Helper()
	must.Equal(c.t, c.eventually(s.leadsAll), true)
}

func (s *server) leadsAll() bool {
	replicas := s.status().GetReplicas()
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(r *pb.ReplicaStatus) bool { return !r.Leader })
}

func (c *cluster) inSite(site string) []*server {
	return slices.DeleteFunc(c.servers(), func(s *server) bool { return s.Site != site })
}

// cutOff makes a site fall silent, as when its power or its fibre fails.
func (c *cluster) cutOff(site string) {
	each(c.inSite(site), func(s *server) { s.process.Pause() })
}

// timeCalls has some clients in the leaders' site repeat a call for a while, and returns how long nine in ten of those took at most.
func (c *cluster) timeCalls(clients int, call func(*client, *ledgerlock.Session, string) error) time.Duration {
	var took []time.Duration
	from := c.Now() + 500*time.Millisecond
	for i := range clients {
		name := fmt.Sprint("caller-", i)
		k := c.newClientOf([]string{"a"}, pki.Identity{Role: pki.Client, Name: name, Write: []string{name}}, c.NewDisk("state"))
		k.Site = "a"
		defer k.process.Kill()
		k.process.Go(func() {
			session, err := k.Open(k.process.Context(), name)
			for err == nil {
				k.process.NewSignal().Wait(k.process.Context(), c.Between(time.Millisecond, 80*time.Millisecond))
				began := c.Now()
				if err = call(k, session, name); err == nil && began > from {
					took = append(took, c.Now()-began)
				}
			}
		})
	}
	c.RunFor(2 * time.Second)
	if len(took) < 5*clients {
		c.t.Fatalf("%d calls succeeded", len(took))
	}
	slices.Sort(took)
	c.t.Log("median", took[len(took)/2], "nine in ten", took[len(took)*9/10], "worst", took[len(took)-1])
	return took[len(took)*9/10]
}

func TestACallFromTheLeadersSiteTakesOneRoundTripBetweenSites(t *testing.T) {
	const trip = 40 * time.Millisecond
	for name, call := range map[string]func(*client, *ledgerlock.Session, string) error{
		"commit": func(k *client, s *ledgerlock.Session, _ string) error {
			_, err := s.Commit(k.process.Context(), s.Head(), []byte("contents"))
			return err
		},
		"read": func(k *client, _ *ledgerlock.Session, object string) error {
			_, err := k.Head(k.process.Context(), object)
			return err
		},
	} {
		for _, size := range []struct{ anchors, clients int }{{9, 1}, {3, 16}, {9, 16}, {12, 1}} {
			t.Run(fmt.Sprintf("%s %+v", name, size), func(t *testing.T) {
				c := newThreeSites(t, size.anchors, trip, trip, trip)
				must.Equal(t, tookOver(trip*4/3, c.timeCalls(size.clients, call)), nil)
			})
		}
	}
}

func TestNineAnchorsOutliveASiteAndThenAnyRestart(t *testing.T) {
	const bound = 5 * time.Second
	for _, site := range []string{"a", "c"} {
		t.Run(site, func(t *testing.T) {
			c := newThreeSites(t, 9, 10*time.Millisecond, 12*time.Millisecond, 8*time.Millisecond)
			l := c.startTimedLoad(6, 200*time.Millisecond)
			c.cutOff(site)
			must.Equal(t, tookOver(bound, l.worstEndedOver(bound)), nil)
			c.anchors[1].losePower()
			must.Equal(t, tookOver(4*moment, l.worstEndedOver(time.Second)), nil)
			c.b.losePower()
			must.Equal(t, tookOver(bound, l.worstEndedOver(bound)), nil)
			c.anchors[4].kill() // The anchor that rebooted is needed now.
			must.Equal(t, tookOver(4*moment, l.worstEndedOver(time.Second)), nil)
		})
	}
}

// worstEndedOver is worstOver for commits that take several round trips.
func (l *timedLoad) worstEndedOver(d time.Duration) time.Duration {
	first := len(l.took)
	l.cluster.RunFor(d)
	last := len(l.took)
	l.cluster.RunFor(4 * moment)
	worst := slices.Max(l.took[first:last])
	if slices.Contains(l.took[:first], patience) {
		return patience
	}
	l.cluster.t.Log("the slowest commit took", worst)
	return worst
}

func TestLeadersFollowTheLeaderZone(t *testing.T) {
	c := newThreeSites(t, 3, 10*time.Millisecond, 12*time.Millisecond, 8*time.Millisecond)
	must.Equal(t, c.change(&pb.MapChange{LeaderZone: new("c")}) != nil, true)
	c.awaitAllLedBy(c.c)
	each(c.inSite("c"), (*server).kill)
	c.fill(1, 1)
	must.Equal(t, c.change(&pb.MapChange{LeaderZone: new("b")}) != nil, true)
	c.awaitAllLedBy(c.b)
}

func TestADistantSiteIsNotSlowButASlowMachineThereIs(t *testing.T) {
	c := newThreeSites(t, 9, 60*time.Millisecond, 60*time.Millisecond, time.Millisecond)
	c.startTimedLoad(3, 80*time.Millisecond)
	c.RunFor(4 * time.Second)
	slow := func() (names []string) {
		for _, s := range c.nodes {
			if s.status().Slowness != nil {
				names = append(names, s.Name)
			}
		}
		for _, a := range c.b.status().Anchors {
			if a.Slowness != nil {
				names = append(names, a.Name)
			}
		}
		return names
	}
	must.Equal(t, fmt.Sprint(slow()), "[]")
	must.Equal(t, c.a.leadsAll(), true)

	c.a.Delay, c.anchors[0].Delay = 100*time.Millisecond, 100*time.Millisecond
	c.RunFor(25 * time.Second) // By now any round trip that was measured before has been forgotten.
	must.Equal(t, fmt.Sprint(slow()), "[a anchor-1]")
	must.Equal(t, c.a.leads(), false)
}

func TestAClientOfSeveralLeadersSoonMovesIntoTheirZone(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = control.Place(m.Nodes, 2, 3)
		m.Shards[1].Members, m.Shards[2].Members = m.Shards[2].Members, m.Shards[1].Members // The scripts look for a at the last.
		m.Nodes[0].Zone, m.Nodes[1].Zone, m.Nodes[2].Zone, m.Settings.LeaderZone = "near", "near", "far", "near"
	})
	k := c.newLoggedClient(c.NewDisk("state"), "c")
	for i := range 5 {
		must.Equal(t, k.nodes() == "c", i > 0)
		k.reads(objectIn(c.layout.Shards[2-i%2]), 1, time.Second)
	}
	must.Equal(t, k.nodes(), "a")
	for i := range 40 {
		k.reads(objectIn(c.layout.Shards[2-i%2]), 1, 3*time.Second)
	}
	must.Equal(t, k.dialed(), "c a")
}
