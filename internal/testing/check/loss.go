package check

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// AcceptedLoss is what an admin has given up: all that came after an entry of the log of a range of hashes.
type AcceptedLoss struct {
	// Start is before the admin began, and End after the old epoch could last serve.
	Start, End int64
	// Safe is when the backup began that the new epoch starts from. It is 0 if that was salvaged.
	Safe        int64
	First, Last uint64
	Epoch       uint32 // the new one
	// Redated is a restored cluster's final date. Until then it may state a loss in any epoch from Epoch on, and decides nothing.
	Redated uint32
	Index   uint64
	Floor   time.Time
	// TellsNames is set if every name has to acknowledge it, as at feature level 2.
	TellsNames bool
}

// tellsNames is the Change of such a loss's event.
const tellsNames = 1

// Event is the loss as a history records it.
func (l AcceptedLoss) Event() Event {
	e := Event{Op: Accepted, Start: l.Start, End: l.End, Request: uint64(l.Safe), Statement: Statement{
		Epoch: uint64(l.Epoch), Version: uint64(max(l.Epoch, l.Redated)),
		Index: l.Index, Previous: l.First, Hash: l.Last, Key: uint64(l.Floor.UnixMilli()),
	}}
	if l.TellsNames {
		e.Change = tellsNames
	}
	return e
}

func (e *Event) covers(object string) bool {
	at := Fingerprint([]byte(object))
	return e.Previous <= at && at <= e.Hash
}

func (c *checker) belowFloor(loss, e *Event, dated time.Time) bool {
	return loss.covers(e.Object) && !c.before(e.End, loss.Start) && dated.UnixMilli() < int64(loss.Key)
}

// survivedLosses reports whether a question's ID had a verdict that every loss has kept, so that no floor excuses forgetting it.
// A salvage promises that for no entry, since it may have holes.
func (c *checker) survivedLosses(events []*Event, question *Event) bool {
	return (question.Op == Resolve || question.Op == Lookup) && slices.ContainsFunc(events, func(v *Event) bool {
		return v.ID == question.ID && v.IsVerdict() && c.before(v.End, question.Start) && !slices.ContainsFunc(c.losses, func(loss Event) bool {
			return loss.covers(v.Object) && v.Epoch < loss.Epoch && (loss.Request == 0 || v.Index > loss.Index)
		})
	})
}

// divide makes two histories of an object's events: the one that a loss ended, and the one that goes on. Each must
// keep every promise. They share what was kept. In the second, a verdict that was lost has become no answer at all.
//
// A read or an Open names no epoch. One that overlaps the loss is left out wherever its head doesn't tell.
func (c *checker) divide(events []*Event, loss *Event) (before, after []*Event) {
	lost := func(e *Event) bool { return e.Kind != 0 && e.Epoch < loss.Epoch && e.Index > loss.Index }
	lostIDs, lostHeads, newHeads := map[[16]byte]*Event{}, map[uint64]bool{}, map[uint64]bool{}
	var kept uint64 // the last version
	for _, e := range events {
		if lost(e) && e.ID != [16]byte{} {
			lostIDs[e.ID] = e
		}
		switch {
		case e.Kind != Receipt:
		case lost(e):
			lostHeads[e.Hash] = true
		case e.Epoch < loss.Epoch:
			kept = max(kept, e.Version)
		default:
			newHeads[e.Hash] = true
		}
	}
	for _, e := range events {
		earlier, later := c.before(e.End, loss.Start), c.before(loss.End, e.Start)
		switch {
		case lost(e):
			if later {
				c.broke(Mourned, "a lost statement was given after the loss", e, loss)
			}
			if e.IsVerdict() && c.before(e.End, int64(loss.Request)) {
				c.broke(Mourned, "a verdict from before the backup is not in it", e, loss)
			}
			void := *e
			void.Outcome, void.Statement = Lost, Statement{}
			before, after = append(before, e), append(after, &void)
		case e.Kind != 0 && e.Epoch >= loss.Epoch:
			if first := lostIDs[e.ID]; first != nil {
				c.broke(Mourned, "an ID was decided in the lost history, and again after it", first, e)
			}
			if earlier {
				c.broke(Mourned, "an epoch served before its loss was accepted", e, loss)
			}
			if e.IsVerdict() && e.Epoch < loss.Version {
				c.broke(Mourned, "a restored cluster decided an ID under a date that was not final", e, loss)
			}
			after = append(after, e)
		case e.readsHead():
			if earlier || !later && lostHeads[e.Hash] {
				before = append(before, e)
			}
			if later || newHeads[e.Hash] || e.Op != Open && e.Version <= kept {
				after = append(after, e)
			}
		default:
			before, after = append(before, e), append(after, e)
		}
	}
	return before, after
}

// statedLosses checks that a client is told of a loss only if its version really is gone.
func (c *checker) statedLosses(events []*Event, chain []link) {
	for _, e := range events {
		if !e.Kind.isLoss() {
			continue
		}
		if !slices.ContainsFunc(c.losses, func(l Event) bool { return l.covers(e.Object) && l.Epoch <= e.Epoch && e.Epoch <= l.Version }) {
			c.broke(Mourned, "a loss is stated that no admin has accepted", e)
		}
		if e.Kind != Loss && e.Contents != 0 && len(c.retentions) == 0 {
			c.broke(Kept, "a loss names no kept version, and no retention can have dropped one", e)
		}
		for _, l := range chain {
			if l.receipt.Hash == e.Contents && e.Kind != PossibleLoss {
				c.broke(Mourned, "a version is stated to be lost, and is in the chain", e, l.receipt)
			}
			if l.receipt.Version == e.Version && l.receipt.Hash != e.Hash {
				c.broke(OneChain, "the version that a loss has kept is not on the chain", e, l.receipt)
			}
		}
	}
}

// AcknowledgeLoss records the statement of a loss, and then does the library's.
func (c *Client) AcknowledgeLoss(ctx context.Context, loss *ledgerlock.LossError) error {
	e := c.begin(Learn, loss.Object, ledgerlock.ID{})
	e.Outcome, e.End = Lost, e.Start
	a, err := c.witness.Proofs.verify(loss.Proof())
	if err != nil || !a.Kind.isLoss() || loss.KeptUnknown != (a.Kind != Loss) || loss.Uncertain != (a.Kind == PossibleLoss) ||
		loss.AnyObject != (cut(a.digest[:]) == 0) || a.Epoch != uint64(loss.Epoch) || a.object != loss.Object || a.digest != loss.Lost.Hash || a.Version != uint64(loss.Kept.Version) || a.Hash != cut(loss.Kept.Hash[:]) {
		e.Flaw = "a loss comes without a statement that proves it"
	} else {
		e.Statement, e.Contents = a.Statement, cut(a.digest[:])
	}
	c.witness.Recorder.Record(e)
	c.witness.Recorder.Record(acknowledged(c.name, e.Start, loss.Epoch))
	return c.library.AcknowledgeLoss(ctx, loss)
}
