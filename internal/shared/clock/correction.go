package clock

import (
	"slices"
	"time"
)

// A restored cluster takes its date from one node, so an error within the tolerance matters too. Such an error may be
// no larger than that of a reading. So a clock is corrected only by as much as most clocks, its own among them,
// are certainly ahead of it or behind it. A slow answer or a pause makes a reading less certain, and never wrong.

// freshFor is how long a reading counts toward a correction.
const freshFor = 30 * time.Second

// Moment is a time by both of this machine's clocks.
type Moment struct {
	millis  int64
	elapsed time.Duration
}

// Moment returns the present one.
func (c *Clock) Moment() Moment { return Moment{c.Runtime.Now().UnixMilli(), c.Elapsed()} }

// Correction is how far the cluster's time is ahead of this machine's wall clock, however little that is.
func (c *Clock) Correction() time.Duration {
	own := c.Runtime.Now()
	now, _ := c.corrected(own)
	return now.Sub(own)
}

func (c *Clock) corrected(own time.Time) (time.Time, Basis) {
	median, basis := c.decide(own)
	if !median.Equal(own) {
		return median, basis
	}
	heard := c.heard.Load()
	now := Moment{own.UnixMilli(), c.Elapsed()}
	var room [2*maxReadings + 1]int64
	others := certainLeads(room[:0], heard.nodes, now)
	least, most := -Tolerance.Milliseconds(), Tolerance.Milliseconds()
	if len(others) == 1 { // The anchors only decide between the two nodes.
		least, most = max(least, min(others[0], 0)), min(most, max(others[0], 0))
	}
	if len(others) < 2 {
		others = certainLeads(others, heard.anchors, now)
	}
	all := append(others, 0)
	slices.Sort(all)
	// Most clocks lead by at least the first of the two in the middle, and most by at most the second.
	lead := max(all[(len(all)-1)/2], 0) + min(all[len(all)/2], 0)
	if lead = min(max(lead, least), most); lead == 0 {
		return own, basis
	}
	return time.UnixMilli(now.millis + lead), basis
}

// certainLeads is like leads, but of all the leads that a fresh reading allows, it takes the nearest to 0.
func certainLeads(list []int64, readings []reading, now Moment) []int64 {
	for _, r := range readings {
		if age := now.elapsed - r.at; age < freshFor {
			// Monotonic time stands still while a machine is suspended, so the wall clock may know better how much has passed.
			longest := max((now.elapsed-r.asked.elapsed).Milliseconds(), now.millis-r.asked.millis) + 1
			earliest, latest := r.millis+age.Milliseconds(), r.millis+longest
			list = append(list, min(max(now.millis, earliest), latest)-now.millis)
		}
	}
	return list
}
