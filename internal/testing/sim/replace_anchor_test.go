package sim

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestEveryAnchorIsReplacedWhileANodeStaysDown(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.setCount, s.reshapes, s.firstLevel = 3, 3, 1, false, pb.Level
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

// The old process gets back the disk that init wrote, whose word it takes with no admin. A node on its first disk still dials it.
func TestAReplacedAnchorAndANodeGoBackToTheirFirstDisks(t *testing.T) {
	for seed := *first; seed < *first+max(*seeds, 4); seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := newSim(t, seed, nil)
			s.setCount, s.reshapes, s.anchorsRemember = 1, false, false
			s.begin()
			s.RunFor(10 * s.election)
			s.does(func(a reshaper) { a.moveAnchor(s.anchors[0]) })
			s.RunFor(10 * s.election)
			s.startFaults()
			for _, m := range []*member{s.anchors[0], s.victims[0]} {
				s.replace(m.programs[0], func(*data) *data { return m.saved[0].copy() })
			}
			s.RunFor(s.storm)
			if s.finish().Counts["a replaced anchor forgets"] == 0 {
				t.Error("the anchor has not gone back")
			}
		})
	}
}

// The anchors all reboot before the map has the move, so no node can tell the old program that its place is its own again.
func TestAPowerCutInterruptsAnAnchorsMoveBack(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.setCount, s.budget, s.reshapes, s.firstLevel = 3, 3, 1, 1, false, pb.Level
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
