package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A restore ends the old cluster by retiring its anchors. Every commit and every read needs a majority of a node's anchors,
// and a retired one refuses for good. If it is put back from a snapshot it is cold, and the rest are too few to fill it.

// probeTimeout leaves time for a slow name lookup, since a machine that is missed could serve beside the restored cluster.
const probeTimeout = 20 * time.Second

// OldMachines is what answers at the addresses of the clusters that a restore replaces.
type OldMachines struct {
	// Running names what the admin must stop: nodes, anchors that can't be retired, and addresses at which either can't be ruled out.
	Running []string
	// Anchors can be retired, or have been.
	Anchors []OldAnchor
}

// OldAnchor is an anchor that answers, with its latest report.
type OldAnchor struct {
	*pb.AnchorInfo
	Report *pb.AnchorReport
}

// FindOld probes the admin's addresses, those of some maps, and those that the anchors know of each other. It changes nothing.
// A map may be nil, and its machines need no names.
func (a *Admin) FindOld(ctx context.Context, maps ...*pb.ClusterMap) *OldMachines {
	type place struct {
		address string
		role    pki.Role
	}
	var places []place
	seen := map[place]bool{}
	add := func(address string, role pki.Role) {
		if at := (place{address, role}); address != "" && !seen[at] {
			seen[at], places = true, append(places, at)
		}
	}
	for _, address := range a.Addresses {
		add(address, pki.Node)
	}
	for _, m := range maps {
		for _, node := range m.GetNodes() {
			add(node.Address, pki.Node)
		}
		for _, anchor := range m.GetAnchors() {
			add(anchor.Address, pki.Anchor)
		}
	}
	old := new(OldMachines)
	for len(places) > 0 {
		round := places
		running, anchors, probes := make([]string, len(round)), make([]*OldAnchor, len(round)), host.NewGroup(a.Runtime)
		for i, at := range round {
			probes.Go(func() { running[i], anchors[i] = a.probe(ctx, at.address, at.role) })
		}
		probes.Wait()
		places, old.Running = nil, append(old.Running, slices.DeleteFunc(running, func(name string) bool { return name == "" })...)
		for _, found := range slices.DeleteFunc(anchors, func(found *OldAnchor) bool { return found == nil }) {
			old.Anchors = append(old.Anchors, *found)
			for _, peer := range found.Report.Set.GetAnchors() {
				add(peer.Address, pki.Anchor)
			}
		}
	}
	old.Running = slices.Compact(slices.Sorted(slices.Values(old.Running)))
	slices.SortStableFunc(old.Anchors, func(a, b OldAnchor) int { return cmp.Compare(a.Name, b.Name) })
	return old
}

// probe returns an anchor that can be retired, or names what else of the cluster may run at an address, or returns neither.
func (a *Admin) probe(ctx context.Context, address string, role pki.Role) (running string, _ *OldAnchor) {
	stream, err := a.dialer.Plain().Dial(ctx, address, role, probeTimeout)
	if err == nil {
		_ = stream.Close() // Nothing was sent.
		info := &pb.AnchorInfo{Name: stream.Peer().Name, Address: address}
		if role == pki.Anchor {
			if report, err := a.anchors().Inspect(ctx, info); err == nil {
				return "", &OldAnchor{info, report}
			}
		}
		return info.Name, nil
	}
	switch failed, accepted := errors.AsType[*transport.HandshakeError](err); {
	case ctx.Err() != nil:
		return "any machine at " + address, nil
	case accepted && failed.Presented != nil: // The profile may be from before a change of the CA.
		if who, err := pki.IdentityOf(failed.Presented); err == nil && who.Role == role && a.CA.Kindred(failed.Presented) {
			return fmt.Sprintf("%q at %s (under another CA than this profile's)", who.Name, address), nil
		}
	case accepted && errors.Is(err, context.DeadlineExceeded):
		return "what listens at " + address + " (it does not answer, like a paused process)", nil
	}
	return "", nil
}

func (a *Admin) anchors() anchoradmin.Caller {
	return anchoradmin.Caller{Runtime: a.Runtime, Network: a.dialer.Plain(), Timeout: probeTimeout}
}

// retirementReason is given by every restore of this release, which names its cluster to the anchors before that can start.
const retirementReason = "a restore has replaced it"

// Retire retires every anchor that was found, and adds to its successors. Each then has the report that came with its retirement.
func (a *Admin) Retire(ctx context.Context, old *OldMachines, successors ...string) error {
	failures, calls := make([]error, len(old.Anchors)), host.NewGroup(a.Runtime)
	for i := range old.Anchors {
		calls.Go(func() {
			old.Anchors[i].Report, failures[i] = a.anchors().Retire(ctx, old.Anchors[i].AnchorInfo, retirementReason, successors...)
		})
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("cannot retire the old cluster's anchors, so run the command again: %w", err)
	}
	return nil
}

