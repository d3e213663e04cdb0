package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const siteCount = 3

// drawSites, in one run of four, spreads the machines over three sites that are far enough apart for anchors to relay.
func (s *sim) drawSites(seed uint64) {
	if s.hasSites = seed%4 == 2; !s.hasSites {
		return
	}
	for i := range siteCount {
		s.SetRoundTrip(s.siteOf(i), s.siteOf(i+1), s.Between(3*time.Millisecond, s.election/6))
	}
	s.leaderZone = pick(s, "", s.siteOf(0), s.siteOf(2))
}

// siteOf deals the members of a role to the sites in turn. Their zones have the same names.
func (s *sim) siteOf(index int) string {
	if !s.hasSites {
		return ""
	}
	return fmt.Sprint("site-", index%siteCount+1)
}

// addSiteFaults adds to the kinds of faults that the run has drawn.
func (s *sim) addSiteFaults() {
	if !s.hasSites {
		return
	}
	for range 1 + len(s.kinds)/12 {
		s.kinds = append(s.kinds, fault{"site lost", pki.Node, (*sim).loseSite}, fault{"site cut off", pki.Node, (*sim).cutOffSite})
	}
	s.moments = append(s.moments, relayPassed, relayPassed)
}

// bySite divides all programs into those in the site of one, and the others.
func (s *sim) bySite(p *program) (inside, outside []*program) {
	isInside := func(other *program) bool { return other.machine.Site == p.machine.Site }
	return slices.DeleteFunc(s.everyone(), func(other *program) bool { return !isInside(other) }), slices.DeleteFunc(s.everyone(), isInside)
}

func (s *sim) loseSite(p *program, _ scene) bool {
	inside, _ := s.bySite(p)
	for _, victim := range inside {
		s.powerOff(victim)
	}
	return true
}

func (s *sim) cutOffSite(p *program, _ scene) bool {
	inside, outside := s.bySite(p)
	return s.cut(inside, outside, s.downtime())
}
