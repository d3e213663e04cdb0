package admin

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// CheckStores is Status, after every replica has read all of its store, which also starts the repair of any damage.
// If that status has no problems, no one node has the last intact copy of anything. If ctx ends first, it names the replicas that are not done.
func (c *Client) CheckStores(ctx context.Context) (last *Status, _ error) {
	check := host.Random() | 1
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		m, err := manage.TestedStatus(ctx, c.pool, check)
		if err != nil && (last == nil || ctx.Err() == nil) {
			return nil, err
		} else if err != nil {
			return last, nil
		}
		if last = c.statusOf(m); !last.markUnread(m, check) || !host.Sleep(ctx, c.rt, pause) {
			return last, nil
		}
	}
}

// markUnread reports whether any replica that is in its group has yet to finish a check.
func (s *Status) markUnread(m *pb.ClusterStatus, check uint64) (found bool) {
	for _, shard := range s.Shards {
		for i := range shard.Replicas {
			r := &shard.Replicas[i]
			node := pb.ByID(m.Nodes, m.Map.NodeNamed(r.Node).GetId())
			r.Unread = r.Joined && !slices.ContainsFunc(node.Replicas, func(reported *pb.ReplicaStatus) bool {
				return reported.Shard == shard.ID && slices.Contains(reported.Store.GetChecks(), check)
			})
			found = found || r.Unread
		}
	}
	return found
}
