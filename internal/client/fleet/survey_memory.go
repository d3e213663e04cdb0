package fleet

import (
	"sync"
	"time"
	"unique"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Memory is what surveys have read. What an agent's report says depends only on three heads: those of its object, its report
// and its marker. Each survey lists those, and asks the nodes about every contact, so it is as fresh as one without a memory.
//
// The zero value is ready, and a nil one remembers nothing.
type Memory struct {
	mu     sync.Mutex
	agents map[nameKey]remembered // These are keyed by the marker.
	round  uint32                 // This counts the surveys that have ended well.
	// goneOn has the plans that were not stopped, by name, with their number of records of waves at the time. Only the survey's own goroutine uses it.
	goneOn map[string]int
}

type remembered struct {
	head   shortHash
	report reportHeads
	agent  string
	since  int64 // This is in seconds, or 0.
	// Most appliances are alike in the rest, so a million take little room.
	rest  unique.Handle[rememberedRow]
	round uint32
}

type rememberedRow struct {
	state                             State
	applied                           proof.Version
	id                                proof.ID
	rolledBack, ifOnline, reportIsNew bool
	failure, repaired, reportAuthor   string
}

// recall begins an agent's row, and reports whether that is complete. If only the marker is as it was, the row gets its Agent.
func (m *Memory) recall(s sighted, row *Appliance) bool {
	*row = Appliance{Object: s.object, Wanted: s.version, ReportObject: s.report.name}
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	key := s.report.key()
	known, found := m.agents[key]
	if !found || known.report.marker != s.report.marker {
		return false
	}
	row.Agent = known.agent
	if known.head != s.hash || known.report != s.report.reportHeads {
		return false
	}
	known.round = m.round
	m.agents[key] = known
	r := known.rest.Value()
	row.State, row.Applied, row.ID, row.RolledBack = r.state, r.applied, r.id, r.rolledBack
	row.Error, row.Repaired, row.ReportAuthor = r.failure, r.repaired, r.reportAuthor
	row.ifOnline, row.reportIsNew = r.ifOnline, r.reportIsNew
	if known.since != 0 {
		row.Since = time.Unix(known.since, 0)
	}
	return true
}

// keep notes a row, unless it is about a later version than the listed head.
func (m *Memory) keep(s sighted, row Appliance) {
	if m == nil || row.Wanted != s.version {
		return
	}
	known := remembered{head: s.hash, report: s.report.reportHeads, agent: row.Agent}
	known.rest = unique.Make(rememberedRow{row.State, row.Applied, row.ID, row.RolledBack, row.ifOnline, row.reportIsNew, row.Error, row.Repaired, row.ReportAuthor})
	if !row.Since.IsZero() {
		known.since = row.Since.Unix()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.agents == nil {
		m.agents = map[nameKey]remembered{}
	}
	known.round = m.round
	m.agents[s.report.key()] = known
}

// forgetUnused follows a survey that has ended well.
func (m *Memory) forgetUnused() {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, known := range m.agents {
		if known.round != m.round {
			delete(m.agents, key)
		}
	}
	m.round++
}
