package check

import "slices"

// transaction is everything about one ID on one object, in the order in which the calls started.
type transaction struct {
	offers  []*Event // none if every call claims to have sent nothing
	answers []*Event
	verdict *Event // the first to end
}

func transactions(events []*Event) []*transaction {
	var all []*transaction
	byID := map[[16]byte]*transaction{}
	for _, e := range events {
		if e.ID == [16]byte{} {
			continue
		}
		t := byID[e.ID]
		if t == nil {
			t = &transaction{}
			byID[e.ID], all = t, append(all, t)
		}
		if e.Op == Offer {
			t.offers = append(t.offers, e)
			continue
		}
		t.answers = append(t.answers, e)
		if e.IsVerdict() && (t.verdict == nil || e.End < t.verdict.End) {
			t.verdict = e
		}
	}
	for _, t := range all {
		for _, e := range t.answers {
			if e.Outcome == NotSent {
				t.withdraw(e)
			}
		}
	}
	return all
}

// withdraw drops one offer of a call that sent nothing. Such a call made no second attempt, and
// a twin offer belongs to another call that began at the same instant.
func (t *transaction) withdraw(call *Event) {
	if i := slices.IndexFunc(t.offers, func(o *Event) bool {
		return o.Client == call.Client && o.Start == call.Start && o.Request == call.Request
	}); i >= 0 {
		t.offers = slices.Delete(t.offers, i, i+1)
	}
}

// owner returns a write whose request the ID is known to be bound to, or nil.
// A closure by Resolve binds no contents.
func (t *transaction) owner() *Event {
	for _, e := range t.answers {
		if e.bindsRequest() {
			return e
		}
	}
	return nil
}

func (e *Event) bindsRequest() bool {
	return e.Op == Write && (e.Outcome == Committed || e.Outcome == Closed && e.Reason != Resolved)
}

// verdicts checks that all answers about an ID agree.
func (c *checker) verdicts(t *transaction) {
	owner := t.owner()
	for _, e := range t.answers {
		switch {
		case e.Flaw != "":
		case e.Outcome == Committed && e.Kind != Receipt, e.Outcome == Closed && e.Kind != Closure:
			c.broke(Proven, "the outcome is not what its statement says", e)
		case e.IsVerdict() && e.Kind != t.verdict.Kind:
			c.broke(OneVerdict, "the ID is both committed and closed", t.verdict, e)
		case e.IsVerdict() && e.Sum != t.verdict.Sum:
			c.broke(OneVerdict, "the ID has two different statements", t.verdict, e)
		case e.Outcome == Absent && t.verdict != nil && c.before(t.verdict.End, e.Start):
			c.broke(OneVerdict, "a lookup missed a verdict that was given before it", t.verdict, e)
		case e.bindsRequest() && e.Request != owner.Request:
			c.broke(Reuse, "two different requests got the ID's verdict as their own", owner, e)
		case e.Outcome == Reused && owner != nil && e.Request == owner.Request:
			c.broke(Reuse, "a retry with the same contents was rejected", owner, e)
		case e.Outcome == Reused && !slices.ContainsFunc(t.offers, func(o *Event) bool { return o.Request != e.Request }):
			c.broke(Reuse, "the ID was rejected, and nobody sent other contents under it", e)
		}
	}
}
