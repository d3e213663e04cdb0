package cluster

import (
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// peerMapsTimeout is in election time-outs. A peer that stays off must not keep a node from starting.
const peerMapsTimeout = 4

// CompareMapsWithPeers learns the newest map of the nodes that share a group with this one, as far as they answer in time.
func (c *Cluster) CompareMapsWithPeers() {
	m := c.Map()
	peers := slices.DeleteFunc(slices.Clone(c.members()), func(p *member) bool {
		return p.Id == c.ID || !slices.ContainsFunc(m.Shards, func(s *pb.ShardInfo) bool { return s.MemberOn(c.ID) != nil && s.MemberOn(p.Id) != nil })
	})
	var ended atomic.Int32
	all := c.Runtime.NewSignal()
	for _, p := range peers {
		c.Goroutines.Go(func() {
			if p.exchangeMaps(func() bool { return false }); int(ended.Add(1)) == len(peers) {
				all.Notify()
			}
		})
	}
	if len(peers) > 0 {
		all.Wait(c.Ctx, peerMapsTimeout*c.Election)
	}
}
