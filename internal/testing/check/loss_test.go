package check

import (
	"math"
	"testing"
	"time"
)

// lossStory goes on from version 1 of the sound story, in a new epoch.
func lossStory() story {
	s := soundStory()
	delete(s, "audit")
	delete(s, "get 2")
	s["loss"] = new(AcceptedLoss{Start: 100, End: 110, Safe: 25, Last: math.MaxUint64, Epoch: 1, Index: 15, Floor: time.UnixMilli(1)}.Event())
	again := Statement{Kind: Receipt, Shard: 2, Epoch: 1, Index: 20, Version: 2, Hash: 502, Previous: 101, Key: 3, Writer: 2, Sum: 602}
	fresh := [16]byte{5: 2}
	s.add("read kept", Event{Op: Read, Start: 111, End: 112, Outcome: Answered, Statement: head(1, 0)})
	s.add("too old", Event{Op: Resolve, ID: id(2), Start: 113, End: 114, Outcome: TooOld})
	s.add("stated", Event{Op: Learn, Start: 115, End: 115, Outcome: Lost, Contents: 103, Statement: Statement{Kind: Loss, Epoch: 1, Index: 19, Version: 1, Hash: 101}})
	s.add("offer again", Event{Op: Offer, ID: fresh, Start: 120, Request: 2, Contents: 2, Change: 2})
	s.add("commit again", Event{Op: Write, ID: fresh, Start: 120, End: 125, Request: 2, Outcome: Committed, Statement: again})
	s.add("audit", Event{Op: Audit, Start: 130, End: 132, Outcome: Answered, Statement: Statement{Version: 2, Hash: 502}})
	return s
}

func TestALossExcusesOnlyWhatWasAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		spoil  func(story)
		broken Rule
	}{
		"sound":                      {func(story) {}, ""},
		"not accepted":               {func(s story) { delete(s, "loss") }, OneChain},
		"of other objects":           {func(s story) { s["loss"].Hash = 0 }, OneChain},
		"kept by the backup":         {func(s story) { s["loss"].Index = 20; s["commit again"].Index = 21 }, OneChain},
		"older than the backup":      {func(s story) { s["loss"].Request = 60 }, Mourned},
		"a closed ID commits":        {func(s story) { s["offer again"].ID, s["commit again"].ID = id(3), id(3) }, Mourned},
		"a lost ID has no verdict":   {func(s story) { s["too old"].Op, s["too old"].Outcome = Lookup, Absent }, OneVerdict},
		"the old epoch answers":      {func(s story) { s["too old"].Outcome, s["too old"].Statement = Committed, receipt(2, 2, 2) }, Mourned},
		"the old epoch is read":      {func(s story) { s["read kept"].Statement = head(2, 0) }, OneChain},
		"too old above the floor":    {func(s story) { s["too old"].ID = [16]byte{5: 1} }, Kept},
		"a kept ID is too old":       {func(s story) { s["too old"].ID = id(1) }, Kept},
		"a shard's number returns":   {func(s story) { s["commit again"].Shard = s["commit 4"].Shard }, ""},
		"a kept version called lost": {func(s story) { s["stated"].Contents = 101 }, Mourned},
		"doubt with no retention":    {func(s story) { s["stated"].Kind, s["stated"].Contents = PossibleLoss, 101 }, Kept},
		"stated in another epoch":    {func(s story) { s["stated"].Epoch = 2 }, Mourned},
		"stated, and then redated":   {func(s story) { s["loss"].Version, s["stated"].Epoch, s["commit again"].Epoch = 3, 2, 3 }, ""},
		"decided, and then redated":  {func(s story) { s["loss"].Version = 3 }, Mourned},
		"a fault in the lost past":   {func(s story) { s["commit 4"].Previous = 999 }, OneChain},
	} {
		var h History
		s := lossStory()
		test.spoil(s)
		s.record(&h)
		if report := h.Check(strict); test.broken == "" && report.Err() != nil || test.broken != "" && report.Broken[test.broken] == 0 {
			t.Errorf("%s: %v", name, report.Err())
		}
	}
}

func TestANameIsServedAfterALossOnlyOnceItHasAcknowledgedThat(t *testing.T) {
	for name, test := range map[string]struct {
		acknowledgement Event
		broken          bool
	}{
		"in time":        {AcknowledgedBy("a", 111, 1), false},
		"a later loss":   {AcknowledgedBy("a", 111, 2), false},
		"after the read": {AcknowledgedBy("a", 119, 1), true},
		"an earlier one": {AcknowledgedBy("a", 111, 0), true},
		"another name":   {AcknowledgedBy("b", 111, 1), true},
	} {
		var h History
		s := lossStory()
		s["loss"].Change = tellsNames
		s.record(&h)
		h.Record(Event{Op: Named, Client: s["read kept"].Client, Request: Fingerprint([]byte("a"))})
		h.Record(test.acknowledgement)
		if report := h.Check(strict); (report.Broken[Told] > 0) != test.broken {
			t.Errorf("%s: %v", name, report.Err())
		}
	}
}
