package sim

import (
	"fmt"
	"testing"
)

func TestTheBudgetHoldsWhileANodeStaysDown(t *testing.T) {
	for _, budget := range []int{1, 2} {
		t.Run(fmt.Sprint("budget-", budget), func(t *testing.T) {
			s := newSim(t, 1, nil)
			s.nodeCount, s.replicas, s.setCount, s.budget, s.reshapes = 3, 3, 1, budget, false
			s.beingUpgraded, s.neverFinished = true, true
			s.begin()
			s.RunFor(10 * s.election)
			s.holdDown(s.nodes[2])
			s.RunFor(10 * s.election)
			s.does(reshaper.replaceAnchorsInTurn)
			if replaced := s.counts["reshape: anchor replaced"]; replaced != budget || s.counts["reshape: replacement refused for the budget"] == 0 {
				t.Errorf("%d anchors were replaced, with a budget of %d", replaced, budget)
			}
			s.finish()
		})
	}
}

func TestEveryAnchorIsReplacedWhileANodeStaysDown(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.setCount, s.reshapes, s.beingUpgraded = 3, 3, 1, false, false
	s.begin()
	s.RunFor(10 * s.election)
	s.holdDown(s.nodes[2])
	for _, m := range s.anchors {
		s.RunFor(10 * s.election)
		s.does(func(a reshaper) {
			if a.planReplacement(m) == nil || !a.moveAnchor(m, nil) {
				t.Errorf("%s can't be replaced", m.Name)
			}
		})
	}
	s.finish()
}

// The anchors all reboot before the map has the move, so no node can tell the old program that its place is its own again.
func TestAPowerCutInterruptsAnAnchorsMoveBack(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.setCount, s.budget, s.reshapes, s.beingUpgraded = 3, 3, 1, 1, false, false
	s.begin()
	s.RunFor(10 * s.election)
	m := s.anchors[0]
	s.does(func(a reshaper) { a.moveAnchor(m, nil) })
	s.RunFor(10 * s.election)
	for _, other := range s.anchors[len(s.anchors)/2+2:] { // The word then needs every one of the rest.
		s.holdDown(other)
	}
	for _, other := range s.anchors {
		s.returnDisk(other.inPlace()[0])
	}
	s.does(func(a reshaper) { a.putInPlace(m.programs[0], nil) })
	s.finish()
}
