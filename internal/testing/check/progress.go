package check

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// progress checks that refusing is not how the system stays safe.
func (c *checker) progress(events []*Event, ids []*transaction) {
	for _, e := range events {
		if e.Outcome == Halted {
			c.broke(Progress, "the shard is halted", e)
		} else if wait := c.calmPart(e.Start, e.End); wait > c.Bound && e.ID == [16]byte{} {
			c.broke(Progress, fmt.Sprintf("a call waited %v with no fault", wait), e)
		}
	}
	for _, t := range ids {
		c.settles(t)
	}
}

// settles checks that an ID that was sent has a verdict, and that its callers didn't wait long for
// it. Their time adds up over the calls that ended UNKNOWN, so short time-outs hide no stall.
func (c *checker) settles(t *transaction) {
	var wait time.Duration
	var counted int64 // the time up to which waiting has been added
	var first *Event
	tooOld := false
	for _, e := range t.answers {
		tooOld = tooOld || e.Outcome == TooOld || e.Outcome == Lost
		if e.Op == Learn {
			continue
		}
		if first == nil {
			first, counted = e, e.Start
		}
		wait += c.calmPart(max(e.Start, counted), e.End)
		counted = max(counted, e.End)
		if wait > c.Bound {
			c.broke(Progress, fmt.Sprintf("callers waited %v for a verdict with no fault", wait), first, e)
			return
		}
		if e.Outcome != Unknown {
			wait, first = 0, nil
		}
	}
	if len(t.offers) > 0 && t.verdict == nil && !tooOld {
		c.broke(Progress, "an ID that was sent never got a verdict",
			append(t.offers[:1:1], t.answers[max(len(t.answers)-2, 0):]...)...)
	}
}

// calmPart is the longest stretch between two times that lies in one Calm.
func (c *checker) calmPart(start, end int64) time.Duration {
	var longest int64
	for i := range c.calms {
		longest = max(longest, min(end, c.calms[i].End)-max(start, c.calms[i].Start))
	}
	return time.Duration(longest)
}

// Pending is an ID that was sent and has no verdict on record.
type Pending struct {
	Object string
	ID     [16]byte
}

// Unsettled lists what is left to resolve before a check with a Bound.
func (h *History) Unsettled() (pending []Pending) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(h.objects)) {
		for _, t := range transactions(byStart(h.objects[name])) {
			if len(t.offers) > 0 && t.verdict == nil {
				pending = append(pending, Pending{name, t.offers[0].ID})
			}
		}
	}
	return pending
}
