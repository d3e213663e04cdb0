package cluster

import (
	"slices"
	"sync/atomic"
)

// peerMapsTimeout is in election time-outs. A peer that stays off must not keep a node from starting.
const peerMapsTimeout = 4

// CompareMapsWithPeers learns the newest map of the nodes that share a group with this one, as far as they answer in time.
func (c *Cluster) CompareMapsWithPeers() {
	mates := c.Map().GroupMates(c.ID)
	peers := slices.DeleteFunc(slices.Clone(c.members()), func(p *member) bool { return !slices.Contains(mates, p.Id) })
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
