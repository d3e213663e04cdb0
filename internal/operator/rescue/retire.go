package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// Records returns those that the anchors hold of the nodes with some names.
func (o *OldMachines) Records(wanted func(node string) bool) (records []*pb.Record) {
	for _, a := range o.Anchors {
		for _, node := range a.Report.GetNodes() {
			if node.Record != nil && wanted(node.Name) {
				records = append(records, node.Record)
			}
		}
	}
	return records
}

// anchored returns what the anchors hold for each of a map's nodes. A warm majority vouches, unless another cluster may have served since.
func (o *OldMachines) anchored(m *pb.ClusterMap, succeeded func(*pb.Retirement) bool) map[string]Anchored {
	all := map[string]Anchored{}
	for _, node := range m.GetNodes() {
		var records []*pb.Record
		warm, reports := 0, o.reportsOf(node.Anchors)
		for _, name := range node.Anchors {
			report := reports[name]
			if isWarm(report) && !succeeded(report.Retirement) {
				warm++
			}
			for _, held := range report.GetNodes() {
				if held.Name == node.Name && held.Record != nil {
					records = append(records, held.Record)
				}
			}
		}
		all[node.Name] = Anchored{Records: records, Vouched: warm > len(node.Anchors)/2}
	}
	return all
}
