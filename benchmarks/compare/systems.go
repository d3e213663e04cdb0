package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// These are the two shapes of Ledgerlock's load. Any other name is a peer's.
const (
	fewConnections = "ledgerlock"
	fleet          = "fleet"
)

// fleetRate is a fleet's usual burst. A fleet's search starts there, and always reports it.
const fleetRate = 20_000

// A system is a peer, or a build of Ledgerlock under one shape of load.
type system struct {
	name  string
	build string // is empty for a peer, and for this checkout
}

func (s system) isPeer() bool { return s.name != fewConnections && s.name != fleet }

// isFleet reports whether each object has a client with its own connection. A peer's name says so before its settings.
func (s system) isFleet() bool {
	name, _, _ := strings.Cut(s.name, "/")
	return strings.HasSuffix(name, fleet)
}

func (s system) String() string { return strings.TrimSuffix(s.name+"="+s.build, "=") }

// parseSystems reads the list of --systems. An entry that starts with a digit is a further rate of the system before it.
func parseSystems(list string, duration time.Duration) (searches []*search, err error) {
	for entry := range strings.SplitSeq(list, ",") {
		name, text, hasRate := strings.Cut(entry, "@")
		text, isStart := strings.CutSuffix(text, "..")
		if entry != "" && '0' <= entry[0] && entry[0] <= '9' {
			if len(searches) == 0 || searches[len(searches)-1].bisect {
				return nil, fmt.Errorf("--systems: the rate %q must follow NAME@RATE", entry)
			}
			text, hasRate, isStart = entry, true, false
		} else {
			var sys system
			if sys.name, sys.build, _ = strings.Cut(name, "="); sys.name == "" || sys.isPeer() && sys.build != "" {
				return nil, fmt.Errorf("--systems: %q is not a peer, ledgerlock[=BUILD] or fleet[=BUILD]", entry)
			}
			s := newSearch(sys, duration)
			if s.bisect = !hasRate || isStart; s.bisect && s.name == fleet {
				s.required = []float64{fleetRate}
			}
			searches = append(searches, s)
		}
		if !hasRate {
			continue
		}
		rate, err := strconv.ParseUint(text, 10, 32)
		if err != nil || rate < lowestRate && (rate > 0 || isStart) {
			return nil, fmt.Errorf("--systems: the rate in %q must be a whole number from %d up", entry, lowestRate)
		}
		if s := searches[len(searches)-1]; isStart {
			s.first = float64(rate)
		} else {
			s.required = append(s.required, float64(rate))
		}
	}
	return searches, nil
}
