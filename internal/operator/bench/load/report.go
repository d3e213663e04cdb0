package load

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// What a report's server cost covers.
const (
	ScopeProcesses = "processes" // the processes that the caller named
	ScopeNodes     = "nodes"     // the nodes, as they report themselves; not the anchors
)

// Report is the result of a run. The embedded summary is that of the commits.
type Report struct {
	Offered   float64 `json:"offered_per_s"` // 0 is saturation
	Committed float64 `json:"committed_per_s"`
	Summary
	// Kinds has other calls, and subsets of the commits, by name.
	Kinds map[string]Summary `json:"kinds,omitempty"`

	From         time.Time `json:"from"`
	Seconds      float64   `json:"duration_s"`
	Objects      int       `json:"objects"`
	HeadsChecked int       `json:"heads_checked"`
	Connections  int       `json:"connections,omitempty"` // opened in all
	// SharedIntentLog is set if the clients of each part of a fleet kept their intents in one log.
	SharedIntentLog bool `json:"shared_intent_log,omitempty"`
	// Isolated is set if the clients shared no caches or dial limits.
	Isolated bool `json:"isolated,omitempty"`
	// Dials counts the connections that were opened while the load ran.
	Dials int `json:"dials,omitempty"`
	// OverTLS and ByDatagram count the requests that were answered meanwhile. A commit may need more than one.
	OverTLS    int64 `json:"answers_over_tls,omitempty"`
	ByDatagram int64 `json:"answers_by_datagram,omitempty"`
	// Cold is set if each call's client had no socket, and did not know the key generation.
	Cold bool `json:"cold,omitempty"`

	// Parts are the shares of the run that this report covers, numbered from 1 to Of.
	Parts []int `json:"parts,omitempty"`
	Of    int   `json:"of,omitempty"`

	// Server is the cost of the processes that ServerScope names. Load is that of the load itself.
	Server      *Cost   `json:"server,omitempty"`
	ServerScope string  `json:"server_scope,omitempty"`
	ServerCPU   float64 `json:"server_cpu_us_per_commit,omitempty"`
	Load        *Cost   `json:"load,omitempty"`
}

// Derive fills in the figures that follow from the others.
func (r *Report) Derive() {
	r.Committed, r.ServerCPU = r.PerSecond, 0
	// The servers work for every part, so one part's commits don't account for their time.
	if r.Server != nil && r.Committed > 0 && len(r.Parts) == r.Of {
		r.ServerCPU = math.Round(r.Server.Cores/r.Committed*1e7) / 10
	}
}

// Void says why the figures don't count, if they don't: an answer was wrong, or a head went unchecked.
func (r *Report) Void() error {
	for _, s := range append(slices.Collect(maps.Values(r.Kinds)), r.Summary) {
		if s.Wrong > 0 {
			return fmt.Errorf("%d answers were wrong; the first: %q", s.Wrong, s.Problem)
		}
	}
	if r.HeadsChecked < r.Objects {
		return fmt.Errorf("only %d of %d heads could be checked", r.HeadsChecked, r.Objects)
	}
	return nil
}

// Merge adds up the reports of all the parts of one run. It changes the first.
func Merge(parts []*Report) (*Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("there is no report to merge")
	}
	sum := parts[0]
	for _, part := range parts[1:] {
		if err := sum.add(part); err != nil {
			return nil, err
		}
	}
	slices.Sort(sum.Parts)
	if len(sum.Parts) != sum.Of || len(slices.Compact(slices.Clone(sum.Parts))) != sum.Of {
		return nil, fmt.Errorf("the run has %d parts, and these reports are of the parts %v", sum.Of, sum.Parts)
	}
	sum.Derive()
	return sum, nil
}

func (r *Report) add(part *Report) error {
	if !part.From.Equal(r.From) || part.Seconds != r.Seconds || part.Of != r.Of || len(part.Kinds) != len(r.Kinds) {
		return errors.New("the reports are not of one run: their start, duration, workload or number of parts differs")
	}
	r.Offered += part.Offered
	r.Objects += part.Objects
	r.HeadsChecked += part.HeadsChecked
	r.Connections += part.Connections
	r.Dials += part.Dials
	r.OverTLS += part.OverTLS
	r.ByDatagram += part.ByDatagram
	r.Parts = append(r.Parts, part.Parts...)
	if r.Server == nil {
		r.Server, r.ServerScope = part.Server, part.ServerScope
	}
	if r.Load != nil && part.Load != nil {
		r.Load = &Cost{r.Load.Cores + part.Load.Cores, r.Load.Memory + part.Load.Memory}
	}
	for name, kind := range r.Kinds {
		if err := kind.Add(part.Kinds[name]); err != nil {
			return err
		}
		r.Kinds[name] = kind
	}
	return r.Add(part.Summary)
}

// String has one line for the commits, then one for each other kind and each problem.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "offered=%.9g committed_%v", r.Offered, r.Summary)
	if r.ServerCPU > 0 {
		fmt.Fprintf(&b, " server_cpu_us=%.1f", r.ServerCPU)
	}
	if r.Server != nil {
		fmt.Fprintf(&b, " server_cores=%.1f server_mib=%d server_scope=%s", r.Server.Cores, r.Server.Memory>>20, r.ServerScope)
	}
	if r.Load != nil {
		fmt.Fprintf(&b, " load_cores=%.1f", r.Load.Cores)
	}
	if r.Connections > 0 {
		fmt.Fprintf(&b, " connections=%d dials=%d", r.Connections, r.Dials)
	}
	if answers := r.OverTLS + r.ByDatagram; answers > 0 {
		fmt.Fprintf(&b, " answers=%d by_datagram=%.1f%%", answers, 100*float64(r.ByDatagram)/float64(answers))
	}
	if r.Cold {
		b.WriteString(" calls=cold")
	}
	if r.SharedIntentLog {
		b.WriteString(" intent_log=shared")
	}
	if r.Isolated {
		b.WriteString(" clients=isolated")
	}
	fmt.Fprintf(&b, " heads_checked=%d", r.HeadsChecked)
	problem := func(s Summary) {
		if s.Problem != "" {
			fmt.Fprintf(&b, "\n  first problem: %q", s.Problem)
		}
	}
	problem(r.Summary)
	for _, name := range slices.Sorted(maps.Keys(r.Kinds)) {
		fmt.Fprintf(&b, "\n%s: %v", name, r.Kinds[name])
		problem(r.Kinds[name])
	}
	return b.String()
}
