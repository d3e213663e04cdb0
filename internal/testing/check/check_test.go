package check

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// story is a sound history of one object, with each event under a name so that a test can spoil it.
type story map[string]*Event

func id(n byte) [16]byte { return [16]byte{15: n} }

func receipt(version, key, writer uint64) Statement {
	s := Statement{Kind: Receipt, Shard: 1, Index: 10 * version, Version: version, Hash: 100 + version, Key: key, Writer: writer, Sum: 200 + version}
	if version > 1 {
		s.Previous = s.Hash - 1
	}
	return s
}

func head(version, writer uint64) Statement {
	return Statement{Version: version, Hash: 100 + version, Writer: writer}
}

func soundStory() story {
	closure := Statement{Kind: Closure, Reason: Fenced, Shard: 1, Index: 25, Version: 2, Hash: 102, Sum: 300}
	s := story{
		"offer 1":  {Op: Offer, ID: id(1), Start: 10, Request: 1, Contents: 1, Change: 1},
		"commit 1": {Op: Write, ID: id(1), Start: 10, End: 20, Request: 1, Outcome: Committed, Statement: receipt(1, 1, 1)},
		"read 1":   {Op: Read, Start: 22, End: 24, Outcome: Answered, Statement: head(1, 0)},
		"retired":  {Op: Retired, Start: 26, End: 26, Statement: Statement{Key: 2}},
		// The reply to the second commit is lost.
		"offer 2":   {Op: Offer, ID: id(2), Start: 30, Request: 2, Contents: 2, Change: 2, Statement: Statement{Version: 2}},
		"unknown 2": {Op: Write, ID: id(2), Start: 30, End: 40, Request: 2},
		// The third is held in the network, and fenced.
		"offer 3":   {Op: Offer, ID: id(3), Start: 41, Request: 3, Contents: 3, Change: 3, Statement: Statement{Writer: 2}},
		"absent 3":  {Op: Lookup, ID: id(3), Start: 42, End: 44, Outcome: Absent},
		"open":      {Op: Open, Start: 45, End: 50, Outcome: Answered, Statement: head(2, 3)},
		"close 3":   {Op: Write, ID: id(3), Start: 41, End: 55, Request: 3, Outcome: Closed, Statement: closure},
		"resolve 2": {Op: Resolve, ID: id(2), Start: 56, End: 58, Outcome: Committed, Statement: receipt(2, 2, 2)},
		// The application makes the third change again, under a new ID.
		"offer 4":  {Op: Offer, ID: id(4), Start: 60, Request: 3, Contents: 3, Change: 3, Statement: Statement{Version: 3, Writer: 3}},
		"commit 4": {Op: Write, ID: id(4), Start: 60, End: 65, Request: 3, Outcome: Committed, Statement: receipt(3, 2, 3)},
		// A restored client retries the first ID, and then reuses it.
		"offer retry": {Op: Offer, ID: id(1), Start: 70, Request: 1, Contents: 1, Change: 1},
		"retry":       {Op: Write, ID: id(1), Start: 70, End: 72, Request: 1, Outcome: Committed, Statement: receipt(1, 1, 1)},
		"offer reuse": {Op: Offer, ID: id(1), Start: 73, Request: 9, Contents: 9},
		"reuse":       {Op: Write, ID: id(1), Start: 73, End: 75, Request: 9, Outcome: Reused, Statement: receipt(1, 1, 1)},
		"offer 5":     {Op: Offer, ID: id(5), Start: 76, Request: 5, Contents: 5},
		"not sent 5":  {Op: Write, ID: id(5), Start: 76, End: 77, Request: 5, Outcome: NotSent},
		"calm":        {Op: Calm, Start: 40, End: Forever},
		"audit":       {Op: Audit, Start: 80, End: 82, Outcome: Answered, Statement: head(3, 0)},
		"get 2":       {Op: Learn, ID: id(2), Start: 83, End: 84, Outcome: Committed, Contents: 2, Statement: receipt(2, 2, 2)},
	}
	for _, e := range s {
		if e.Op < Retired {
			e.Object = "o"
		}
	}
	return s
}

func (s story) record(r Recorder) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		r.Record(*s[name])
	}
}

func (s story) add(name string, e Event) {
	e.Object = "o"
	s[name] = &e
}

var strict = Options{Bound: 20}

func TestSoundHistoryPasses(t *testing.T) {
	var h History
	soundStory().record(&h)
	report := h.Check(strict)
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	if report.Objects != 1 || report.Versions != 3 || report.Outcomes[Committed] != 4 || len(h.Unsettled()) != 0 {
		t.Errorf("the report is %v, with %v unsettled", report, h.Unsettled())
	}
}

