package deploy

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Invariant: two clusters of one CA serve only if an admin has stated something false.
//
// A restore retires most of each set of the old anchors. If it can't reach that many warm ones, or they know of machines that it does not,
// the admin must state that the old cluster is off. Its anchors are then cold once their memory has ended, and the lineage makes resume refuse them.
//
// Restores may overlap. Just before its folders appear, each adds itself to the anchors' successors and then to the lineage,
// and reads either in the same step. It fails if it finds another there that it did not know of when it began.

// replacedBy is the reason for a retirement, up to the restore's tag.
const replacedBy = "it was replaced by the restore "

// ending is a restore's knowledge of the clusters that it replaces.
type ending struct {
	rescuer *rescue.Admin
	record  lineage.File
	known   *lineage.Lineage
	// clusters are maps that name those clusters' machines. Addresses has more places at which to look for them.
	clusters, addresses []*pb.ClusterMap
	// old is what answered when the restore last looked.
	old *rescue.OldMachines
	// earlier has the successors that the anchors named when the restore first looked.
	earlier []string
	// OldClusterIsOff is the admin's word for the anchors that can't be retired.
	OldClusterIsOff bool
}

// FindOld looks for the machines of the clusters that the restore replaces, and fails if any must first be stopped.
// Planned may be nil. It is the new cluster's layout, which may be the old one's, and know of a move.
func (r *Restore) FindOld(ctx context.Context, rescuer *rescue.Admin, planned *pb.ClusterMap) (err error) {
	if r.known, err = r.record.Read(); err != nil {
		return err
	}
	r.rescuer, r.clusters, r.addresses = rescuer, []*pb.ClusterMap{r.Backup.Map, r.LastSeen, r.Access.Machines}, []*pb.ClusterMap{r.Noted, planned}
	for _, c := range r.known.Clusters {
		r.clusters = append(r.clusters, c.Machines())
	}
	if err := r.look(ctx); err != nil {
		return err
	}
	r.earlier = r.successors()
	return r.checkGivenUp(r.old)
}

func (e *ending) look(ctx context.Context) error {
	if e.old = e.rescuer.FindOld(ctx, slices.Concat(e.clusters, e.addresses)...); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if len(e.old.Running) > 0 {
		return fmt.Errorf("machines of the old cluster still run, and could serve beside the new one: first stop %s for good, or practise with --rehearsal",
			strings.Join(e.old.Running, ", "))
	}
	return nil
}

// unreached returns the anchors whose silence keeps the restore from proving that the old clusters have ended.
// An anchor that has moved is there once for each address.
func (e *ending) unreached() []*pb.AnchorInfo { return e.unended(e.old.Unreached) }

// unended returns the anchors that a function picks from each cluster, without those that an earlier restore has ended.
func (e *ending) unended(pick func(*pb.ClusterMap) []*pb.AnchorInfo) (anchors []*pb.AnchorInfo) {
	for _, m := range e.clusters {
		anchors = append(anchors, pick(m)...)
	}
	return slices.DeleteFunc(anchors, func(a *pb.AnchorInfo) bool { return slices.Contains(e.known.EndedAnchors, a.Name) })
}

// successors returns the restores that the old anchors name as theirs, and whose clusters this restore does not know.
func (e *ending) successors() (tags []string) {
	for _, a := range e.old.Anchors {
		if !slices.Contains(e.known.EndedAnchors, a.Name) {
			tags = append(tags, a.Report.Retirement.GetSuccessors()...)
		}
	}
	return slices.DeleteFunc(tags, func(tag string) bool { return e.knowsCluster(tag) || slices.Contains(e.known.Abandoned, tag) })
}

// Rivals returns the tags of the other restores whose clusters have not been ended. OldClusterIsOff speaks only for those that the admin was shown.
func (e *ending) Rivals() []string {
	tags := e.successors()
	for _, c := range e.known.Clusters {
		if c.Restore != "" && c.Ended.IsZero() {
			tags = append(tags, c.Restore)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(tags)))
}

// Unknown describes machines that the old anchors know of, and that the restore has no address for. It is empty if there are none.
func (e *ending) Unknown() string {
	if tags := e.successors(); len(tags) > 0 {
		return "the cluster that the restore " + tags[0] + " has made"
	}
	for _, a := range e.old.Anchors {
		tag, replaced := strings.CutPrefix(a.Report.Retirement.GetReason(), replacedBy)
		switch {
		case slices.Contains(e.known.EndedAnchors, a.Name):
		case replaced && !slices.Contains(e.known.Begun, tag) && !e.knowsCluster(tag): // Release 0.4 recorded no successors.
			return "the cluster that the restore " + tag + " has made"
		case a.KnowsOtherSets(e.clusters):
			return "a later set of anchors"
		}
	}
	return ""
}

func (e *ending) knowsCluster(tag string) bool {
	made := func(m *pb.ClusterMap) bool { return m.GetSettings() != nil && m.RestoreTag() == tag }
	return e.known.Find(tag) != nil || slices.ContainsFunc(e.clusters, made)
}

// Unreached names the anchors for which the restore needs OldClusterIsOff.
func (e *ending) Unreached() []string { return namesOf(e.unreached()) }

