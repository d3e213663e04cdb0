package faults

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
)

// This file has a drill's figures about the return of a whole fleet, and of machines that were stopped.

// returnGoal is the time in which 99% of a fleet should be back.
const returnGoal = time.Minute

// comeback is how the appliances fared once they were powered on.
type comeback struct {
	Waits  []int64 // Waits are in endUnit. Each lasted until an appliance had a verified head and its pending verdict.
	Effort Effort
}

// powerOn starts every appliance at once, and returns when all are back or have run out of patience.
func (f *fleet) powerOn(due int64) (c comeback) {
	before := effortSoFar()
	f.hit(everyone, (*appliance).powerOn)
	c.Effort = effortSoFar().since(before)
	for _, back := range f.returns {
		c.Waits = append(c.Waits, (back-due+endUnit-1)/endUnit)
	}
	return c
}

// sighting is one request for the status by a drill's admin.
type sighting struct {
	Start, End int64
	Failed     bool
	Nodes      map[string]nodeSighting // Nodes has those that answered.
}

type nodeSighting struct {
	Connections int
	CPU, Uptime time.Duration
	Memory      uint64
	Slow        bool
}

func sight(start int64, status *admin.Status) sighting {
	s := sighting{Start: start, End: now(), Failed: status == nil, Nodes: map[string]nodeSighting{}}
	if status != nil {
		for _, n := range status.Nodes {
			if n.Uptime > 0 {
				s.Nodes[n.Name] = nodeSighting{n.Connections, n.CPU, n.Uptime, n.MemoryBytes, n.Slow != nil}
			}
		}
	}
	return s
}

// connections leaves some nodes out.
func (s sighting) connections(except map[string]bool) (fewest, most int) {
	fewest = math.MaxInt
	for name, n := range s.Nodes {
		if !except[name] {
			fewest, most = min(fewest, n.Connections), max(most, n.Connections)
		}
	}
	return min(fewest, most), most
}

// sightings are in the order of time.
type sightings []sighting

func (all sightings) during(from, to int64) sightings {
	return slices.DeleteFunc(slices.Clone(all), func(s sighting) bool { return s.End < from || s.Start >= to })
}

// latest has what each node last said.
func (all sightings) latest() map[string]nodeSighting {
	nodes := map[string]nodeSighting{}
	for _, s := range all {
		for name, n := range s.Nodes {
			nodes[name] = n
		}
	}
	return nodes
}

// describeReturn prints the figures of a fleet that was powered on at a time.
// It fails if a request for the status did, or a node passed its memory budget.
func (d *Drill) describeReturn(c comeback, all sightings, from int64, line func(label, figures string)) (err error) {
	var waits, answers []int64
	inTime := 0
	for _, wait := range c.Waits {
		if waits = append(waits, wait*endUnit); wait*endUnit <= int64(returnGoal) {
			inTime++
		}
	}
	per := func(total int64) float64 { return float64(total) / float64(d.Appliances) }
	line("a head and every verdict", fmt.Sprintf("%.2f%% of %d within %v, %s", per(100*int64(inTime)), d.Appliances, returnGoal, percentiles(waits)))
	line("for each appliance", fmt.Sprintf("%.2f connections, %.2f handshakes, of which %.2f ended unanswered and %.2f later",
		per(c.Effort.Connections), per(c.Effort.Handshakes), per(c.Effort.GivenUp), per(c.Effort.Left)))
	line("their requests", c.Effort.ways())

	before, meanwhile := all.during(0, from).latest(), all.during(from, from+percentile(waits, 100)+int64(statusEvery))
	var used time.Duration
	for name, n := range meanwhile.latest() {
		if used += n.CPU; n.Uptime >= before[name].Uptime {
			used -= before[name].CPU
		}
	}
	line("processor time for each", fmt.Sprintf("%.2f ms of the nodes', %.2f ms of its own", per(int64(used))/1e6, per(int64(c.Effort.CPU))/1e6))

	var largest nodeSighting
	fewestNodes, failed, overBudget := len(meanwhile.latest()), 0, ""
	for _, s := range meanwhile {
		if s.Failed {
			failed++
			continue
		}
		answers, fewestNodes = append(answers, s.End-s.Start), min(fewestNodes, len(s.Nodes))
		for name, n := range s.Nodes {
			if n.Memory > memoryBudget(n.Connections) {
				overBudget = name
			}
			if n.Memory > largest.Memory {
				largest = n
			}
		}
	}
	line("status, on a new connection", fmt.Sprintf("%d answers, each from %d nodes or more, %s", len(answers), fewestNodes, percentiles(answers)))
	line("the largest node", fmt.Sprintf("%d MiB, with %d connections", largest.Memory>>20, largest.Connections))
	if failed > 0 {
		err = fmt.Errorf("status got no answer %d times", failed)
	}
	if overBudget != "" {
		err = errors.Join(err, fmt.Errorf("%s passed its memory budget", overBudget))
	}
	return err
}

// everSlow names the nodes that have called themselves slow. They may have sent their clients away.
func (all sightings) everSlow() map[string]bool {
	slow := map[string]bool{}
	for _, s := range all {
		for name, n := range s.Nodes {
			if n.Slow {
				slow[name] = true
			}
		}
	}
	return slow
}

// spread says when the nodes of the last status, except for some, first had about as many connections as each other.
func (all sightings) spread(from int64, except map[string]bool) string {
	all = slices.DeleteFunc(slices.Clone(all), func(s sighting) bool { return s.Failed })
	if len(all) == 0 {
		return "no status answered"
	}
	last := all[len(all)-1]
	fewest, most := last.connections(except)
	text := fmt.Sprintf("%d to %d by the next step, with %d nodes answering", fewest, most, len(last.Nodes))
	for _, s := range all {
		if len(s.Nodes) >= len(last.Nodes) && spreadOut(s.connections(except)) {
			return fmt.Sprintf("%s, and spread out after %.0f s", text, time.Duration(s.End-from).Seconds())
		}
	}
	return text + ", and not spread out"
}
