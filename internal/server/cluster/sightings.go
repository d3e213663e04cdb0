package cluster

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// SightingsAt asks a node about its agents, through others if need be. It returns nil if no answer comes in time.
func (c *Cluster) SightingsAt(node uint32, call *pb.SightingsCall) *pb.Sightings {
	p := c.member(node)
	if p == nil {
		return nil
	}
	return p.askAnyWay(c.Runtime.Elapsed()+5*c.Timeout(), call).NodeStatus.GetSightings()
}
