package control

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The leader zone acts only through each group's preferred leader. So it never stands in the way of an election.

// setZones puts machines in zones, and changes the leader zone. Below their level the fields are ignored, as a replica of that level ignores them.
func (d draft) setZones(c *pb.MapChange) error {
	if d.LevelInUse() < pb.Level2 {
		return nil
	}
	for _, z := range c.Zones {
		if n := d.NodeNamed(z.Name); n != nil {
			n.Zone = z.Zone
		} else if a := d.Anchor(z.Name); a != nil {
			a.Zone = z.Zone
		} else {
			return fmt.Errorf("the cluster has no node or anchor %q", z.Name)
		}
	}
	if c.LeaderZone == nil {
		return nil
	}
	zone := *c.LeaderZone
	if zone != "" && !slices.ContainsFunc(d.Nodes, func(n *pb.NodeInfo) bool { return n.Zone == zone }) {
		return fmt.Errorf("no node is in the zone %q", zone)
	}
	d.Settings.LeaderZone = zone
	return nil
}

// PlaceLeaders makes on paper the changes that bring a new cluster's leaders to its leader zone.
func PlaceLeaders(m *pb.ClusterMap) {
	if zone := m.Settings.LeaderZone; zone != "" {
		m.Shards = balanced(&pb.ClusterMap{Nodes: m.Nodes, Shards: m.Shards, Settings: &pb.Settings{LeaderZone: zone}})
	}
}

// gatherLeaders has each group prefer a member in the leader zone: the one whose node leads least.
func (p *planner) gatherLeaders() {
	for _, s := range p.Shards {
		if p.full() || p.InLeaderZone(s.Members[0].Node) || !s.Settled() || p.pinned[s.Id] {
			continue
		}
		best := 0
		for i, m := range s.Members {
			n := p.nodes[m.Node]
			if p.InLeaderZone(n.Id) && n.health == Alive && !n.Leaving && (best == 0 || n.leads < p.nodes[s.Members[best].Node].leads) {
				best = i
			}
		}
		if best != 0 {
			p.edit(s, func() { s.Members[0], s.Members[best] = s.Members[best], s.Members[0] })
		}
	}
}

// mayPassLead reports whether a group's lead may go to a node, which it may not if that takes it out of the leader zone.
func (p *planner) mayPassLead(s *pb.ShardInfo, to uint32) bool {
	return p.InLeaderZone(to) || !p.InLeaderZone(s.Members[0].Node)
}
