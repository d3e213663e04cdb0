package check

import (
	"cmp"
	"fmt"
	"slices"
)

// link is one version of an object.
type link struct {
	receipt *Event
	offer   *Event // the earliest that could have made it, or nil
}

// chain puts an object's receipts in order, and checks that they and all heads form one chain of
// what was offered. Versions that nobody saw are left out.
func (c *checker) chain(events []*Event, ids []*transaction) []link {
	var chain []link
	changes := map[uint64]link{}
	for _, t := range ids {
		if t.verdict == nil || t.verdict.Kind != Receipt {
			continue
		}
		l := link{t.verdict, c.origin(t)}
		chain = append(chain, l)
		if l.offer == nil || l.offer.Change == 0 {
			continue
		}
		if first, twice := changes[l.offer.Change]; twice {
			c.broke(AtMostOnce, "one change committed under two IDs", first.offer, first.receipt, l.offer, l.receipt)
		}
		changes[l.offer.Change] = l
	}
	slices.SortStableFunc(chain, func(a, b link) int { return cmp.Compare(a.receipt.Version, b.receipt.Version) })
	previous := &Event{}
	for _, l := range chain {
		r := l.receipt
		switch {
		case r.Version == 0:
			c.broke(OneChain, "a receipt is for version 0", r)
		case r.Version == previous.Version:
			c.broke(OneChain, "two IDs committed the same version", previous, r)
		case r.Version == 1 && r.Previous != 0:
			c.broke(OneChain, "the first version follows another", r)
		case r.Version == previous.Version+1 && r.Previous != previous.Hash:
			c.broke(OneChain, "a version does not follow the one before", previous, r)
		case r.Key < previous.Key:
			c.broke(ActiveKey, "the key generation fell along the chain", previous, r)
		}
		previous = r
	}
	c.heads(events, chain)
	return chain
}

// find returns the position of the first link at or above a version, and whether it has that version.
func find(chain []link, version uint64) (int, bool) {
	return slices.BinarySearchFunc(chain, version, func(l link, v uint64) int { return cmp.Compare(l.receipt.Version, v) })
}

// origin returns the earliest offer that a committed ID's version agrees with.
func (c *checker) origin(t *transaction) *Event {
	receipt, owner := t.verdict, t.owner()
	for _, e := range t.answers {
		switch {
		case e.Contents == 0 || e.Kind != Receipt:
		case receipt.Contents == 0:
			receipt = e
		case receipt.Contents != e.Contents:
			c.broke(Exact, "one version was read with two different contents", receipt, e)
		}
	}
	for _, o := range t.offers {
		if (owner == nil || o.Request == owner.Request) && agrees(o.Contents, receipt.Contents) &&
			agrees(o.Version, receipt.Version) && agrees(o.Writer, receipt.Writer) {
			return o
		}
	}
	c.broke(Exact, "nobody sent this ID with these contents, on this head, as this writer",
		append([]*Event{receipt}, t.offers[:min(len(t.offers), 4)]...)...)
	return nil
}

// agrees compares two values, either of which may be unknown.
func agrees(a, b uint64) bool { return a == 0 || b == 0 || a == b }

// heads checks that every head that was read or stated is on the chain.
func (c *checker) heads(events []*Event, chain []link) {
	for _, e := range events {
		if e.readsHead() || e.Kind == Closure || e.Kind == Horizon {
			if i, ok := find(chain, e.Version); ok && chain[i].receipt.Hash != e.Hash {
				c.broke(OneChain, "a head is not on the chain", chain[i].receipt, e)
			}
		}
	}
}

// wholeChain checks that an audit saw all of the chain.
func (c *checker) wholeChain(events []*Event, chain []link) {
	var audit *Event
	var dropped uint64 // the highest version that a horizon names
	for _, e := range events {
		if e.Kind == Horizon {
			dropped = max(dropped, e.Version)
		}
		if e.Op == Audit && e.Outcome == Answered {
			audit = e
		}
	}
	if audit == nil {
		if c.Bound > 0 {
			c.broke(WholeRecord, "the object has no audit", events[len(events)-1])
		}
		return
	}
	above, _ := find(chain, audit.Version+1)
	for _, l := range chain[above:] {
		if c.before(l.receipt.End, audit.Start) {
			c.broke(Durable, "a commit is beyond the final head", l.receipt, audit)
		}
	}
	if first, _ := find(chain, dropped+1); dropped+uint64(max(above-first, 0)) < audit.Version {
		c.broke(WholeRecord, fmt.Sprintf("only %d versions after %d, up to the final head, have a receipt", above-first, dropped), audit)
	}
}

// fences checks that writer generations only rise, and that an Open divides the chain:
// older writers up to its head, and none after it.
func (c *checker) fences(events []*Event, chain []link) {
	for i := 1; i < len(chain); i++ {
		if a, b := chain[i-1].receipt, chain[i].receipt; b.Writer < a.Writer && a.Version < b.Version {
			c.broke(Fence, "the writer generation fell along the chain", a, b)
		}
	}
	var opens []*Event
	for _, e := range events {
		if e.Op != Open || e.Outcome != Answered || e.Writer == 0 {
			continue
		}
		opens = append(opens, e)
		next, _ := find(chain, e.Version+1)
		if next < len(chain) && chain[next].receipt.Writer < e.Writer {
			c.broke(Fence, "an older writer committed after a session opened", e, chain[next].receipt)
		}
		if next > 0 && chain[next-1].receipt.Writer >= e.Writer {
			c.broke(Fence, "a session opened without advancing the fence", chain[next-1].receipt, e)
		}
	}
	slices.SortStableFunc(opens, func(a, b *Event) int { return cmp.Compare(a.Writer, b.Writer) })
	var latest *Event // of the opens with lower generations, the last to start
	for i, e := range opens {
		switch {
		case i > 0 && opens[i-1].Writer == e.Writer:
			c.broke(Fence, "two sessions have one writer generation", opens[i-1], e)
		case latest != nil && c.before(e.End, latest.Start):
			c.broke(Fence, "a later session has a lower writer generation", e, latest)
		}
		if latest == nil || e.Start > latest.Start {
			latest = e
		}
	}
}

// recordedOpen is the Change of an Open that the shard has recorded.
const recordedOpen = 1

// overtaken checks that no call commits after an Open of its name, if it had read an older head than the Open's.
// Only an Update's offers show that: those of other writes are recorded before the library has begun them.
func (c *checker) overtaken(events []*Event, ids []*transaction) {
	opens := slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return e.Op != Open || e.Outcome != Answered || e.Change != recordedOpen })
	for _, t := range ids {
		if t.verdict == nil || t.verdict.Kind != Receipt || len(t.offers) < 2 {
			continue
		}
		first := slices.MinFunc(t.offers, func(a, b *Event) int { return cmp.Compare(a.Version, b.Version) })
		name, named := c.names[first.Client]
		isOtherCall := func(o *Event) bool { return o.Client != first.Client || o.Start != first.Start }
		if first.Version == 0 || slices.ContainsFunc(t.offers, isOtherCall) {
			continue
		}
		for _, open := range opens {
			sameName := open.Client == first.Client || named && c.names[open.Client] == name
			if sameName && first.Version <= open.Version && open.Version < t.verdict.Version {
				c.broke(Overtaken, "an Update read the object before an Open, and committed after it", first, open, t.verdict)
			}
		}
	}
}
