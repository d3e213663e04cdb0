package rescue

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Without the control group, the node that an admin asks may have any old map. That may name a shard whose loss has been
// accepted since, lack one that was split off, and have old retentions and revocations. Every map that a node has is
// committed, so the highest version is the truest.

// withNewestMap returns the cluster as the node with the newest map sees it, given a view in which the control group does not serve.
// It fails if a node has a newer map than any that can be had.
func (a *Admin) withNewestMap(ctx context.Context, v view) (view, error) {
	var failure error
	var failedAt uint64
	for tried := map[uint32]bool{}; ; {
		i := slices.IndexFunc(v.Nodes, func(n *pb.NodeStatus) bool { return !tried[n.Id] && mapVersionOf(n) > v.Map.Version })
		if i < 0 {
			break
		}
		node := v.Nodes[i]
		tried[node.Id] = true
		switch theirs, err := a.lookFrom(ctx, v.Map.Node(node.Id)); {
		case err != nil && mapVersionOf(node) > failedAt:
			failedAt, failure = mapVersionOf(node), fmt.Errorf("%s has a newer map, and does not send it: %w", v.Map.Node(node.Id).GetName(), err)
		case err == nil && theirs.GetMap().GetVersion() > v.Map.Version && theirs.Map.Settings != nil:
			theirs.Map.Readdress(slices.Concat(v.Moved, theirs.Moved))
			theirs.Shards = slices.DeleteFunc(theirs.Shards, func(s *pb.ShardStatus) bool { return s.Id == control.Group }) // It has not confirmed this map.
			v = theirs
		}
	}
	if a.newest.GetVersion() > v.Map.Version {
		v.Map = a.newest
	}
	if a.newest = v.Map; failedAt > v.Map.Version {
		return v, failure
	}
	return v, nil
}

func mapVersionOf(n *pb.NodeStatus) uint64 { return cmp.Or(n.GetKnownMap(), n.MapVersion) }

// unmapped names all that says that the view's map may be too old for a shard's part: the later shards that a disk has, and the later maps
// that anchors know of. Without the control group, any silent node may have such a map. The part names the shard's own by itself.
func (v view) unmapped(shard *pb.ShardInfo) (unread []string) {
	const risk = "in which this shard may have been replaced or split"
	for _, n := range v.Nodes {
		switch name := v.Map.Node(n.Id).GetName(); {
		case v.shard(control.Group).GetServing() || name == "":
		case n.MapVersion > v.Map.Version:
			unread = append(unread, fmt.Sprintf("version %d of the map, which the anchors of %s know of, and %s. The newest that is left is %d", n.MapVersion, name, risk, v.Map.Version))
		case n.ClockMs == 0 && shard.MemberOn(n.Id) == nil:
			unread = append(unread, fmt.Sprintf("%s, which does not answer, and may have a newer map, %s", name, risk))
		}
		if n.UnmappedShard >= control.NextShard(v.Map) {
			unread = append(unread, fmt.Sprintf("shard %d on %s, which no map that is left names. It may have replaced this shard, or been split from it",
				n.UnmappedShard, v.Map.Node(n.Id).GetName()))
		}
	}
	return unread
}
