package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// replaceAnchor asks nobody, and so may act at any moment at which the budget allows it.
func (a reshaper) replaceAnchor() { a.moveAnchor(pick(a.sim, a.anchors...)) }

// replaceAnchorsInTurn replaces the anchors of a set, each as soon as the command allows it.
func (a reshaper) replaceAnchorsInTurn() {
	s := a.sim
	set := pick(s, s.sets...)
	for _, i := range s.Rand.Perm(len(set.anchors))[:s.budget+1] {
		m := set.anchors[i]
		change := a.planReplacement(m)
		for tries := 1; change == nil && tries < 4; tries++ {
			host.Sleep(context.Background(), a.process, s.election)
			change = a.planReplacement(m)
		}
		if change == nil || s.calm || !a.moveAnchor(m) {
			return
		}
	}
}

// planReplacement decides as the command does, and returns nil for a refusal. It checks the status
// against what the nodes have really sent.
func (a reshaper) planReplacement(m *member) *pb.MapChange {
	s := a.sim
	status, err := manage.ClusterStatus(context.Background(), a.pool)
	s.must(err)
	a.change(nil)
	for _, other := range m.set.anchors {
		s.followLife(other.inPlace()[0])
		i := slices.IndexFunc(other.unfilled, func(node *member) bool { return s.current.NodeNamed(node.Name) != nil })
		if i < 0 {
			continue
		}
		if status.ReviewAnchor(s.current, other.Name).OK() {
			s.failf("the status shows %s as ok, and %s has not written to it since it was replaced", other.Name, other.unfilled[i].Name)
		}
	}
	change, _ := anchor.Replacement{Name: m.Name, Address: "elsewhere"}.Plan(status, s.current)
	return change
}

// moveAnchor starts an empty one at another address. The old process lives on, answers whoever dials it, and may forget.
func (a reshaper) moveAnchor(m *member) bool {
	s := a.sim
	if !s.withinBudget(m) || len(m.programs) > 2 || len(m.inPlace()) > 1 {
		return false
	}
	m.lapsed = m.lapsed || len(m.owed) > 0 && hasFirstWord(m.inPlace()[0].data) // it has forgotten something, and no node will ever tell it again
	p := s.install(m, fmt.Sprintf("%s/moved-%d", m.Name, s.current.Anchor(m.Name).Moves+1), s.newData(m.Identity))
	p.address = p.machine.Name
	if s.Chance(0.2) { // back to a process that has been running all along
		if old := m.programs[0]; len(m.programs) == 3 && old.replaced() { // The address that it has would be no move.
			s.remove(p)
			p = old
		}
	}
	a.putInPlace(p)
	return true
}

// putInPlace makes a program its anchor's newest, and returns once the map has its address.
func (a reshaper) putInPlace(p *program) {
	s, m := a.sim, p.member
	m.returnedUnder = nil
	next := s.current.AnchorSetOf(m.Name)
	next.Anchors[next.Place(m.Name)] = &pb.AnchorInfo{Name: m.Name, Address: p.listensAt(), Moves: s.current.MovesOfSuccessor(s.current.Anchor(m.Name))}
	if p.process == nil {
		p.folderSet = next
	} else {
		m.returnedUnder = next
	}
	m.newest, m.unfilled = p, slices.Clone(m.set.nodes)
	s.forgets(p)
	s.start(p)
	if !a.setAnchors(&pb.AnchorInfo{Name: m.Name, Address: p.listensAt()}) {
		s.failf("%s was not replaced", m.Name)
	}
	m.returnedUnder = nil // From here on a real admin goes to that address too, and gives no help.
	s.note("reshape: anchor replaced")
}
