package sim

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const decade = 10 * 365 * 24 * time.Hour

// drawSkewed gives half of the runs one node whose clock is wrong from the start, and stays wrong after the storm.
// The other nodes' clocks are then right, and nothing waits for an ID's date: every call must end all the same.
func (s *sim) drawSkewed() {
	if s.Chance(0.5) {
		s.skewed = pick(s, s.nodes...).programs[0]
		s.skewed.machine.Skew = time.Duration(pick(s, -1, 1)) * s.Between(time.Hour, pick(s, 24*time.Hour, decade))
		s.note("fault: node clock wrong for good", "on", s.skewed, "by", s.skewed.machine.Skew)
	}
}

func (s *sim) jumpClock(p *program, _ scene) bool {
	if p.Role == pki.Node && s.skewed != nil && p != s.skewed {
		return false
	}
	p.machine.Skew = time.Duration(pick(s, -1, 1)) * s.Between(time.Millisecond, pick(s, time.Minute, decade))
	if p.Role == pki.Node && s.skewed == nil {
		s.maxSkew = max(s.maxSkew, p.machine.Skew)
	}
	return true
}

// namesWrongClocks reports whether the status names the skewed node, if its clock is far off, and no other.
// Clocks that only drift stay well within the ten minutes that an ID may be ahead.
func (s *sim) namesWrongClocks(status *admin.Status) bool {
	const far = 5 * time.Minute
	return !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool {
		if s.skewed == nil || s.skewed.Name != n.Name || s.skewed.removed { // a clone has a clock of its own
			return n.ClockSkew.Abs() > far
		}
		answers := n.Incarnation != 0
		return answers && s.skewed.machine.Skew.Abs() > far && n.Problem == ""
	})
}

// slowDials makes a machine's name lookups slow for the rest of the run, often slower than a dial's first time-out.
func (s *sim) slowDials(p *program, _ scene) bool {
	p.machine.DialTime = s.elections(0.5, 6)
	return true
}
