package rescue

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A restore retires most of each set of the serving cluster's anchors. If it can't reach that many warm ones, or they know of machines
// that it does not, the admin must state that the cluster is off. Its anchors are then cold once their memory has ended,
// and the record makes resume refuse them.

// Ending is how a restore ends the clusters that it replaces.
type Ending struct {
	// Retiring names the anchors that answer.
	Retiring []string
	// Unreached are the anchors whose silence keeps the restore from ending a cluster. One that has moved is there once for each address.
	Unreached []*pb.AnchorInfo
	// Forgetful are those that answer, but can't show that their cluster has no other machines.
	Forgetful []*pb.AnchorInfo
	// Strangers describes machines that the anchors know of, and that the restore has no address for. It is empty if there are none.
	Strangers string
	// Rivals are the tags of the other restores whose clusters may serve. OldClusterIsOff speaks only for those that the admin was shown.
	Rivals []string
	// Unasked are the directories of clusters whose folders may start with no word.
	Unasked []string
	// Successors are all the restores that the anchors name, or that are known otherwise.
	Successors []string
}

// NeedsWord reports whether only the admin's statement can end some machines.
func (e *Ending) NeedsWord() bool { return len(e.Unreached)+len(e.Forgetful) > 0 || e.Strangers != "" }

// Overtaken returns a restore, other than its own, that the anchors have come to name since the plan was made, or nothing.
// Two restores that share no record can meet only there.
func (e *Ending) Overtaken(old *OldMachines, own string) string {
	for _, a := range old.Anchors {
		for _, tag := range a.Report.Retirement.GetSuccessors() {
			if tag != own && !slices.Contains(e.Successors, tag) {
				return tag
			}
		}
	}
	return ""
}

