package rescue

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// newSurvivingLogs starts on a shard's logs after an entry, with the promises that its members have anchored. Those tell what a disk
// that is lost or has been put back once had. The anchors show them to the first admin, and a stale replica shows its own to any.
func (a *Admin) newSurvivingLogs(ctx context.Context, m *pb.ClusterMap, shard uint32, copies []offer, after uint64) *replica.SurvivingLogs {
	if a.anchored == nil {
		a.anchored = a.readAnchors(ctx, m)
	}
	logs := replica.NewSurvivingLogs(after)
	for _, node := range m.Nodes {
		logs.AddAnchored(promiseIn(a.anchored[node.Name], shard))
	}
	for _, o := range copies {
		logs.AddAnchored(o.Unkept)
	}
	return logs
}

// anchorsVouchFor reports whether a salvage has seen the last promise of each of a shard's members.
func (a *Admin) anchorsVouchFor(shard *pb.ShardInfo) bool {
	return len(shard.Members) > 0 && !slices.ContainsFunc(shard.Members, func(m *pb.Member) bool { return !a.vouched[m.Node] })
}

// promiseIn returns a record's promise for a shard. Either may be nil.
func promiseIn(record *pb.Record, shard uint32) *pb.Promise {
	for _, promise := range record.GetPromises() {
		if promise.Shard == shard {
			return promise
		}
	}
	return nil
}

// readAnchors returns the newest record of each node, by its name, among the anchors that answer. It notes the nodes that they vouch for.
func (a *Admin) readAnchors(ctx context.Context, m *pb.ClusterMap) map[string]*pb.Record {
	caller, newest := a.anchors(), map[string]*pb.Record{}
	caller.Timeout = dialTimeout*a.election + a.dialer.Allowance()
	reports, _ := caller.InspectAll(ctx, m.Anchors) // A salvage does without the anchors that are gone.
	a.Progress("the anchors have been asked what the nodes had promised")
	a.vouched = map[uint32]bool{}
	for _, node := range m.Nodes {
		warm := 0
		for i, report := range reports {
			if isWarm(report) && slices.Contains(node.Anchors, m.Anchors[i].Name) {
				warm++
			}
		}
		a.vouched[node.Id] = warm > len(node.Anchors)/2
	}
	for _, report := range reports {
		for _, node := range report.GetNodes() {
			if node.Record.GetVersion().Compare(newest[node.Name].GetVersion()) > 0 {
				newest[node.Name] = node.Record
			}
		}
	}
	return newest
}
