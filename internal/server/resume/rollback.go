package resume

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An entry is committed only once the anchors of most of its shard's nodes have it. And a node joins only once most of its
// anchors have its claim. So a node or a client that knows of more than the anchors do proves that those have gone back.
// The test is exact while nothing serves, because no index has been used again.

// anchored is the most that any anchor knows.
type anchored struct {
	nodes  map[string]*pb.AnchorState_Node // These have the highest claim, and the newest record.
	shards map[uint32]uint64               // This is the last index in any of those records.
	// unknown are the nodes of the sets in which too few anchors answer, so that they may have anchored more.
	unknown    map[string]bool
	mapVersion uint64
	nextShard  uint32 // This is above the ID of every shard in the records.
}

func (v *survey) anchored() anchored {
	all := anchored{nodes: map[string]*pb.AnchorState_Node{}, shards: map[uint32]uint64{}, unknown: map[string]bool{}}
	for _, s := range v.sets {
		for _, name := range slices.Concat(s.nodes, v.strangersOf(s)) {
			if all.nodes[name] = new(pb.AnchorState_Node); s.answers() < s.majority() {
				all.unknown[name] = true
			}
		}
		for _, r := range s.reports {
			for _, node := range r.GetNodes() {
				if best := all.nodes[node.Name]; best != nil {
					if best.Claimed = max(best.Claimed, node.Claimed); node.Record.GetVersion().Compare(best.Record.GetVersion()) > 0 {
						best.Record = node.Record
					}
				}
			}
		}
	}
	for _, node := range all.nodes {
		all.mapVersion = max(all.mapVersion, node.Record.GetMapVersion())
		for _, promise := range node.Record.GetPromises() {
			all.shards[promise.Shard], all.nextShard = max(all.shards[promise.Shard], promise.LastIndex), max(all.nextShard, promise.Shard+1)
		}
	}
	return all
}

// reach describes the latest map that this node or any anchor knows of.
func (v *survey) reach(all anchored) *pb.ResumePlan_Reach {
	latest := v.Roster(0)
	for _, name := range slices.Sorted(maps.Keys(all.nodes)) {
		if record := all.nodes[name].Record; record.GetMapVersion() > latest.MapVersion {
			latest = record
		}
	}
	return &pb.ResumePlan_Reach{
		MapVersion: latest.MapVersion, AccessNumber: latest.AccessNumber, AccessHash: latest.AccessHash, LastHeir: latest.LastHeir,
		Partial: len(all.unknown) > 0,
	}
}

// neverServed reports whether nothing shows that any node has joined its anchors.
func (v *survey) neverServed() bool {
	isFirstMap := v.Version == 0 || v.Settings.Provisional
	return isFirstMap && !v.anyAnchor(hasServed) && !slices.ContainsFunc(v.evidence, func(e *pb.NodeEvidence) bool { return e.GetIncarnation() > 0 })
}

// hasServed reports whether an anchor has a record that a node has written.
func hasServed(r *pb.AnchorReport) bool {
	return slices.ContainsFunc(r.GetNodes(), func(n *pb.AnchorState_Node) bool { return n.Record.GetVersion().GetIncarnation() > 0 })
}

// hasCaughtUp reports whether the map shows that a node has served: it was added to a group, and is no longer joining it.
func (v *survey) hasCaughtUp(node uint32) bool {
	return slices.ContainsFunc(v.Shards, func(s *pb.ShardInfo) bool {
		member := s.MemberOn(node)
		isFounder := func(m *pb.Member) bool { return m.Node == node }
		return member != nil && !member.Joining && !member.Leaving && !slices.ContainsFunc(s.AsMade().Members, isFounder)
	})
}

