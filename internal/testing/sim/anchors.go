package sim

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// anchorSet is the anchors of some nodes. Each set has the whole budget to itself.
type anchorSet struct {
	anchors, nodes []*member
}

// forgetting is what an anchor has cost its set's budget.
type forgetting struct {
	newest *program // once it has been replaced
	// returnedUnder is set while the map has yet to give the place back to an old program. That has no new folder from which to learn of the move.
	returnedUnder *pb.AnchorSet
	// owed are the nodes that have not written to it since it was trusted on a disk that may have forgotten something.
	// A warm life in its place clears them all.
	owed []*member
	// unfilled are the nodes that have sent it no record since an admin replaced it.
	unfilled []*member
	// lapsed is set once a process whose place another has taken has forgotten something. No node writes to that again,
	// and one with an old map still asks it. So it counts for ever.
	lapsed bool
}

// newAnchorSet installs a set, with empty disks, and returns it as the map lists it.
func (s *sim) newAnchorSet() (listed []*pb.AnchorInfo) {
	set := new(anchorSet)
	s.sets = append(s.sets, set)
	size := pick(s, 3, 3, 3, 3, 5)
	if s.current.LevelInUse() > pb.Level1 && s.Chance(0.15) {
		size = pick(s, 6, 6, 6, 9)
	}
	for i := range max(size, 2*s.budget+1) {
		m := s.newMember(pki.Identity{Role: pki.Anchor, Name: fmt.Sprint("anchor-", len(s.anchors)+1)}, i, s.runAnchor)
		m.set, set.anchors, s.anchors = set, append(set.anchors, m), append(s.anchors, m)
		listed = append(listed, &pb.AnchorInfo{Name: m.Name, Address: m.Name, Set: fmt.Sprint("set-", len(s.sets)), Zone: s.siteOf(i)})
	}
	for _, m := range set.anchors {
		m.newestDisk, m.programs[0].folderSet = m.programs[0].data, pb.NewAnchorSet(listed, uint32(s.budget))
	}
	return listed
}

// enrol gives the set a node, and returns it as the map lists it.
func (set *anchorSet) enrol(node *member, zone string) *pb.NodeInfo {
	node.set, set.nodes = set, append(set.nodes, node)
	info := &pb.NodeInfo{Id: uint32(node.index + 1), Name: node.Name, Address: node.Name, Zone: zone}
	for _, m := range set.anchors {
		info.Anchors = append(info.Anchors, m.Name)
	}
	return info
}

// place returns an anchor's index among the ranks, which go by name.
func (set *anchorSet) place(anchor *member) (place int) {
	for _, m := range set.anchors {
		if m.Name < anchor.Name {
			place++
		}
	}
	return place
}

// replaced reports whether the program is an anchor whose place another has taken.
func (p *program) replaced() bool { return p.newest != nil && p.newest.listensAt() != p.listensAt() }

// forgets charges an anchor's program to the budget.
func (s *sim) forgets(p *program) {
	if p.replaced() {
		p.lapsed = true
		s.note("a replaced anchor forgets", "on", p)
	} else {
		if p.owed = slices.Clone(p.set.nodes); len(p.owed) == 0 {
			p.newestDisk = p.data // There is nothing to forget.
		}
	}
}

// withinBudget reports whether an anchor may forget, beside those of its set that count already.
func (s *sim) withinBudget(anchor *member) bool {
	others := 0
	for _, m := range anchor.set.anchors {
		for _, p := range m.programs {
			s.followLife(p)
		}
		if m != anchor && (m.lapsed || len(m.owed) > 0) {
			others++
		}
	}
	return others < s.budget
}
