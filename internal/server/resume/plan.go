package resume

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The word is about lives. It says that since the anchors were last ok, no more of them than the word's budget were put back,
// emptied, or copied from one that may still run, and that no other copy of the cluster has served. This file finds the lives
// that need it. Those that are attested but not yet warm need it again, since the word must reach back to their last fill.

// plan judges a survey. An error means that the call is mistaken.
func (v *survey) plan(call *pb.Resume) (*pb.ResumePlan, error) {
	for _, name := range call.Without {
		if v.Anchor(name) == nil {
			return nil, fmt.Errorf("the cluster has no anchor %q", name)
		}
	}
	if err := v.checkArchive(call.Archive); err != nil {
		return nil, err
	}
	// A release before 0.4 has left no record that its cluster is new, so that takes an ordinary word.
	p := &pb.ResumePlan{FirstStart: v.neverServed() && !v.anyAnchor(isLevel1), Restore: v.RestoreTag(), Map: v.Places()}
	p.IdCeilingMs = v.IDCeiling()
	for _, s := range v.sets {
		v.planSet(p, s, call)
		v.addIDCeiling(p, s)
	}
	for i, e := range v.evidence {
		if p.Clients += e.GetClients(); e == nil {
			p.SilentNodes = append(p.SilentNodes, v.Nodes[i].Name)
		}
	}
	p.SilentNodes = append(p.SilentNodes, v.strangers()...)
	anchored := v.anchored()
	p.Shards, p.RestoredNodes = v.describeShards(anchored), v.restoredNodes(anchored)
	p.Known = v.reach(anchored)
	if !slices.ContainsFunc(p.Anchors, (*pb.ResumePlan_Anchor).GetNeedsWord) {
		p.FirstStart = false
		return p, nil
	}
	if !call.AnchorsNotRestored {
		p.Vetoes = append(p.Vetoes, v.restoredHosts(p)...)
	}
	p.Vetoes = append(p.Vetoes, v.behindArchive(anchored, call.Archive)...)
	// The first start is recorded once, so it can't be given to some sets now and to others later.
	if p.Vetoes = append(p.Vetoes, v.rollbacks(anchored)...); len(p.Vetoes) == 0 && (!p.FirstStart || len(p.Obstacles) == 0) {
		p.Token = tokenOf(p, call)
	}
	return p, nil
}

// planSet adds a set's anchors to a plan, with whatever stands in their way.
func (v *survey) planSet(p *pb.ResumePlan, s *set, call *pb.Resume) {
	var waiting []*pb.ResumePlan_Anchor // These would be attested.
	var silent, copies, empty []string
	warm := 0
	for i, r := range s.reports {
		a := describeAnchor(s.Anchors[i].Name, r, s.failures[i])
		a.Set = uint32(slices.Index(v.sets, s))
		p.Anchors = append(p.Anchors, a)
		switch life := r.GetLife(); {
		case r.GetRetirement() != nil:
			p.Vetoes = append(p.Vetoes, fmt.Sprintf("%s was retired for good by %s: %s", a.Name, r.Retirement.Admin, r.Retirement.Reason))
		case life.GetState() == pb.AnchorLifeState_LIFE_WARM:
			warm++
		case slices.Contains(call.Without, a.Name):
			a.State = pb.StateLeftOut
		case life == nil, life.State == pb.AnchorLifeState_LIFE_OUTRANKED:
			silent = append(silent, a.Name)
		case isEmpty(r), isLevel1(r) && !hasServed(r) && !v.neverServed():
			waiting, empty = append(waiting, a), append(empty, a.Name)
		case isCopy(r), isLevel1(r) && v.wasUpgraded():
			waiting, copies = append(waiting, a), append(copies, a.Name)
		default:
			waiting = append(waiting, a)
		}
	}
	// A set gets its first word from node add, which has the control group's map. This map may only be too old to have the set's nodes.
	if len(s.nodes)+len(v.strangersOf(s)) == 0 {
		return
	}
	hasPast := !p.FirstStart
	budget, spare := int(s.Budget), warm+len(waiting)-s.majority()
	switch {
	case warm >= s.majority():
		return
	case warm+len(waiting) < s.majority():
		p.Obstacles = append(p.Obstacles, fmt.Sprintf("a set needs %d of its %d anchors, and has %d. %s", s.majority(), len(s.Anchors), warm+len(waiting), adviseOnSilent(silent)))
		return
	case p.FirstStart && len(silent) > 0:
		p.Obstacles = append(p.Obstacles, fmt.Sprintf("start %s, to show that the cluster has never served. If that can't be done, add: --without %s",
			strings.Join(silent, ", "), strings.Join(silent, ",")))
		return
	case spare < budget && len(silent) > 0:
		p.Obstacles = append(p.Obstacles, fmt.Sprintf("start %s. If that can't be done, and none of the other anchors was put back, add: --without %s",
			strings.Join(silent, ", "), strings.Join(silent, ",")))
		return
	default:
		budget = min(budget, spare)
	}
	if p.FirstStart { // A word that can't take effect would be spent.
		p.Obstacles = append(p.Obstacles, s.brokenLinks(waiting)...)
	}
	if hasPast && len(copies) > 0 && !call.Moved {
		p.Vetoes = append(p.Vetoes, fmt.Sprintf("the data of %s is a copy, and may be old. If it was only moved, and the original is off for good, add --moved. "+
			"If it was put back, return the newer data, or leave it out with --without", strings.Join(copies, ", ")))
	}
	// A development cluster starts by the word that init leaves in its anchors' data, so without that data it is never new.
	if len(empty) > budget && (hasPast || v.Settings.Development && count(s.reports, isWiped) > budget) {
		p.Vetoes = append(p.Vetoes, fmt.Sprintf("the data of %s is empty, which is more than this set can make up for", strings.Join(empty, ", ")))
	}
	for _, a := range waiting {
		a.NeedsWord, a.Budget = true, uint32(budget)
	}
}

