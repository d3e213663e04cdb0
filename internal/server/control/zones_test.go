package control_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestLeadersAreSpreadEvenlyOverTheLeaderZone(t *testing.T) {
	c := newCluster(12, 48, 3)
	c.Values = pb.FirstValues()
	mustLeadIn := func(zone string, most float64) {
		t.Helper()
		c.converge(t)
		c.mustSpanZones(t)
		for _, s := range c.Shards {
			must.Equal(t, zone == "" || c.Node(s.Members[0].Node).Zone == zone, true)
		}
		if _, leads := c.heaviest(); leads > most {
			t.Errorf("a node leads %.2f times a fair share", leads)
		}
	}
	must.Do(c.change(&pb.MapChange{LeaderZone: new("1")}))
	mustLeadIn("1", 3.01)
	must.Equal(t, c.copies, 0)
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(13, 3), RemoveNode: "node-1"}))
	mustLeadIn("1", 3.3)
	must.Do(c.change(&pb.MapChange{LeaderZone: new("")}))
	mustLeadIn("", 1.3)
}

func TestANewClusterStartsWithItsLeadersInTheLeaderZone(t *testing.T) {
	for _, zones := range []int{1, 2, 3, 4} {
		c := newCluster(8, 20, zones)
		c.Settings.LeaderZone = "0"
		control.PlaceLeaders(c.ClusterMap)
		must.Equal(t, c.plan(), nil)
		for _, s := range c.Shards {
			for _, m := range s.Members {
				must.Equal(t, c.InLeaderZone(m.Node) && !c.InLeaderZone(s.Members[0].Node), false)
			}
		}
	}
}

// A replica of the previous release ignores these fields, and both must apply the entry alike.
func TestZonesDoNotChangeBeforeTheUpgradeIsFinished(t *testing.T) {
	c := newCluster(3, 3, 3)
	before := c.ClusterMap
	must.Do(c.change(&pb.MapChange{LeaderZone: new("1"), Zones: []*pb.MapChange_Zone{{Name: "anchor", Zone: "1"}, {Name: "nobody"}}}))
	must.Equal(t, c.ClusterMap, before)
}
