package sim

import (
	"testing"
)

func TestEveryAnchorIsReplacedWhileANodeStaysDown(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.setCount, s.reshapes, s.beingUpgraded = 3, 3, 1, false, false
	s.begin()
	s.RunFor(10 * s.election)
	s.holdDown(s.nodes[2])
	for _, m := range s.anchors {
		s.RunFor(10 * s.election)
		s.does(func(a reshaper) {
			if a.planReplacement(m) == nil || !a.moveAnchor(m) {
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
	s.does(func(a reshaper) { a.moveAnchor(m) })
	s.RunFor(10 * s.election)
	for _, other := range s.anchors[len(s.anchors)/2+2:] { // The word then needs every one of the rest.
		s.holdDown(other)
	}
	for _, other := range s.anchors {
		s.returnDisk(other.inPlace()[0])
	}
	s.does(func(a reshaper) { a.putInPlace(m.programs[0]) })
	s.finish()
}
