package node

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// maxClockStep bounds the time that a shard's clock loses when all its replicas restart.
const maxClockStep = time.Minute

// slowClock is a time that has certainly passed. It starts from an admin's word, or another slow clock's,
// and from there gains only monotonic time. So a wild wall clock can hold it back, but never throw it forward.
type slowClock struct {
	passed time.Duration // since 1970
	at     time.Duration // the monotonic time of that
}

// read returns milliseconds. Vouched is another time that has certainly passed.
func (c *slowClock) read(rt host.Runtime, vouchedMillis int64) int64 {
	now := rt.Elapsed()
	c.passed = max(c.passed+now-c.at, time.Duration(vouchedMillis)*time.Millisecond)
	c.passed, c.at = min(c.passed, time.Duration(rt.Now().UnixMilli())*time.Millisecond), now
	return c.passed.Milliseconds()
}

// retain passes the retentions, the time and any release into the log of each shard that this node leads.
func (n *node) retain() {
	clock := slowClock{at: n.Runtime.Elapsed()}
	var asking atomic.Int64
	for ; n.ctx.Err() == nil; host.Sleep(n.ctx, n.Runtime, n.election/2) {
		settings := n.Map().Settings
		vouched := settings.RetentionSetMs
		for _, g := range n.groups() {
			if l := g.ledger.Load(); l != nil {
				vouched = max(vouched, l.Retention().GetClockMs())
				n.noteEarliest(l.Earliest())
			}
		}
		now := clock.read(n.clock, vouched)
		if asking.Load() > 0 {
			continue
		}
		for _, g := range n.groups() {
			if request := cmp.Or(g.release(), g.retention(settings, now)); request != nil {
				asking.Add(1)
				n.askWithin(n.election, request, func(*pb.Reply) { asking.Add(-1) })
			}
		}
	}
}

// retention returns the call that is due in a shard that this node leads, or nil.
func (g *group) retention(settings *pb.Settings, nowMillis int64) *pb.Request {
	l := g.ledger.Load()
	if l == nil || !g.leads() {
		return nil
	}
	has := l.Retention() // before retained, which changes first
	call := &pb.Retention{
		Revision: settings.RetentionRevision, ContentsMs: settings.ContentsRetentionMs, HistoryMs: settings.HistoryRetentionMs,
		ClockMs: nowMillis, FromMs: has.GetClockMs(), ElapsedMs: (g.node.Runtime.Elapsed() - time.Duration(g.retained.Load())).Milliseconds(),
	}
	if !isNews(call, has) {
		return nil
	}
	return &pb.Request{Shard: g.Id, Call: &pb.Request_Retain{Retain: call}}
}

// isNews reports whether a call is worth an entry in the log of a shard.
func isNews(call, has *pb.Retention) bool {
	if call.Revision > has.GetRevision() || call.Revision == has.GetRevision() && (call.ContentsMs != has.GetContentsMs() || call.HistoryMs != has.GetHistoryMs()) {
		return true
	}
	step := min(has.GetHistoryMs()/ledger.MarksPerRetention, maxClockStep.Milliseconds())
	return has.GetHistoryMs() != 0 && call.ClockMs > has.ClockMs+step
}

func (n *node) noteEarliest(millis int64) {
	for old := n.earliest.Load(); millis > old && !n.earliest.CompareAndSwap(old, millis); {
		old = n.earliest.Load()
	}
}

func (n *node) latestID() int64 {
	return ledger.LatestID(n.clock.Now().UnixMilli(), n.earliest.Load())
}

// release returns the call that lets a new epoch serve, if this node leads it and the map allows it.
func (g *group) release() *pb.Request {
	l, m := g.ledger.Load(), g.node.Map()
	if l == nil || !g.leads() {
		return nil
	}
	var release *pb.Release
	if l.Held() {
		release = control.ReleaseOf(m, g.Id)
	} else if l.Epoch() < m.Settings.FirstEpoch {
		release = control.ReleaseOf(m, control.Group)
	}
	if release == nil || uint64(l.Generation()) < release.KeyGeneration {
		return nil
	}
	return &pb.Request{Shard: g.Id, Call: &pb.Request_Release{Release: release}}
}
