package machine

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Do is one step of a script: it runs a process to its end, and reports whether that came within the limit.
// If not, the process is killed.
func (m *Machine) Do(identity pki.Identity, limit time.Duration, main func(*Process)) bool {
	p := m.Start(identity, main)
	defer p.Kill()
	return m.world.RunUntil(limit, func() bool { return !p.Alive() })
}

// Part cuts a machine off from some others, in both directions, until heal is called.
func (w *World) Part(m *Machine, from ...*Machine) (heal func()) {
	var heals []func()
	for _, other := range from {
		heals = append(heals, w.Cut(m, other), w.Cut(other, m))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// Sever breaks all of a machine's connections, and loses what is on its way.
func (w *World) Sever(m *Machine) {
	for _, pipe := range w.Pipes() {
		if pipe.From.Machine == m {
			pipe.Reset()
		}
	}
}
