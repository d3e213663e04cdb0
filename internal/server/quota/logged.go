package quota

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client's growth is logged each time that it has used one of logSteps parts of its allowance, so a new leader misses less than that.
// One that gets its allowance back as fast as it uses it, as nearly all do, costs the log nothing.
const logSteps = 256

// TakeGrowth returns the growth to log with a request that has just been admitted, or nil if none is due.
func (m *Meter) TakeGrowth(client string) *pb.Growth {
	m.mu.Lock()
	defer m.mu.Unlock()
	key := xxhash.Sum64String(client)
	a := m.accounts[key]
	if a.unlogged <= a.perDay/logSteps {
		return nil
	}
	a.unlogged = 0
	m.accounts[key] = a
	return &pb.Growth{Client: key, Used: int64(a.used), Overdrawn: int64(a.overdrawn), PerDay: int64(a.perDay)}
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
	m.accounts[g.Client] = a.refilled(now)
}
