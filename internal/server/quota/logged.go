package quota

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client's growth is logged each time that it has used one of logSteps parts of its allowance, so a new leader misses less than that.
// The same goes for its total, if the log takes that. Most clients need months to send so much.
const logSteps = 256

// TakeGrowth returns the growth to log with a request that has just been admitted, or nil if none is due.
func (m *Meter) TakeGrowth(client string, withTotal bool) *pb.Growth {
	m.mu.Lock()
	defer m.mu.Unlock()
	key := xxhash.Sum64String(client)
	a := m.accounts[key]
	if a.unlogged <= a.perDay/logSteps && (!withTotal || a.total-a.loggedTotal <= a.perDay/logSteps) {
		return nil
	}
	if a.unlogged = 0; withTotal {
		a.loggedTotal = a.total
	}
	m.accounts[key] = a
	return &pb.Growth{Client: key, Used: int64(a.used), Overdrawn: int64(a.overdrawn), PerDay: int64(a.perDay), Total: int64(a.loggedTotal)}
}

// Learn sets a client's account to a growth that was logged some time ago.
func (m *Meter) Learn(g *pb.Growth, ago, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.accounts) >= m.sweepAt {
		m.sweep(now)
	}
	a := m.accounts[g.Client]
	a.used, a.overdrawn, a.perDay, a.at = float64(g.Used), float64(g.Overdrawn), float64(g.PerDay), now-min(max(ago, 0), day)
	a.loggedTotal = max(a.loggedTotal, float64(g.Total))
	a.total = max(a.total, a.loggedTotal)
	m.accounts[g.Client] = a.refilled(now)
}