// addIDCeiling raises a plan's ceiling to that of each record in a set, even a removed node's. An accepted loss puts its floor above that.
func (v *survey) addIDCeiling(p *pb.ResumePlan, s *set) {
	for _, r := range s.reports {
		for _, node := range r.GetNodes() {
			p.IdCeilingMs = max(p.IdCeilingMs, node.Record.GetIdCeilingMs())
		}
	}
	isWarm := func(r *pb.AnchorReport) bool { return r.GetLife().GetState() == pb.AnchorLifeState_LIFE_WARM }
	if count(s.reports, isWarm) < s.majority() {
		p.UnvouchedNodes = append(p.UnvouchedNodes, s.nodes...)
	}
}

// brokenLinks describes each of some anchors that can't reach another of them.
func (s *set) brokenLinks(among []*pb.ResumePlan_Anchor) (found []string) {
	for _, a := range among {
		for _, peer := range s.reports[s.Place(a.Name)].Peers {
			if peer.Problem != "" && slices.ContainsFunc(among, func(other *pb.ResumePlan_Anchor) bool { return other.Name == peer.Name }) {
				found = append(found, fmt.Sprintf("%s must reach %s before the first start: %s", a.Name, peer.Name, peer.Problem))
				break
			}
		}
	}
	return found
}

func adviseOnSilent(silent []string) string {
	if len(silent) == 0 {
		return "Leave fewer out"
	}
	return "Start " + strings.Join(silent, ", ")
}

// isCopy reports whether an anchor's own checks say that its data may not be what it last wrote.
func isCopy(r *pb.AnchorReport) bool {
	return r.Life.GetDisk() != pb.DiskEvidence_DISK_OWN && !isEmpty(r) && !isLevel1(r)
}

// isLevel1 reports whether an anchor's life began on a disk that was last used at feature level 1.
func isLevel1(r *pb.AnchorReport) bool { return r.GetLife().GetDisk() == pb.DiskEvidence_DISK_LEVEL_1 }

// wasUpgraded reports whether anything shows that the cluster has been served by warm anchors.
func (v *survey) wasUpgraded() bool {
	return v.LevelInUse() >= pb.Level2 || v.anyAnchor(func(r *pb.AnchorReport) bool { return r.GetLife() != nil && r.Life.Disk == pb.DiskEvidence_DISK_OWN })
}

// isEmpty reports whether an anchor's life began on a disk that can hold no promise: a wiped one, or one as init wrote it.
func isEmpty(r *pb.AnchorReport) bool {
	return isWiped(r) || r.Life.GetDisk() == pb.DiskEvidence_DISK_UNUSED
}

func isWiped(r *pb.AnchorReport) bool { return r.GetLife().GetDisk() == pb.DiskEvidence_DISK_EMPTY }

var lifeStates = map[pb.AnchorLifeState]string{
	pb.AnchorLifeState_LIFE_NONE: pb.StateCold, pb.AnchorLifeState_LIFE_COLD: pb.StateCold, pb.AnchorLifeState_LIFE_ATTESTED: pb.StateAttested,
	pb.AnchorLifeState_LIFE_WARM: pb.StateWarm, pb.AnchorLifeState_LIFE_OUTRANKED: pb.StateOutranked,
}

var diskDetails = map[pb.DiskEvidence]string{
	pb.DiskEvidence_DISK_EMPTY:      "its data is empty",
	pb.DiskEvidence_DISK_UNUSED:     "its data has never been used",
	pb.DiskEvidence_DISK_COPY:       "its data is a copy",
	pb.DiskEvidence_DISK_UNREADABLE: "it can't check whether its data is a copy",
	pb.DiskEvidence_DISK_LEVEL_1:    "its data is from before the upgrade",
	pb.DiskEvidence_DISK_OUTRANKED:  "another copy of it has run since",
}

// describeAnchor takes either a report or a failure.
func describeAnchor(name string, r *pb.AnchorReport, failure error) *pb.ResumePlan_Anchor {
	if r == nil {
		return &pb.ResumePlan_Anchor{Name: name, State: pb.StateUnreachable, Detail: failure.Error()}
	}
	a := &pb.ResumePlan_Anchor{Name: name, Life: r.Id}
	var details []string
	switch {
	case r.Retirement != nil:
		a.State = pb.StateRetired
	default:
		a.State = lifeStates[r.Life.GetState()]
		if detail := diskDetails[r.Life.GetDisk()]; detail != "" {
			details = append(details, detail)
		}
	}
	for _, peer := range r.Peers {
		if peer.Problem != "" {
			details = append(details, "its last try to reach "+peer.Name+" failed or timed out")
		}
	}
	for _, node := range r.Nodes {
		a.WrittenMs = max(a.WrittenMs, node.WrittenMs)
	}
	a.Detail = strings.Join(details, "; ")
	return a
}

// tokenOf names the lives, and what is said of them. So a token is good for one outage.
func tokenOf(p *pb.ResumePlan, call *pb.Resume) string {
	hash := sha256.New()
	for _, a := range p.Anchors {
		if a.NeedsWord {
			_, _ = fmt.Fprintln(hash, a.Name, a.Life, a.Budget, call.Moved) // Writing to a hash can't fail.
		}
	}
	if call.AnchorsNotRestored {
		hash.Write([]byte("anchors not restored"))
	}
	if p.FirstStart {
		return fmt.Sprintf("first-start-%.6x", hash.Sum(nil))
	}
	return fmt.Sprintf("no-rollback-%.6x", hash.Sum(nil))
}
