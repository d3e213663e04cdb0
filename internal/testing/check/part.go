package check

import (
	"cmp"
	"maps"
	"slices"
)

// Part is what is left of some objects' history once it has been checked where it was recorded:
// the findings, and the few events that the rules across objects need. A thousand machines' records
// are too large to gather, and their parts are not. No object may be in two parts.
type Part struct {
	Report
	// Spans are the first and last receipt of each key generation in each shard's log, without their hashes and times.
	Spans  []Event
	Latest []LatestCommit
	// Retired has the reports of retirements.
	Retired []Event
}

// LatestCommit is the receipt, of all under one key generation, that is known to have committed latest.
type LatestCommit struct {
	Receipt Event
	After   Event // began before the commit
}

// retiredBefore checks that a receipt's key generation was not reported retired before an event that its commit followed.
func (c *checker) retiredBefore(receipt, after *Event) {
	if r := c.retirement(receipt.Key); r != nil && c.before(r.End, after.Start) {
		c.broke(ActiveKey, "a version committed after its key generation was reported retired", receipt, r, after)
	} else if latest, ok := c.latest[receipt.Key]; !ok || after.Start > latest.After.Start {
		c.latest[receipt.Key] = LatestCommit{*receipt, *after}
	}
}

// Part applies every rule that needs no other objects' events.
func (h *History) Part(o Options) *Part {
	c := newChecker(o)
	c.history(h)
	p := &Part{Report: c.report, Retired: c.retired}
	for _, key := range slices.Sorted(maps.Keys(c.latest)) {
		p.Latest = append(p.Latest, c.latest[key])
	}
	for _, span := range c.keys {
		for _, e := range slices.Compact([]Event{span.first, span.last}) {
			s := e.Statement
			s.Hash, s.Previous, s.Sum, s.Version, s.Writer = 0, 0, 0, 0, 0
			p.Spans = append(p.Spans, Event{Op: Learn, Outcome: Committed, Object: e.Object, Statement: s})
		}
	}
	slices.SortFunc(p.Spans, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Index, b.Index), cmp.Compare(a.Object, b.Object))
	})
	return p
}

// Merge applies the remaining rules. It finds a rule broken exactly if a check of the whole history would,
// though it may count fewer violations.
func Merge(parts []*Part, o Options) *Report {
	c := newChecker(o)
	r := &c.report
	for _, p := range parts {
		c.retired = append(c.retired, p.Retired...)
		r.Objects, r.Versions, r.Calls = r.Objects+p.Objects, r.Versions+p.Versions, r.Calls+p.Calls
		for outcome, n := range p.Outcomes {
			r.Outcomes[outcome] += n
		}
		for _, v := range p.Violations {
			if r.Broken[v.Rule] < examplesPerRule {
				r.Violations = append(r.Violations, v)
			}
		}
		for rule, n := range p.Broken {
			r.Broken[rule] += n
		}
	}
	c.retired = earliestRetirements(c.retired)
	for _, p := range parts {
		for _, latest := range p.Latest {
			c.retiredBefore(&latest.Receipt, &latest.After)
		}
		for _, receipt := range p.Spans {
			c.noteKey(&receipt)
		}
	}
	return c.finish()
}
