package anchor

import "time"

// An anchor that many busy nodes share would sync without a pause, for a record or two each time, and a small machine
// then stalls for want of processor time. So it starts at most one turn in each crowdedRound, and one fsync covers more.
// journal/pacing-small-nodes.md has the measurements.
const (
	crowdedRound = 2 * time.Millisecond
	// An anchor is crowded from so many connections and requests a second. With fewer, the wait would gather too little.
	crowdedCallers, crowdedRate = 8, 1500
	paceWindow                  = 50 * time.Millisecond
)

// pace measures an anchor's load. The zero value is ready.
type pace struct {
	since    time.Duration // This is when the current measurement began.
	requests int
	crowded  bool
}

// round counts a turn's requests, and returns the least time from its start to that of the next.
func (p *pace) round(now time.Duration, requests, callers int) time.Duration {
	p.requests += requests
	if took := now - p.since; took >= paceWindow {
		*p = pace{since: now, crowded: callers >= crowdedCallers && float64(p.requests) >= crowdedRate*took.Seconds()}
	}
	if !p.crowded || requests == 0 {
		return 0
	}
	return crowdedRound
}
