package check

import (
	"encoding/binary"
	"slices"
	"time"
)

// RetainedFrom is the event for a history retention that is set at a moment of the recorders' clock, whose true date
// is given. Percent is the speed of the fastest monotonic clock of any node. If the retention is changed, each
// setting has its event, from when the first was set, and what any of them allows is allowed.
func RetainedFrom(at int64, date time.Time, retention time.Duration, percent uint64) Event {
	return Event{Op: Retained, Start: at, End: at, Statement: Statement{Version: uint64(date.UnixMilli()), Index: uint64(retention), Key: percent}}
}

// passed is the most time that a node can have counted between two moments.
func (c *checker) passed(r *Event, from, to int64) time.Duration {
	return (time.Duration(to-from) + c.Skew) / 100 * time.Duration(r.Key)
}

// kept checks that forgetting is not how the system stays safe. With no retention and no loss, nothing is ever too old or dropped.
// With one, an ID is too old only if it is dated a retention ago, and a version goes a retention after it was replaced.
func (c *checker) kept(events []*Event, chain []link) {
	for _, e := range events {
		switch {
		case e.Outcome == TooOld:
			dated := time.UnixMilli(int64(binary.BigEndian.Uint64(e.ID[:]) >> 16))
			if (!slices.ContainsFunc(c.losses, func(l Event) bool { return c.belowFloor(&l, e, dated) }) || c.survivedLosses(events, e)) && !slices.ContainsFunc(c.retentions, func(r Event) bool {
				return c.passed(&r, r.Start, e.End) >= time.Duration(r.Index) &&
					dated.Before(time.UnixMilli(int64(r.Version)+1).Add(c.passed(&r, r.Start, e.End)-time.Duration(r.Index)))
			}) {
				c.broke(Kept, "an ID is too old to tell, and no retention has passed since its date", e)
			}
		case e.Kind == Horizon:
			c.horizon(e, chain)
		}
	}
}

func (c *checker) horizon(e *Event, chain []link) {
	oldest, seen := find(chain, e.Version+1)
	if seen && chain[oldest].receipt.Previous != e.Hash {
		c.broke(OneChain, "the oldest version that is kept does not follow the horizon", chain[oldest].receipt, e)
	}
	if seen {
		oldest++
	}
	var replaced int64 // the last dropped version was replaced no earlier
	for _, l := range chain[max(oldest-2, 0):oldest] {
		if l.offer != nil {
			replaced = max(replaced, l.offer.Start)
		}
	}
	if !slices.ContainsFunc(c.retentions, func(r Event) bool { return c.passed(&r, max(r.Start, replaced), e.End) >= time.Duration(r.Index) }) {
		c.broke(Kept, "a version was dropped, and no retention has passed since it was replaced", e)
	}
}
