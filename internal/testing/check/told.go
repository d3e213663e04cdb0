package check

import "slices"

// AcknowledgedBy is the event that from a time on, a name may have acknowledged every loss up to an epoch.
func AcknowledgedBy(name string, start int64, epoch uint32) Event {
	return acknowledged(Fingerprint([]byte(name)), start, epoch)
}

func acknowledged(name uint64, start int64, epoch uint32) Event {
	return Event{Op: Acknowledged, Start: start, End: start, Request: name, Statement: Statement{Epoch: uint64(epoch)}}
}

// told checks that a new epoch serves no name before that has acknowledged it. A client whose name was not recorded is not judged.
func (c *checker) told(events []*Event, loss *Event) {
	for _, e := range events {
		name, named := c.names[e.Client]
		answered := e.Op != Learn && (e.Outcome == Answered || e.Outcome == Absent || e.IsVerdict())
		served := e.Kind != 0 && !e.Kind.isLoss() && e.Epoch >= loss.Epoch || answered && c.before(loss.End, e.Start)
		if named && served && !slices.ContainsFunc(c.acknowledgements[name], func(a Event) bool { return a.Epoch >= loss.Epoch && !c.before(e.End, a.Start) }) {
			c.broke(Told, "a name was served after a loss that it had not acknowledged", e, loss)
		}
	}
}
