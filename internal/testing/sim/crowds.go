package sim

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
