package sim

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// The anchors run for a while with other memory directories. Then every disk goes back, and they get their first directories again.
func TestASkippedMemoryReturnsWithOldDisks(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.setCount, s.reshapes, s.anchorsRemember, s.copiesFiles = 3, 3, 1, false, true, false
	s.firstLevel = pb.Level
	s.begin()
	s.RunFor(10 * s.election)
	servers := s.programs(pki.Node, pki.Anchor)
	restart := func(meanwhile func(*program)) {
		for _, p := range servers {
			s.kill(p)
			meanwhile(p)
			p.machine.SwitchMemory()
		}
		for _, p := range servers {
			s.start(p)
		}
		s.RunFor(60 * s.election)
	}
	old := map[*program]*data{}
	restart(func(p *program) { old[p] = p.data.copy() })
	if s.counts["words given"] == 0 {
		t.Fatal("the anchors needed no word")
	}
	restart(func(p *program) { s.replaceData(p, old[p]) })
	s.finish()
}
