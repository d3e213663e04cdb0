package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// Rule names a promise.
type Rule string

// The rules.
const (
	Proven      Rule = "every verdict is proven"
	OneVerdict  Rule = "one ID has one verdict, for ever"
	Reuse       Rule = "an ID is rejected for other contents, and only for those"
	OneChain    Rule = "an object has one chain"
	Durable     Rule = "every success is in the final chain"
	Exact       Rule = "a version is exactly what a client sent"
	Authored    Rule = "a version's author is the client that committed it"
	AtMostOnce  Rule = "a change takes effect at most once"
	Fence       Rule = "nothing from an older writer commits"
	Overtaken   Rule = "no write commits after an Open that its name has made since it began"
	ActiveKey   Rule = "a commit is under the active key generation"
	Linearized  Rule = "reads are linearizable"
	Progress    Rule = "every call and every UNKNOWN ends once faults stop"
	Kept        Rule = "nothing is dropped or too old before its time"
	Mourned     Rule = "only what an admin has accepted is lost, and it stays lost"
	Told        Rule = "no name is served after a loss until it has acknowledged that"
	WholeRecord Rule = "every chain was read in the end"
)

// Options say how strict a check is.
type Options struct {
	// Bound is how long a caller may wait during a Calm. If it is set, then every ID that was
	// sent must also have a verdict, and every object an Audit. Zero checks safety alone.
	Bound time.Duration
	// Skew is the most by which the clocks of two recorders differ.
	Skew time.Duration
}

// Violation is a broken promise, with the events that show it.
type Violation struct {
	Rule   Rule
	Object string
	Detail string
	Events []Event
}

func (v Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "broken: %s\n  object %q: %s", v.Rule, v.Object, v.Detail)
	for _, e := range v.Events {
		fmt.Fprintf(&b, "\n    %s", e)
	}
	return b.String()
}

// Report is the result of a check.
type Report struct {
	Objects, Versions, Calls int
	// Outcomes counts the calls.
	Outcomes map[Outcome]int
	// Broken counts all violations, and Violations has the first few of each rule.
	Broken     map[Rule]int
	Violations []Violation
}

// Err is nil if the history keeps every promise.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var b strings.Builder
	for _, v := range r.Violations {
		fmt.Fprintf(&b, "\n%s", v)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "\n%d against %q", r.Broken[rule], rule)
	}
	return fmt.Errorf("the history breaks promises:%s", &b)
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d objects, %d versions, %d calls", r.Objects, r.Versions, r.Calls)
	for _, o := range slices.Sorted(maps.Keys(r.Outcomes)) {
		fmt.Fprintf(&b, ", %d %s", r.Outcomes[o], o)
	}
	return b.String()
}

// History is a record in memory. Its zero value is empty, and it is safe for concurrent use.
type History struct {
	mu      sync.Mutex
	objects map[string][]Event // events about no object are under ""
}

// Record adds an event.
func (h *History) Record(e Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.objects == nil {
		h.objects = map[string][]Event{}
	}
	h.objects[e.Object] = append(h.objects[e.Object], e)
}

// Check applies every rule.
func (h *History) Check(o Options) *Report {
	c := newChecker(o)
	c.history(h)
	return c.finish()
}

// checker holds what spans objects.
type checker struct {
	Options
	report  Report
	calms   []Event
	retired []Event // by rising Key; no later one has an earlier End
	keys    map[shardKey]*keySpan
	latest  map[uint64]LatestCommit // by key generation

	retentions []Event
	losses     []Event           // by rising Epoch
	names      map[uint32]uint64 // by client

	acknowledgements map[uint64][]Event // by name
}

func newChecker(o Options) *checker {
	return &checker{
		Options: o, keys: map[shardKey]*keySpan{}, latest: map[uint64]LatestCommit{}, names: map[uint32]uint64{},
		report: Report{Outcomes: map[Outcome]int{}, Broken: map[Rule]int{}},
	}
}

// history checks objects. It may be called again with others, and the same events about no object.
func (c *checker) history(h *History) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.calms, c.retired, c.retentions, c.losses, c.acknowledgements = nil, nil, nil, nil, map[uint64][]Event{}
	for _, e := range h.objects[""] {
		switch e.Op {
		case Calm:
			c.calms = append(c.calms, e)
		case Retired:
			c.retired = append(c.retired, e)
		case Accepted:
			c.losses = append(c.losses, e)
		case Named:
			c.names[e.Client] = e.Request
		case Acknowledged:
			c.acknowledgements[e.Request] = append(c.acknowledgements[e.Request], e)
		case Retained:
			c.retentions = append(c.retentions, e)
		}
	}
	slices.SortStableFunc(c.losses, func(a, b Event) int { return cmp.Compare(a.Epoch, b.Epoch) })
	c.retired = earliestRetirements(c.retired)
	for _, name := range slices.Sorted(maps.Keys(h.objects)) {
		if name != "" {
			c.object(h.objects[name])
		}
	}
}

func (c *checker) finish() *Report {
	c.keyOrder()
	return &c.report
}

// object applies the rules to one object's events.
func (c *checker) object(events []Event) {
	all := byStart(events)
	for _, e := range all {
		if e.Flaw != "" {
			c.broke(Proven, e.Flaw, e)
		}
		if e.Op != Offer && e.Op != Learn {
			c.report.Calls++
			c.report.Outcomes[e.Outcome]++
		}
	}
	for i := range c.losses {
		if loss := &c.losses[i]; loss.covers(all[0].Object) {
			if loss.Change == tellsNames {
				c.told(all, loss)
			}
			var before []*Event
			before, all = c.divide(all, loss)
			c.safety(before)
		}
	}
	ids, chain := c.safety(all)
	c.wholeChain(all, chain)
	c.statedLosses(all, chain)
	if c.Bound > 0 {
		c.progress(all, ids)
	}
	c.report.Objects++
	c.report.Versions += len(chain)
}

// safety applies the rules that hold for the history of an epoch, whether or not it was lost.
func (c *checker) safety(events []*Event) ([]*transaction, []link) {
	ids := transactions(events)
	for _, t := range ids {
		c.verdicts(t)
		c.authors(t)
	}
	chain := c.chain(events, ids)
	c.fences(events, chain)
	c.overtaken(events, ids)
	c.order(events, chain)
	c.kept(events, chain)
	return ids, chain
}

func byStart(events []Event) []*Event {
	sorted := make([]*Event, len(events))
	for i := range events {
		sorted[i] = &events[i]
	}
	slices.SortStableFunc(sorted, func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) })
	return sorted
}

const examplesPerRule = 3

// broke notes a violation. The first event names the object.
func (c *checker) broke(rule Rule, detail string, events ...*Event) {
	if c.report.Broken[rule]++; c.report.Broken[rule] > examplesPerRule {
		return
	}
	v := Violation{Rule: rule, Object: events[0].Object, Detail: detail}
	for _, e := range events {
		if !slices.Contains(v.Events, *e) {
			v.Events = append(v.Events, *e)
		}
	}
	slices.SortStableFunc(v.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	c.report.Violations = append(c.report.Violations, v)
}

// before reports whether one time is certainly earlier than another.
func (c *checker) before(a, b int64) bool { return a+int64(c.Skew) < b }
