package sim

import "testing"

func TestFaultsStrikeWholeHosts(t *testing.T) {
	disasters(t, func(s *sim) { s.nodeCount, s.replicas = pick(s, 3, 3, 5), 3 }, func(s *sim) {
		if kinds := s.shareHosts(); s.Chance(0.5) {
			s.kinds = kinds
		}
		s.victims = s.nodes
		s.startReshaper()
	}, "fault: node host restored", "fault: node hosts restored together", "fault: node host cloned", "anchors that filled themselves", "words withheld")
}
