package sim

import (
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// queueHandshakes has clients wait at a node, as behind a crowd. It sends them signs of life for as long as it runs and is in reach.
func (s *sim) queueHandshakes(p *program, _ scene) bool {
	p.machine.HandshakeQueue = s.elections(0.5, 10)
	s.until(s.elections(2, 20), func() { p.machine.HandshakeQueue = 0 })
	return true
}

// spreadEagerly has a node ask clients to move even if it has only a few more than another.
func (s *sim) spreadEagerly(p *program, _ scene) bool {
	p.machine.SpareHandshakes = 1
	s.until(s.elections(2, 20), func() { p.machine.SpareHandshakes = 0 })
	return true
}

// overload has one node, or every node, fall behind with its reading. It then sheds calls, and rations new work.
// The delay is in proportion to no time-out, since the thresholds for that are fixed.
func (s *sim) overload(p *program, _ scene) bool {
	behind, lasts := s.Between(80*time.Millisecond, 800*time.Millisecond), s.elections(5, 40)
	for _, p := range pick(s, []*program{p}, s.programs(pki.Node)) {
		p.machine.Behind = behind
		s.until(lasts, func() { p.machine.Behind = 0 })
	}
	return true
}

// countCredits sees each reply.
func (s *sim) countCredits(reply *pb.Reply) {
	switch credit := reply.Credit; {
	case credit.GetLapseMs() != 0 && credit.Calls == 0:
		s.counts["clients told to wait for a credit"]++
	case credit.GetNumber() != 0:
		s.counts["credits sent by themselves"]++
	}
}

// countHeldWrite sees the error of each call.
func (s *sim) countHeldWrite(err error) {
	if err != nil && strings.Contains(err.Error(), "overloaded, so nothing was sent") {
		s.counts["calls that ended without a credit"]++
	}
}
