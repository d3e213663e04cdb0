package cluster

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A node that has just returned answers, but counts for no majority until it has the entries that it missed.
// If another stopped then, as in a rolling restart, their groups would stall. So a node that is asked to stop waits for that.
// It does not wait for a node that is down, or for a group that has no leader, since staying would not help those.

const (
	// maxPeerWait leaves the clients their time to move, within what the service's unit allows for a stop.
	maxPeerWait = 10 * time.Second
	// entriesUnderWay is how many entries a peer may lack, and still count as caught up.
	entriesUnderWay = 16
)

// AwaitPeers returns once this node's groups can commit without it, or can't be helped by its waiting.
func (c *Cluster) AwaitPeers(hasLeader func(group uint32) bool) {
	for began := c.Runtime.Elapsed(); ; {
		m, own := c.Map(), c.local.Status() // This comes first, so a peer that keeps up has all that it shows.
		statuses := c.statusesOfLive(m.GroupMates(c.ID))
		i := slices.IndexFunc(own.Replicas, func(r *pb.ReplicaStatus) bool {
			return r.Joined && hasLeader(r.Shard) && awaitsPeer(m.Shard(r.Shard), c.ID, r.Applied, statuses)
		})
		if i < 0 {
			return
		}
		if c.Runtime.Elapsed()-began > maxPeerWait {
			c.Logger.Warn("stopping, though a shard will have no majority until another node has caught up", "shard", own.Replicas[i].Shard)
			return
		}
		if !c.Sleep(c.Election / 3) {
			return
		}
	}
}

// statusesOfLive asks those of some nodes that have lately reported. It leaves out those that don't answer.
func (c *Cluster) statusesOfLive(nodes []uint32) []*pb.NodeStatus {
	statuses, asking := make([]*pb.NodeStatus, len(nodes)), host.NewGroup(c.Runtime)
	for i, id := range nodes {
		if _, live := c.Health.Of(id, c.Runtime.Elapsed()); live {
			asking.Go(func() { statuses[i] = c.StatusOf(id, 2*c.Timeout()) })
		}
	}
	asking.Wait()
	return slices.DeleteFunc(statuses, func(s *pb.NodeStatus) bool { return s == nil })
}

// awaitsPeer reports whether a group has a majority that answers without one node, but none that has the entries up to an index.
func awaitsPeer(group *pb.ShardInfo, without uint32, index uint64, statuses []*pb.NodeStatus) bool {
	var voters, answering, caughtUp int
	for _, member := range group.GetMembers() {
		if member.Joining {
			continue
		}
		voters++
		if status := pb.ByID(statuses, member.Node); status != nil && member.Node != without {
			answering++
			if slices.ContainsFunc(status.Replicas, func(r *pb.ReplicaStatus) bool {
				return r.Shard == group.Id && r.Joined && r.Last+entriesUnderWay >= index
			}) {
				caughtUp++
			}
		}
	}
	return 2*answering > voters && 2*caughtUp <= voters
}