// reportsOf returns one report for each anchor of a set that has answered. It leaves out a process whose place another has taken.
func (o *OldMachines) reportsOf(set []string) map[string]*pb.AnchorReport {
	members := slices.DeleteFunc(slices.Clone(o.Anchors), func(a OldAnchor) bool { return !slices.Contains(set, a.Name) })
	reports := map[string]*pb.AnchorReport{}
	for _, a := range members {
		outranks := func(other OldAnchor) bool {
			place, ranks := other.Report.Set.Place(a.Name), other.Report.Life.GetRanks()
			return place >= 0 && place < len(ranks) && ranks[place] > a.Report.Life.GetRank()
		}
		if !slices.ContainsFunc(members, outranks) {
			reports[a.Name] = a.Report
		}
	}
	return reports
}

// Unreached returns the anchors that did not answer, in those sets of a map's nodes where that leaves no majority to retire.
func (o *OldMachines) Unreached(m *pb.ClusterMap) (anchors []*pb.AnchorInfo) {
	for _, node := range m.GetNodes() {
		if reports := o.reportsOf(node.Anchors); len(reports) <= len(node.Anchors)/2 {
			for _, a := range m.AnchorsOf(node) {
				if reports[a.Name] == nil && !slices.Contains(anchors, a) {
					anchors = append(anchors, a)
				}
			}
		}
	}
	return anchors
}

// Forgetful returns the anchors that answer but are not warm, in those sets of a map's nodes where that leaves no warm majority.
// Their disks may have been put back to before another set was added, or before another restore.
func (o *OldMachines) Forgetful(m *pb.ClusterMap) (anchors []*pb.AnchorInfo) {
	for _, node := range m.GetNodes() {
		reports := o.reportsOf(node.Anchors)
		cold := slices.DeleteFunc(slices.Clone(m.AnchorsOf(node)), func(a *pb.AnchorInfo) bool { return reports[a.Name] == nil || isWarm(reports[a.Name]) })
		if len(reports)-len(cold) <= len(node.Anchors)/2 {
			anchors = append(anchors, cold...)
		}
	}
	return anchors
}

func isWarm(r *pb.AnchorReport) bool {
	return r.GetLife().GetState() == pb.AnchorLifeState_LIFE_WARM
}

// KnowsOtherSets reports whether the anchor's newest record is of a map whose sets of anchors are in none of these maps of its cluster.
// Nodes on such a set could serve on, whatever is retired.
func (a OldAnchor) KnowsOtherSets(maps []*pb.ClusterMap) bool {
	var newest *pb.Record
	for _, node := range a.Report.GetNodes() {
		if node.Record.GetMapVersion() >= newest.GetMapVersion() {
			newest = node.Record
		}
	}
	return newest.GetSetsHash() != 0 && !slices.ContainsFunc(maps, func(m *pb.ClusterMap) bool {
		isKin := func(known *pb.AnchorInfo) bool { return known.Name == a.Name || a.Report.Set.Place(known.Name) >= 0 }
		return slices.ContainsFunc(m.GetAnchors(), isKin) && m.SetsHash() == newest.SetsHash
	})
}

// testimony returns what the anchors hold for each node, with what they have shown an earlier restore. For the nodes of a map,
// a warm majority vouches, unless another cluster may have served since.
func (o *OldMachines) testimony(m *pb.ClusterMap, succeeded func(*pb.Retirement) bool, earlier []*pb.Recovery_Testimony) []*pb.Recovery_Testimony {
	byNode := map[string]*pb.Recovery_Testimony{}
	for _, t := range earlier {
		byNode[t.Node] = t.CloneVT()
	}
	of := func(node string) *pb.Recovery_Testimony {
		byNode[node] = cmp.Or(byNode[node], &pb.Recovery_Testimony{Node: node})
		return byNode[node]
	}
	for _, a := range o.Anchors {
		for _, held := range a.Report.GetNodes() {
			if held.Record == nil {
				continue
			}
			if t, record := of(held.Name), held.Record.With(nil, nil); !slices.ContainsFunc(t.Records, record.EqualVT) {
				t.Records = append(t.Records, record)
			}
		}
	}
	for _, node := range m.GetNodes() {
		warm := 0
		for _, report := range o.reportsOf(node.Anchors) {
			if isWarm(report) && !succeeded(report.Retirement) {
				warm++
			}
		}
		if warm > len(node.Anchors)/2 {
			of(node.Name).Vouched = true
		}
	}
	return slices.SortedFunc(maps.Values(byNode), func(a, b *pb.Recovery_Testimony) int { return cmp.Compare(a.Node, b.Node) })
}