// rollbacks describes what the nodes and their clients know, and the anchors don't. It names each shard once.
func (v *survey) rollbacks(all anchored) (found []string) {
	shards := v.forgottenFounders(all)
	for i, e := range v.evidence {
		name := v.Nodes[i].Name
		if claimed := all.nodes[name].GetClaimed(); e.GetIncarnation() > claimed && !all.unknown[name] {
			found = append(found, fmt.Sprintf("%s has run as incarnation %d, and its anchors know only of %d", name, e.Incarnation, claimed))
		} else if claimed == 0 && !all.unknown[name] && v.hasCaughtUp(v.Nodes[i].Id) {
			found = append(found, name+" has become a voter, and its anchors know nothing of it. They were emptied, or installed again from their first folders")
		}
		for _, l := range e.GetLogs() {
			if shards[l.Shard] == "" && v.isBeyond(all, l.Shard, l.Committed) {
				shards[l.Shard] = fmt.Sprintf("shard %d has gone back: %s knows that entry %d is committed, and the anchors know only of entry %d",
					l.Shard, name, l.Committed, all.shards[l.Shard])
			}
		}
		for _, shown := range e.GetProofs() {
			if finding := v.judgeProof(all, shown); finding != "" {
				shards[shown.Shard] = finding
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		found = append(found, shards[shard])
	}
	return found
}

// forgottenFounders describes each shard that has committed an entry, although the anchors show that most of its founders have never run.
// A shard that began with its parent's log or with a backup proves nothing in that way.
func (v *survey) forgottenFounders(all anchored) map[uint32]string {
	found := map[uint32]string{}
	for _, witness := range v.Nodes {
		for _, promise := range all.nodes[witness.Name].GetRecord().GetPromises() {
			info := v.Shard(promise.Shard)
			if promise.Commit == 0 || info == nil || info.Parent != 0 || info.Loss != nil {
				continue
			}
			var forgotten []string
			founders := info.AsMade().Members
			for _, founder := range founders {
				if n := v.Node(founder.Node); n != nil && all.nodes[n.Name].GetClaimed() == 0 && !all.unknown[n.Name] {
					forgotten = append(forgotten, n.Name)
				}
			}
			if 2*len(forgotten) > len(founders) {
				found[info.Id] = fmt.Sprintf("shard %d has gone back: the anchors of %s know that entry %d is committed, and those of %s know nothing. "+
					"They were emptied, or installed again from their first folders", info.Id, witness.Name, promise.Commit, strings.Join(forgotten, ", "))
			}
		}
	}
	return found
}

// judgeProof says what a client's proof shows, if it shows a rollback or a later restore.
func (v *survey) judgeProof(all anchored, shown *pb.NodeEvidence_Position) string {
	made := time.UnixMilli(shown.TimeMs).UTC().Format(time.RFC3339)
	latest, _ := control.LatestLoss(v.ClusterMap)
	switch undated := v.Settings.Provisional; {
	case shown.Epoch < v.Settings.FirstEpoch, undated && v.NodeNamed(shown.Signer) == nil: // It is of a cluster that this one has replaced.
	case shown.Epoch > latest && !undated && v.Version >= all.mapVersion:
		return fmt.Sprintf("the client %s has a proof of the later epoch %d, signed by %s at %s. Either a restore has replaced this cluster, or it has gone back past an accepted loss",
			shown.Client, shown.Epoch, shown.Signer, made)
	case v.isBeyond(all, shown.Shard, shown.Index):
		return fmt.Sprintf("shard %d has gone back: the client %s has proof of entry %d, from %s, and the anchors know only of entry %d",
			shown.Shard, shown.Client, shown.Index, made, all.shards[shown.Shard])
	}
	return ""
}

// isBeyond reports whether the anchors certainly lack a committed entry.
func (v *survey) isBeyond(all anchored, shard uint32, index uint64) bool {
	last, hosted := all.shards[shard]
	info := v.Shard(shard)
	if info == nil && shard < control.NextShard(v.ClusterMap) { // It has been dropped, though a node that is down may still have it in its record.
		return false
	}
	if !hosted { // It was made after all that the anchors know.
		return index > 0 && len(all.unknown) == 0 && shard >= all.nextShard
	}
	if info == nil && len(all.unknown) > 0 || slices.ContainsFunc(info.GetMembers(), func(m *pb.Member) bool { return all.unknown[v.Node(m.Node).GetName()] }) {
		return false
	}
	if info.GetUnborn() { // Its first entries were committed by its parent.
		last = max(last, all.shards[info.Parent])
	}
	return index > last
}

// describeShards says where each shard's log ends, for the admin to compare with the time of the outage.
func (v *survey) describeShards(all anchored) (shards []*pb.ResumePlan_Shard) {
	byID := map[uint32]*pb.ResumePlan_Shard{}
	for _, info := range v.Shards {
		byID[info.Id] = &pb.ResumePlan_Shard{Id: info.Id, Anchored: all.shards[info.Id]}
		shards = append(shards, byID[info.Id])
	}
	for _, e := range v.evidence {
		for _, l := range e.GetLogs() {
			if s := byID[l.Shard]; s != nil && (l.Last > s.OnDisk || l.Last == s.OnDisk && s.TimeMs == 0) {
				s.OnDisk, s.TimeMs = l.Last, l.TimeMs
			}
		}
	}
	return shards
}

// restoredNodes names the nodes whose disks lack something that they have promised. That is no veto: it is what anchors are for.
func (v *survey) restoredNodes(all anchored) (names []string) {
	for i, e := range v.evidence {
		lacks := func(p *pb.Promise) bool {
			has := func(l *pb.NodeEvidence_Log) bool { return l.Shard == p.Shard && l.Last >= p.Commit }
			return p.Stamp.GetIncarnation() > 0 && !slices.ContainsFunc(e.Logs, has)
		}
		if name := v.Nodes[i].Name; e != nil && slices.ContainsFunc(all.nodes[name].GetRecord().GetPromises(), lacks) {
			names = append(names, name)
		}
	}
	return names
}

// restoredHosts describes each set in which more anchors may have forgotten something than its word allows. It counts those that are empty,
// and those that share the host of a node which is behind, since a snapshot of that host takes both back. It is no proof, so an admin can overrule it.
func (v *survey) restoredHosts(p *pb.ResumePlan) (found []string) {
	if v.Settings.Development { // All its machines are on one host.
		return nil
	}
	for i, s := range v.sets {
		var beside []string
		hosts := map[string]bool{}
		var empty, budget uint32
		for _, a := range p.Anchors {
			if !a.NeedsWord || int(a.Set) != i {
				continue
			}
			budget = a.Budget
			isBeside := func(node string) bool { return pb.SameHost(v.NodeNamed(node).Address, v.Anchor(a.Name).Address) }
			if isEmpty(s.reports[s.Place(a.Name)]) {
				empty++
			} else if slices.ContainsFunc(p.RestoredNodes, isBeside) {
				beside = append(beside, a.Name)
				hosts[pb.HostIn(v.Anchor(a.Name).Address)] = true
			}
		}
		if len(beside) > 0 && uint32(len(hosts))+empty > budget {
			found = append(found, fmt.Sprintf("the node on each host of %s is behind, so those hosts may have been put back whole, which is more than this set can make up for. "+
				"If only the nodes' disks were put back or lost, add --anchors-not-restored. Otherwise return the newer disks, or leave those anchors out with --without",
				strings.Join(beside, ", ")))
		}
	}
	return found
}
