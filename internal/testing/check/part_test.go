package check

import (
	"maps"
	"testing"
)

// inParts checks each object on its own, and the reports of retirements apart from them all.
func (s story) inParts() *Report {
	var whole History
	s.record(&whole)
	var parts []*Part
	for object, events := range whole.objects {
		h := History{objects: map[string][]Event{object: events}}
		if object != "" {
			h.Record(*s["calm"])
		}
		parts = append(parts, h.Part(strict))
	}
	return Merge(parts, strict)
}

func TestPartsFindWhatTheWholeDoes(t *testing.T) {
	if report := soundStory().inParts(); report.Err() != nil || report.Versions != 3 || report.Outcomes[Committed] != 4 {
		t.Errorf("the sound history gives %v: %v", report, report.Err())
	}
	for _, tc := range spoilers {
		s := soundStory()
		tc.spoil(s)
		var h History
		s.record(&h)
		whole, parts := h.Check(strict), s.inParts()
		if !maps.EqualFunc(whole.Broken, parts.Broken, func(all, some int) bool { return 0 < some && some <= all }) || parts.Err() == nil {
			t.Errorf("%s: the whole breaks %v, and the parts %v", tc.detail, whole.Broken, parts.Broken)
		}
	}
}
