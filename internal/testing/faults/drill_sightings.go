package faults

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
)

// This file has what a drill's admin sees of the return of a whole fleet, and of machines that were stopped.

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

// nodesCPU is the processor time that the nodes used between two times, as far as the statuses around those show.
func (all sightings) nodesCPU(from, to int64) (used time.Duration) {
	before := all.during(0, from).latest()
	for name, n := range all.during(from, to+int64(statusEvery)).latest() {
		if used += n.CPU; n.Uptime >= before[name].Uptime {
			used -= before[name].CPU
		}
	}
	return used
}

// describe prints what the statuses of a return showed. It fails if one got no answer, or a node passed its memory budget.
func (all sightings) describe(line func(label, figures string)) (err error) {
	var answers []int64
	var largest nodeSighting
	fewestNodes, failed, overBudget := len(all.latest()), 0, ""
	for _, s := range all {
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
