package check

import (
	"testing"
	"time"
)

func TestNothingIsDroppedOrTooOldBeforeItsTime(t *testing.T) {
	const ms = int64(time.Millisecond)
	tooOld := func(at int64, dated byte) Event {
		return Event{Op: Lookup, ID: [16]byte{5: dated}, Start: at, End: at, Outcome: TooOld}
	}
	horizon := func(at int64, version, hash uint64) Event {
		return Event{Op: Learn, Start: at, End: at, Outcome: Dropped, Statement: Statement{Kind: Horizon, Version: version, Hash: hash}}
	}
	for name, test := range map[string]struct {
		event     Event
		retention int64 // set at time 0, whose date is 100 ms
		broken    Rule
	}{
		"too old, with no retention":             {tooOld(50*ms, 1), 0, Kept},
		"too old, before a retention has passed": {tooOld(9*ms, 1), 10 * ms, Kept},
		"too old, and dated within it":           {tooOld(50*ms, 141), 10 * ms, Kept},
		"too old":                                {tooOld(50*ms, 139), 10 * ms, ""},
		"dropped, with no retention":             {horizon(500, 2, 102), 0, Kept},
		"dropped soon after it was replaced":     {horizon(500, 2, 102), 450, Kept},
		"dropped":                                {horizon(500, 2, 102), 400, ""},
		"dropped, and not on the chain":          {horizon(500, 2, 999), 400, OneChain},
	} {
		var h History
		s := soundStory()
		s.add(name, test.event)
		if s.record(&h); test.retention > 0 {
			h.Record(RetainedFrom(0, time.UnixMilli(100), time.Duration(test.retention), 100))
		}
		if report := h.Check(strict); test.broken == "" && report.Err() != nil || test.broken != "" && report.Broken[test.broken] == 0 {
			t.Errorf("%s: %v", name, report.Err())
		}
	}
}

func TestAHorizonExcusesOnlyTheReceiptsUpToIt(t *testing.T) {
	for through, broken := range []int{1, 1, 0} {
		var h History
		s := soundStory()
		for _, name := range []string{"resolve 2", "get 2", "offer 2", "unknown 2"} {
			delete(s, name)
		}
		if through > 0 {
			s.add("horizon", Event{Op: Learn, Start: 500, End: 500, Outcome: Dropped, Statement: Statement{Kind: Horizon, Version: uint64(through), Hash: 100 + uint64(through)}})
		}
		s.record(&h)
		h.Record(RetainedFrom(0, time.UnixMilli(0), 1, 100))
		if report := h.Check(strict); report.Broken[WholeRecord] != broken {
			t.Errorf("dropped through %d: %v", through, report.Err())
		}
	}
}
