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
	newest *program  // once it has been replaced
	owed   []*member // the nodes that have not written to it since it was restored or replaced
	// unfilled are the nodes that have sent it no record since an admin replaced it.
	unfilled []*member
	planned  bool // that replacement went through the command's checks, so the next must know of it
	// lapsed is set once a process whose place another has taken has forgotten something. No node writes to that again,
	// and one with an old map still asks it. So it counts for ever.
	lapsed bool
}

// newAnchorSet installs a set, with empty disks, and returns it as the map lists it.
func (s *sim) newAnchorSet() (listed []*pb.AnchorInfo) {
	set := new(anchorSet)
	s.sets = append(s.sets, set)
	for i := range max(pick(s, 3, 3, 3, 3, 5), 2*s.budget+1) {
		m := s.newMember(pki.Identity{Role: pki.Anchor, Name: fmt.Sprint("anchor-", len(s.anchors)+1)}, i, s.runAnchor)
		m.set, set.anchors, s.anchors = set, append(set.anchors, m), append(s.anchors, m)
		listed = append(listed, &pb.AnchorInfo{Name: m.Name, Address: m.Name, Set: fmt.Sprint("set-", len(s.sets))})
	}
	return listed
}

// enrol gives the set a node, and returns it as the map lists it.
func (set *anchorSet) enrol(node *member) *pb.NodeInfo {
	node.set, set.nodes = set, append(set.nodes, node)
	info := &pb.NodeInfo{Id: uint32(node.index + 1), Name: node.Name, Address: node.Name}
	for _, m := range set.anchors {
		info.Anchors = append(info.Anchors, m.Name)
	}
	return info
}

// replaced reports whether the program is an anchor whose place another has taken.
func (p *program) replaced() bool { return p.newest != nil && p.newest != p }

// forgets charges an anchor's program to the budget.
func (s *sim) forgets(p *program) {
	if p.replaced() {
		p.lapsed = true
		s.note("a replaced anchor forgets", "on", p)
	} else {
		p.owed = slices.Clone(p.set.nodes)
	}
}

// withinBudget reports whether an anchor may forget, beside those of its set that count already.
func (s *sim) withinBudget(anchor *member) bool {
	others := 0
	for _, m := range anchor.set.anchors {
		if m != anchor && (m.lapsed || len(m.owed) > 0) {
			others++
		}
	}
	return others < s.budget
}