var spoilers = []struct {
	rule   Rule
	detail string
	spoil  func(story)
}{
	{Proven, "bad signature", func(s story) { s["commit 1"].Flaw = "bad signature" }},
	{Proven, "not what its statement says", func(s story) { s["close 3"].Statement = Statement{} }},
	{OneVerdict, "both committed and closed", func(s story) {
		s.add("late", Event{Op: Lookup, ID: id(3), Start: 90, End: 91, Outcome: Committed, Statement: receipt(4, 2, 3)})
	}},
	{OneVerdict, "two different statements", func(s story) { s["retry"].Statement = receipt(4, 2, 3) }},
	{OneVerdict, "lookup missed", func(s story) { s["absent 3"].Start, s["absent 3"].End = 56, 57 }},
	{Reuse, "two different requests", func(s story) { s["reuse"].Outcome = Committed }},
	{Reuse, "same contents was rejected", func(s story) { s["retry"].Outcome = Reused }},
	{Reuse, "nobody sent other contents", func(s story) { s["close 3"].Outcome = Reused }},
	{Overtaken, "before an Open", func(s story) {
		s["open"].Change = recordedOpen
		s.add("first try 4", Event{Op: Offer, ID: id(4), Start: 60, Request: 3, Contents: 8, Change: 3, Statement: Statement{Version: 2}})
	}},
	{OneChain, "version 0", func(s story) { s["commit 4"].Version = 0 }},
	{OneChain, "same version", func(s story) { s["commit 4"].Version = 2 }},
	{OneChain, "first version", func(s story) { s["commit 1"].Previous = 7 }},
	{OneChain, "does not follow", func(s story) { s["commit 4"].Previous = 7 }},
	{OneChain, "not on the chain", func(s story) { s["read 1"].Hash = 7 }},
	{Durable, "beyond the final head", func(s story) { s["audit"].Statement = head(2, 0) }},
	{Exact, "nobody sent", func(s story) { s["get 2"].Contents = 7 }},
	{Exact, "nobody sent", func(s story) { s["offer 2"].Version = 1 }},
	{Exact, "nobody sent", func(s story) { s["offer 4"].Writer = 2 }},
	{Exact, "nobody sent", func(s story) { s["unknown 2"].Outcome = NotSent }},
	{Exact, "two different contents", func(s story) { s["resolve 2"].Contents = 7 }},
	{AtMostOnce, "two IDs", func(s story) { s["offer 4"].Change = 2 }},
	{Fence, "fell along the chain", func(s story) { s["commit 1"].Writer = 3 }},
	{Fence, "older writer committed", func(s story) { s["open"].Statement = head(1, 3) }},
	{Fence, "without advancing", func(s story) { s["open"].Writer = 2 }},
	{Fence, "one writer generation", func(s story) { s.add("twin", *s["open"]) }},
	{Fence, "lower writer generation", func(s story) {
		s.add("early", Event{Op: Open, Start: 41, End: 42, Outcome: Answered, Statement: head(2, 4)})
	}},
	{ActiveKey, "fell along the chain", func(s story) { s["commit 4"].Key = 1 }},
	{ActiveKey, "reported retired", func(s story) { s["resolve 2"].Key = 1 }},
	{ActiveKey, "that it had left", func(s story) {
		other := Event{Op: Learn, Object: "p", ID: id(6), Start: 1, End: 2, Outcome: Committed, Statement: receipt(1, 1, 1)}
		other.Index = 21
		s["other"] = &other
	}},
	{Linearized, "head below", func(s story) { s["read 1"].Statement = Statement{} }},         // a stale read
	{Linearized, "head below", func(s story) { s["read 1"].Statement = head(2, 0) }},          // a read of the future
	{Linearized, "head below", func(s story) { s["read 1"].Start, s["read 1"].End = 51, 52 }}, // older than another read
	{Progress, "never got a verdict", func(s story) { delete(s, "close 3") }},
	{Progress, "a call waited", func(s story) { s["audit"].End = 200 }},
	{Progress, "callers waited", func(s story) { s["unknown 2"].End, s["resolve 2"].End = 55, 65 }},
	{Progress, "halted", func(s story) { s["unknown 2"].Outcome = Halted }},
	{WholeRecord, "no audit", func(s story) { delete(s, "audit") }},
	{WholeRecord, "only 3 versions", func(s story) { s["audit"].Statement = head(4, 0) }},
}

func TestEachViolationIsCaught(t *testing.T) {
	for _, tc := range spoilers {
		s := soundStory()
		tc.spoil(s)
		var h History
		s.record(&h)
		report := h.Check(strict)
		if !slices.ContainsFunc(report.Violations, func(v Violation) bool {
			return v.Rule == tc.rule && strings.Contains(v.Detail, tc.detail) && len(v.Events) <= 5
		}) {
			t.Errorf("want %q (%s), got %v", tc.rule, tc.detail, report.Err())
		}
	}
}

func TestSkewExcusesOnlyWhatClocksCanExplain(t *testing.T) {
	s := soundStory()
	s["read 1"].Statement = Statement{} // it starts 2 after the commit ended
	var h History
	s.record(&h)
	for skew, want := range map[time.Duration]int{1: 1, 2: 0} {
		if got := h.Check(Options{Skew: skew}).Broken[Linearized]; got != want {
			t.Errorf("with a skew of %d: %d violations, want %d", skew, got, want)
		}
	}
}

func TestUnsettledIsSafeButNotProgress(t *testing.T) {
	s := soundStory()
	delete(s, "close 3")
	var h History
	s.record(&h)
	if err := h.Check(Options{}).Err(); err != nil {
		t.Error(err)
	}
	if got := h.Unsettled(); !slices.Equal(got, []Pending{{"o", id(3)}}) {
		t.Errorf("unsettled: %v", got)
	}
	h.Record(Event{Op: Resolve, Object: "o", ID: id(3), Start: 90, End: 91, Outcome: TooOld})
	h.Record(RetainedFrom(0, time.UnixMilli(1), 0, 100))
	if err := h.Check(strict).Err(); err != nil {
		t.Error(err)
	}
}
