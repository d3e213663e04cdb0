package sim

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// These faults leave a machine alive, but slow. One machine of a run may stay mildly slow after the storm,
// so that the recovery and all checks on progress must pass beside it.

// slowdown makes a program slow, and returns how to undo that. The time is in proportion to the harm.
type slowdown func(p *program, d time.Duration) (undo func())

func slowDisk(p *program, d time.Duration) (undo func()) {
	disk := p.data.disk
	before := disk.SyncTime
	disk.SyncTime = d // The next start mends it.
	return func() { disk.SyncTime = min(disk.SyncTime, before) }
}

func capSyncs(p *program, d time.Duration) (undo func()) {
	disk := p.data.disk
	disk.SyncsPerSecond = max(int(time.Second/d), 1)
	return func() { disk.SyncsPerSecond = 0 }
}

func slowNetwork(p *program, d time.Duration) (undo func()) {
	p.machine.Delay = d / 2
	return func() { p.machine.Delay = 0 }
}

func losePackets(p *program, _ time.Duration) (undo func()) {
	p.machine.Loss = 0.1
	return func() { p.machine.Loss = 0 }
}

func starve(p *program, d time.Duration) (undo func()) {
	p.machine.Lateness = d / 8
	return func() { p.machine.Lateness = 0 }
}

// slowDownOne makes a fault of a slowdown. It lasts long enough to be noticed.
func slowDownOne(slow slowdown) func(*sim, *program, scene) bool {
	return func(s *sim, p *program, _ scene) bool {
		if s.staysSlow == nil && s.Chance(0.2) {
			s.staysSlow = p
			slow(p, s.elections(0.05, 0.25))
			s.note("a machine stays slow", "on", p)
		} else {
			s.until(s.elections(3, 30), slow(p, s.elections(0.07, 7)))
		}
		return true
	}
}

// slowDownAll gives every node, every anchor or both the same slow disk, and perhaps a starved processor.
func (s *sim) slowDownAll(*program, scene) bool {
	d, lasts, starved := s.elections(0.3, 7), s.elections(5, 50), s.Chance(0.3)
	for _, p := range pick(s, s.programs(pki.Node), s.programs(pki.Anchor), s.programs(pki.Node, pki.Anchor)) {
		if s.until(lasts, slowDisk(p, d)); starved {
			s.until(lasts, starve(p, min(d, s.election)))
		}
	}
	return true
}