// Forgetful names the anchors that can't show that the old cluster has no other machines. They need OldClusterIsOff too.
func (e *ending) Forgetful() []string { return namesOf(e.unended(e.old.Forgetful)) }

// Retiring names the anchors that the restore will retire.
func (e *ending) Retiring() []string {
	var anchors []*pb.AnchorInfo
	for _, a := range e.old.Anchors {
		anchors = append(anchors, a.AnchorInfo)
	}
	return namesOf(anchors)
}

func namesOf(anchors []*pb.AnchorInfo) (names []string) {
	for _, a := range anchors {
		names = append(names, a.Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// CheckEnding says why the restore can't end the old cluster, if it can't.
func (e *ending) CheckEnding() error {
	if names := e.Unreached(); len(names) > 0 && !e.OldClusterIsOff {
		return fmt.Errorf("too few of the old anchors answer to end the old cluster: start %s, so that they can be retired. "+
			"If every machine of that cluster is off for good, add --old-cluster-is-off", strings.Join(names, ", "))
	}
	if unknown := e.Unknown(); unknown != "" && !e.OldClusterIsOff {
		return fmt.Errorf("the old anchors know of %s, which this backup and this ca.register don't, and which could serve on: "+
			"use a newer copy of either. If all of its machines are off for good, add --old-cluster-is-off", unknown)
	}
	if names := e.Forgetful(); len(names) > 0 && !e.OldClusterIsOff {
		return fmt.Errorf("%s lost their memory, and so may have forgotten machines that could serve on. "+
			"If every machine of the old cluster is off for good once they are retired, add --old-cluster-is-off", strings.Join(names, ", "))
	}
	return nil
}

// MemoryWait is how long a restore watches the addresses of anchors that it can't retire. By then the memory of one that was only stopped has expired.
const MemoryWait = 2 * anchor.MemoryExpiry

// Waits reports whether the restore will take MemoryWait. On loopback, memory never expires, and the restore ends it itself.
func (e *ending) Waits() bool {
	anchors := append(e.unreached(), e.unended(e.old.Forgetful)...)
	if e.Unknown() != "" { // Those machines are taken to be where the known ones are.
		anchors = append(anchors, e.old.Anchors[0].AnchorInfo)
	}
	return slices.ContainsFunc(anchors, func(a *pb.AnchorInfo) bool { return !topology.IsLoopback(a.Address) })
}

// endOld ends the old clusters. It can't be undone.
func (r *Restore) endOld(ctx context.Context) error {
	// This comes first, so that a restore which is run again knows its own retirements.
	r.known.Begun = append(r.known.Begun, r.tag)
	_, err := r.record.Change(ctx, func(l *lineage.Lineage) error {
		l.Begun = append(l.Begun, r.tag)
		return nil
	})
	if err != nil {
		return fmt.Errorf("a restore is recorded beside the profile, so copy that directory to where it can be written: %w", err)
	}
	reason := replacedBy + r.tag
	for end := time.Now().Add(MemoryWait); ; {
		if err := r.look(ctx); err != nil {
			return err
		}
		if err := r.CheckEnding(); err != nil {
			return err
		}
		if err := r.rescuer.Retire(ctx, r.old, reason); err != nil {
			return err
		}
		if err := r.CheckEnding(); err != nil { // Only now are the anchors' records final.
			return err
		}
		left := time.Until(end)
		if !r.Waits() || left <= 0 {
			break
		}
		r.rescuer.Progress(fmt.Sprintf("waiting %s more, until anchors that were only stopped have lost their memory", left.Round(time.Second)))
		host.Sleep(ctx, host.Real, min(left, 10*time.Second))
	}
	for _, a := range r.unreached() {
		if err := folder.EndMemory(folder.MemoryBase(), r.issuer.CA, a.Name); err != nil {
			return err
		}
	}
	r.Access.Prove(r.old.Anchored(r.Access.Machines, reason))
	r.Access.KeepRetirement(r.issuer, r.old.Records(func(string) bool { return true }))
	return r.checkGivenUp(r.old)
}

// recordSuccessor records that a new cluster replaces the old ones.
func (r *Restore) recordSuccessor(ctx context.Context, successor *lineage.Cluster) (*lineage.Lineage, error) {
	if err := r.rescuer.Retire(ctx, r.old, replacedBy+r.tag, r.tag); err != nil {
		return nil, err
	}
	for _, tag := range r.successors() {
		if tag != r.tag && !slices.Contains(r.earlier, tag) {
			return nil, errOvertaken(tag)
		}
	}
	var tags, anchors []string
	for _, m := range r.clusters {
		if anchors = append(anchors, namesOf(m.GetAnchors())...); m.GetSettings() != nil {
			tags = append(tags, m.RestoreTag())
		}
	}
	recorded := false // The other clusters' directories are told of it whatever they know.
	return r.record.Change(ctx, func(l *lineage.Lineage) error {
		for _, c := range l.Clusters {
			if !recorded && r.known.Find(c.Restore) == nil {
				return errOvertaken(c.Restore)
			}
		}
		recorded = true
		l.Replace(successor, tags, anchors, time.Now())
		return nil
	})
}

func errOvertaken(tag string) error {
	return fmt.Errorf("the restore %s has made another cluster meanwhile, so this one makes none. To replace that cluster, restore again", tag)
}
