package faults

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// Report prints a drill's figures, from the digests of all its appliances and of its admin, and finishes the check.
// With every above 0 it also prints the latency in steps of that length. The error says which promise was broken, or what else went wrong.
func (d *Drill) Report(paths []string, every time.Duration, out io.Writer) error {
	var digests []*digest
	var parts []*check.Part
	var failures []error
	var back comeback
	var seen sightings
	t, tally := newTimeline(), Tally{}
	efforts := make([]Effort, len(d.Steps)-1) // from each step until the next
	for _, path := range paths {
		g, err := readDigest(path)
		if err != nil {
			return err
		}
		if g.Start != d.Start.UnixNano() {
			return fmt.Errorf("%q is from a drill that started at %s", path, time.Unix(0, g.Start).UTC().Format(time.RFC3339))
		}
		if g.Failure != "" {
			failures = append(failures, fmt.Errorf("%s: %q", path, g.Failure))
		}
		digests, parts = append(digests, g), append(parts, g.Part)
		g.unpack(t)
		back.add(g.Comeback, g.First)
		seen = append(seen, g.Sightings...)
		for i := range min(len(efforts), len(g.Efforts)-1) {
			efforts[i].add(g.Efforts[i+1].since(g.Efforts[i]))
		}
		for name, n := range g.Tally {
			tally[name] += n
		}
	}
	slices.SortFunc(t.spans, func(a, b span) int { return cmp.Compare(a.end, b.end) })
	var total Effort
	for i, s := range d.Steps[:len(d.Steps)-1] {
		failures = append(failures, d.describe(t, back, seen, s, d.time(d.Steps[i+1]), out))
		printLine(out, "all requests", efforts[i].traffic())
		total.add(efforts[i])
	}
	fmt.Fprintln(out, "in the whole timetable:", total.traffic())
	for at := time.Duration(0); every > 0 && at < d.Steps[len(d.Steps)-1].At; at += every {
		from, to := d.time(Step{At: at}), d.time(Step{At: at + every})
		fmt.Fprintf(out, "%7.1fs  %s\n", at.Seconds(), t.during(from, to).latency(from, to, everyone))
	}
	for _, name := range slices.Sorted(maps.Keys(tally)) {
		fmt.Fprintf(out, "%d %s\n", tally[name], name)
	}
	report := check.Merge(parts, d.strictness())
	fmt.Fprintln(out, report)
	return errors.Join(append(failures, d.whole(digests), report.Err())...)
}

// whole checks that the digests are the admin's, and those of every appliance, each once.
func (d *Drill) whole(digests []*digest) error {
	slices.SortFunc(digests, func(a, b *digest) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Clients, b.Clients))
	})
	if len(digests) == 0 || digests[0].Clients != 0 {
		return errors.New("the admin's digest is missing")
	}
	next := 0
	for _, g := range digests {
		if g.First != next {
			break
		}
		next += g.Clients
	}
	if last := digests[len(digests)-1]; next != d.Appliances || last.First+last.Clients != next {
		return fmt.Errorf("the digests are not those of %d appliances, each once: look at number %d", d.Appliances, next)
	}
	return nil
}

func printLine(out io.Writer, label, figures string) {
	fmt.Fprintf(out, "    %-28s %s\n", label+":", figures)
}

// reactionTime is what a cluster is given to move its work away from a slow machine.
const reactionTime = 3 * time.Second

// describe prints the figures from a step until a time.
func (d *Drill) describe(t *timeline, back comeback, seen sightings, s Step, until int64, out io.Writer) error {
	from, a := d.time(s), acts[s.Act]
	line := func(label, figures string) { printLine(out, label, figures) }
	fmt.Fprintln(out, s)
	window := t.during(from, until)
	switch {
	case s.Act == actRestoreShard:
		shard, err := t.refusing(from+int64(downTime), until)
		if err != nil {
			return fmt.Errorf("%v: %w", s, err)
		}
		line(fmt.Sprint("shard ", shard), "no verdict, "+t.doubts(until, t.inShard(shard))+" after the next step")
		line("the other shards", window.latency(from, until, not(t.inShard(shard))))
	case s.Act == actReboot:
		if answered := t.during(from+int64(downTime), until).spans; len(answered) > 0 {
			return fmt.Errorf("%v: %d verdicts came while the anchors had to wait for the word", s, len(answered))
		}
		line("everyone", "no verdict, "+t.doubts(until, everyone)+" after the next step")
	case s.Act == actPowerOn:
		line("new commits", window.offeredSince(from).latency(from, until, everyone))
		if err := d.describeReturn(back, t.shards, seen, from, line); err != nil {
			return fmt.Errorf("%v: %w", s, err)
		}
	case s.Act == actStart && len(window.spans) > 0 && len(seen) > 0:
		line("connections of a node", seen.during(from, until).spread(from, nil))
		if slow := seen.during(0, until).everSlow(); len(slow) > 0 {
			line(fmt.Sprint("without the ", len(slow), " once slow"), seen.during(from, until).spread(from, slow))
		}
		line("everyone", window.latency(from, until, everyone))
		line("their slowest second", window.slowestSecond(from, until, everyone))
	case a.slows:
		reacted := min(from+int64(reactionTime), until)
		line(fmt.Sprint("the first ", reactionTime), window.latency(from, reacted, everyone))
		line("after that", window.latency(reacted, until, everyone))
	case a.victims == nil:
		line("everyone", window.latency(from, until, everyone))
	default:
		victims := a.victims(d)
		if s.Act == actHeal || s.Act == actPartitionEnds {
			line("time to a verdict", t.doubts(from, victims))
		} else if a.forgets {
			line("time to learn what committed", t.learning(from+int64(doubtTime), until, victims))
			line("their fences' advances, ever", t.fences(victims))
		}
		line("everyone else", window.latency(from, until, not(victims)))
		line("their slowest second", window.slowestSecond(from, until, not(victims)))
	}
	return nil
}

// during has the verdicts that came between two times. The spans must be in the order of their ends.
func (t *timeline) during(from, to int64) *timeline {
	at := func(time int64) int {
		i, _ := slices.BinarySearchFunc(t.spans, time, func(s span, time int64) int { return cmp.Compare(s.end, time) })
		return i
	}
	return &timeline{spans: t.spans[at(from):at(max(from, to))]}
}

// refusing returns the one shard that gave no verdict between two times.
func (t *timeline) refusing(from, to int64) (uint32, error) {
	silent := map[uint32]bool{}
	for _, shard := range t.shards {
		silent[shard] = true
	}
	for _, s := range t.during(from, to).spans {
		delete(silent, t.shards[s.client])
	}
	shards := slices.Sorted(maps.Keys(silent))
	if len(shards) != 1 {
		return 0, fmt.Errorf("exactly one shard had to refuse, and these did: %v", shards)
	}
	return shards[0], nil
}

func (t *timeline) inShard(shard uint32) group {
	return func(client uint32) bool { return t.shards[client] == shard }
}

func not(g group) group { return func(client uint32) bool { return !g(client) } }