// NamesOf returns the anchors' names, each once.
func NamesOf(anchors []*pb.AnchorInfo) (names []string) {
	for _, a := range anchors {
		names = append(names, a.Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Places returns maps with every address at which a machine of an old cluster may be.
func Places(source *pb.Backup, record *adminrecord.State) []*pb.ClusterMap {
	seen := new(pb.ClusterMap)
	for _, address := range record.NodeAddresses {
		seen.Nodes = append(seen.Nodes, &pb.NodeInfo{Address: address})
	}
	for _, address := range record.AnchorAddresses {
		seen.Anchors = append(seen.Anchors, &pb.AnchorInfo{Address: address})
	}
	return append(knownMachines(source, record), seen)
}

// knownMachines returns maps that have the nodes and the sets of anchors of the old clusters.
func knownMachines(source *pb.Backup, record *adminrecord.State) []*pb.ClusterMap {
	maps := []*pb.ClusterMap{source.Map, record.OldSettings}
	for _, encoded := range slices.Backward(record.Log) {
		if change := new(pb.AccessChange); change.UnmarshalVT(encoded) == nil && change.Machines != nil {
			maps = append(maps, change.Machines)
			break
		}
	}
	return append(maps, record.OldMachines()...)
}

func (d *decision) planEnding() error {
	if d.Rehearsal {
		return nil
	}
	if len(d.Old.Running) > 0 {
		return fmt.Errorf("machines of the old cluster still run, and could serve beside the new one: first stop %s for good, or practise with --rehearsal",
			strings.Join(d.Old.Running, ", "))
	}
	maps := knownMachines(d.Source, d.Record)
	if left := d.Remnant; left != nil && left.Serving != "" && left.Serving != d.Source.Map.RestoreTag() {
		d.Rivals = append(d.Rivals, left.Serving)
	}
	for _, m := range maps {
		d.Unreached = append(d.Unreached, d.Old.Unreached(m)...)
		d.Forgetful = append(d.Forgetful, d.Old.Forgetful(m)...)
	}
	d.Unreached, d.Forgetful = slices.DeleteFunc(d.Unreached, d.hasEnded), slices.DeleteFunc(d.Forgetful, d.hasEnded)
	for _, a := range d.Old.Anchors {
		d.Retiring, d.Successors = append(d.Retiring, a.Name), append(d.Successors, a.Report.Retirement.GetSuccessors()...)
		if !d.hasEnded(a.AnchorInfo) {
			d.noteStrangers(a, maps)
		}
	}
	for _, c := range d.clusters {
		if d.Successors = append(d.Successors, c.Tag); c.Tag != "" && d.mayServe(c) {
			d.Rivals = append(d.Rivals, c.Tag)
		}
		if c.Dir != "" && d.mayServe(c) {
			d.Unasked = append(d.Unasked, c.Dir)
		}
	}
	d.Retiring, d.Rivals = slices.Compact(d.Retiring), slices.Compact(slices.Sorted(slices.Values(d.Rivals)))
	if d.Strangers != "" && d.Strangers != laterSet {
		d.Unknown = append(d.Unknown, "It is unknown what another restore has given up, since only the anchors know of it. If its cluster has served, use a source from that")
	}
	if d.NeedsWord() && !d.OldClusterIsOff {
		d.Objections = append(d.Objections, d.errNeedsWord())
	}
	return nil
}

// mayServe reports whether a known cluster has yet to be ended.
func (d *decision) mayServe(c *adminrecord.Cluster) bool {
	if d.hasRecord {
		return c.Tag == d.Record.Serving && c.MayHaveServed
	}
	return d.oldFiles.Find(c.Tag).Ended.IsZero()
}

// hasEnded reports whether an anchor is of a cluster that an earlier restore has ended, or that has never started.
func (d *decision) hasEnded(a *pb.AnchorInfo) bool {
	if !d.hasRecord {
		return slices.Contains(d.oldFiles.EndedAnchors, a.Name)
	}
	c := d.clusterOf(a.Name)
	return c != nil && !d.mayServe(c)
}

// succeeded reports whether an anchor's retirement, which may be nil, leaves room for a later cluster that has served.
func (d *decision) succeeded(r *pb.Retirement) bool {
	return retiredNamelessly(r) || slices.ContainsFunc(r.GetSuccessors(), func(tag string) bool {
		c := adminrecord.FindCluster(d.clusters, tag)
		return !slices.Contains(d.oldFiles.Abandoned, tag) && (c == nil || c.MayHaveServed)
	})
}

// retiredNamelessly reports whether an earlier release has retired an anchor, and named no cluster to it. Release 0.4 never did.
func retiredNamelessly(r *pb.Retirement) bool {
	return r != nil && r.Reason != retirementReason && len(r.Successors) == 0
}

const laterSet = "a later set of anchors"

// noteStrangers notes the machines that an anchor knows of, and that are in none of some maps.
func (d *decision) noteStrangers(a OldAnchor, maps []*pb.ClusterMap) {
	retirement := a.Report.Retirement
	for _, tag := range retirement.GetSuccessors() {
		made := func(m *pb.ClusterMap) bool { return m.GetSettings() != nil && m.RestoreTag() == tag }
		if adminrecord.FindCluster(d.clusters, tag) == nil && !slices.ContainsFunc(maps, made) && !slices.Contains(d.oldFiles.Abandoned, tag) {
			d.Rivals, d.Strangers = append(d.Rivals, tag), "the cluster that the restore "+tag+" has made"
		}
	}
	switch {
	case d.Strangers != "":
	case retiredNamelessly(retirement):
		d.Strangers = "a cluster that an earlier release's restore may have made"
	case a.KnowsOtherSets(maps):
		d.Strangers = laterSet
	}
}

func (d *decision) errNeedsWord() error {
	switch {
	case len(d.Unreached) > 0:
		return fmt.Errorf("too few of the old anchors answer to end the old cluster: start %s, so that they can be retired. "+
			"If every machine of that cluster is off, add --old-cluster-is-off", strings.Join(NamesOf(d.Unreached), ", "))
	case d.Strangers != "":
		return fmt.Errorf("the old anchors know of %s, which neither the source nor the record does, and which could serve on: "+
			"use a newer source. If all of its machines are off for good, add --old-cluster-is-off", d.Strangers)
	}
	return fmt.Errorf("%s lost their memory, and so may have forgotten machines that could serve on. "+
		"If every machine of the old cluster is off once they are retired, add --old-cluster-is-off", strings.Join(NamesOf(d.Forgetful), ", "))
}
