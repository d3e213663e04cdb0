package check

import "testing"

func TestAuthors(t *testing.T) {
	const first, retrier, stranger = 71, 72, 73
	for name, test := range map[string]struct {
		authors []uint64
		broken  int
	}{
		"the client that committed":    {[]uint64{first, 0, first}, 0},
		"the client that only retried": {[]uint64{retrier}, 1},
		"a client that never sent it":  {[]uint64{stranger}, 1},
		"another one on a second read": {[]uint64{first, retrier}, 1},
	} {
		s, h := soundStory(), new(History)
		s["offer 1"].Client, s["offer retry"].Client, s["offer reuse"].Client = 1, 2, 2
		s.record(h)
		h.Record(Event{Op: Named, Client: 1, Request: first})
		h.Record(Event{Op: Named, Client: 2, Request: retrier})
		for i, author := range test.authors {
			h.Record(Event{Op: Learn, Object: "o", ID: id(1), Start: int64(90 + i), End: 99, Outcome: Committed, Request: author, Statement: receipt(1, 1, 1)})
		}
		if report := h.Check(Options{}); report.Broken[Authored] != test.broken || len(report.Violations) != test.broken {
			t.Errorf("%s: %v", name, report.Err())
		}
	}
}
