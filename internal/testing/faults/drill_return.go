package faults

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"
)

// This file has a drill's figures about the return of a whole fleet.

// returnGoal is the time in which 99% of a fleet should have a verified head and their verdicts.
const returnGoal = 20 * time.Second

// comeback is how the appliances fared once they were powered on.
type comeback struct {
	Arrivals []arrival // These are in the order of the appliances' numbers.
	// Effort was spent until the last had its head, and Watches from then until the last had its watch.
	Effort, Watches Effort
}

// arrival is one appliance's return. Its times count from the step, in endUnit. Each is 0 if that never came, or was not needed.
type arrival struct {
	Began, Verdict, Head, Watch int64
	Tried                       tries // It had opened these sockets when it had its head.

	number, part uint32 // The report sets these. A part goes by its first number.
}

// add takes the comeback of the part that starts at a number.
func (c *comeback) add(part comeback, first int) {
	for i, a := range part.Arrivals {
		a.number, a.part = uint32(first+i), uint32(first)
		c.Arrivals = append(c.Arrivals, a)
	}
	c.Effort.add(part.Effort)
	c.Watches.add(part.Watches)
}

// powerOn starts every appliance at once, and returns when all are back, with their watches, or have run out of patience.
func (f *fleet) powerOn(due int64) (c comeback) {
	since := func(at int64) int64 {
		if at == 0 {
			return 0
		}
		return max((at-due+endUnit-1)/endUnit, 1)
	}
	before := effortSoFar()
	f.hit(everyone, (*appliance).powerOn)
	caughtUp := effortSoFar()
	c.Effort = caughtUp.since(before)
	for _, a := range f.appliances {
		p := a.process.Load().caughtUp
		c.Arrivals = append(c.Arrivals, arrival{Began: since(p.began), Verdict: since(p.verdict), Head: since(p.head), Tried: p.tried})
	}
	slog.Info("the appliances have their heads", "times", c.phase(func(a arrival) int64 { return a.Head }).String(), "requests", c.Effort.ways(), "handshakes", c.Effort.Handshakes)
	if f.Watching {
		f.awaitWatches(watchBound-time.Duration(now()-due), func(a *appliance, at int64) { c.Arrivals[int(a.number)-f.First].Watch = since(at) })
		c.Watches = effortSoFar().since(caughtUp)
		slog.Info("their watches are back", "times", c.phase(func(a arrival) int64 { return a.Watch }).String(), "handshakes", c.Watches.Handshakes)
	}
	return c
}

// phase has the times at which appliances reached one point of their return, in order.
type phase []int64

func (c comeback) phase(time func(arrival) int64) (p phase) {
	for _, a := range c.Arrivals {
		if at := time(a); at != 0 {
			p = append(p, at*endUnit)
		}
	}
	slices.Sort(p)
	return p
}

func (p phase) within(limit time.Duration) int {
	n, _ := slices.BinarySearch(p, int64(limit)+1)
	return n
}

func (p phase) String() string {
	at := func(percent int) float64 { return time.Duration(percentile(p, percent)).Seconds() }
	return fmt.Sprintf("half after %.1f s, 90%% after %.1f s, 99%% after %.1f s, the last after %.1f s", at(50), at(90), at(99), at(100))
}

// describeReturn prints the figures of a fleet that was powered on at a time. Shards has each appliance's.
// It fails if a request for the status did, a node passed its memory budget, or a watch was late.
func (d *Drill) describeReturn(c comeback, shards map[uint32]uint32, all sightings, from int64, line func(label, figures string)) (err error) {
	per := func(total int64) float64 { return float64(total) / float64(d.Appliances) }
	reached := func(label string, time func(arrival) int64, limit time.Duration) phase {
		p := c.phase(time)
		line(label, fmt.Sprintf("%d (%.2f%%) of %d within %v; %v", p.within(limit), per(100*int64(p.within(limit))), d.Appliances, limit, p))
		line("  the last 1%", c.describeLast(time, shards))
		return p
	}
	cost := func(e Effort, nodes time.Duration) {
		line("  for each appliance", fmt.Sprintf("%.2f connections, %.2f handshakes, of which %.2f ended unanswered and %.2f later",
			per(e.Connections), per(e.Handshakes), per(e.GivenUp), per(e.Left)))
		line("  their requests", e.ways())
		line("  processor time for each", fmt.Sprintf("%.2f ms of the nodes', %.2f ms of its own", per(int64(nodes))/1e6, per(int64(e.CPU))/1e6))
	}
	line("their programs ran", c.phase(func(a arrival) int64 { return a.Began }).String())
	verdicts := c.phase(func(a arrival) int64 { return a.Verdict })
	line("pending verdicts", fmt.Sprintf("%d; %v", len(verdicts), verdicts))
	end := from + percentile(reached("a head and every verdict", func(a arrival) int64 { return a.Head }, returnGoal), 100)
	forHeads := all.nodesCPU(from, end)
	cost(c.Effort, forHeads)
	if d.Watching {
		watches := reached("a node that holds the watch", func(a arrival) int64 { return a.Watch }, watchBound)
		end = max(end, from+percentile(watches, 100))
		cost(c.Watches, all.nodesCPU(from, end)-forHeads)
		if late := d.Appliances - watches.within(watchBound); late > 0 {
			err = fmt.Errorf("%d watches were not back within %v", late, watchBound)
		}
	}
	return errors.Join(err, all.during(from, end+int64(statusEvery)).describe(line))
}

// describeLast compares the appliances that were last at some point with the whole fleet, to show what has held them up.
func (c comeback) describeLast(time func(arrival) int64, shards map[uint32]uint32) string {
	all := slices.SortedFunc(slices.Values(c.Arrivals), func(a, b arrival) int {
		return cmp.Compare(uint64(time(a)-1), uint64(time(b)-1)) // Those that never came are last.
	})
	last := all[len(all)*99/100:]
	share := func(some []arrival, has func(arrival) bool) (percent float64) {
		for _, a := range some {
			if has(a) {
				percent += 100 / float64(len(some))
			}
		}
		return percent
	}
	var findings []string
	compare := func(what string, has func(arrival) bool) {
		findings = append(findings, fmt.Sprintf("%.0f%% %s (%.0f%% of all)", share(last, has), what, share(all, has)))
	}
	commonest := func(what string, key func(arrival) uint32) {
		counts := map[uint32]int{}
		for _, a := range last {
			counts[key(a)]++
		}
		if keys := slices.Sorted(maps.Keys(counts)); len(keys) > 0 {
			most := slices.MaxFunc(keys, func(a, b uint32) int { return cmp.Compare(counts[a], counts[b]) })
			compare(fmt.Sprint(what, most), func(a arrival) bool { return key(a) == most })
		}
	}
	compare("were in doubt", func(a arrival) bool { return a.Verdict != 0 })
	compare("tried several nodes for their heads", func(a arrival) bool { return a.Tried.Flows > 1 })
	compare("dialed before those", func(a arrival) bool { return a.Tried.Dials > 0 })
	commonest("are in shard ", func(a arrival) uint32 { return shards[a.number] })
	commonest("are in the part from number ", func(a arrival) uint32 { return a.part })
	return strings.Join(findings, ", ")
}
