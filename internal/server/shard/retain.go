package shard

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// maxClockStep bounds the time that a shard's clock loses when all its replicas restart.
const maxClockStep = time.Minute

// slowClock is a time that has certainly passed. It starts from an admin's word, or another slow clock's,
// and from there gains only monotonic time. So a wild wall clock can hold it back, but never throw it forward.
type slowClock struct {
	passed time.Duration // This counts from 1970.
	at     time.Duration // This is the monotonic time of that.
}

// read returns milliseconds. Vouched is another time that has certainly passed.
func (c *slowClock) read(rt host.Runtime, vouchedMillis int64) int64 {
	now := rt.Elapsed()
	c.passed = max(c.passed+now-c.at, time.Duration(vouchedMillis)*time.Millisecond)
	c.passed, c.at = min(c.passed, time.Duration(rt.Now().UnixMilli())*time.Millisecond), now
	return c.passed.Milliseconds()
}

// Retain passes the retentions, the time, any release and any step of restating into the log of each shard that this node leads.
func (s *Set) Retain() {
	clock := slowClock{at: s.Runtime.Elapsed()}
	var asking atomic.Int64
	for ; s.Ctx.Err() == nil; s.Sleep(s.Election / 2) {
		settings := s.Map().Settings
		vouched := settings.RetentionSetMs
		for g := range s.All() {
			if l := g.ledger.Load(); l != nil {
				vouched = max(vouched, l.Retention().GetClockMs())
				s.noteEarliest(l.Earliest())
			}
		}
		now := clock.read(s.Clock, vouched)
		if asking.Load() > 0 {
			continue
		}
		for g := range s.All() {
			// A short retention is due every time, so restating can't wait for a turn without one.
			for _, request := range []*pb.Request{cmp.Or(g.release(), g.retention(settings, now)), g.restating()} {
				if request != nil {
					asking.Add(1)
					s.Router.AskWithin(s.Election, request, func(*pb.Reply) { asking.Add(-1) })
				}
			}
		}
	}
}

// retention returns the call that is due in a shard that this node leads, or nil.
func (g *Shard) retention(settings *pb.Settings, nowMillis int64) *pb.Request {
	l := g.ledger.Load()
	if l == nil || !g.Leads() {
		return nil
	}
	has := l.Retention() // This is read before retained, which changes first.
	call := &pb.Retention{
		Revision: settings.RetentionRevision, ContentsMs: settings.ContentsRetentionMs, HistoryMs: settings.HistoryRetentionMs,
		ClockMs: nowMillis, FromMs: has.GetClockMs(), ElapsedMs: (g.set.Runtime.Elapsed() - time.Duration(g.retained.Load())).Milliseconds(),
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

// Earliest is the least date for a new ID, in milliseconds.
func (s *Set) Earliest() int64 { return s.earliest.Load() }

// FollowMap raises that date to the floor of the latest loss that was accepted, and to that of the rollouts' plans.
func (s *Set) FollowMap(latest *pb.ClusterMap) {
	_, floor := control.LatestLoss(latest)
	s.noteEarliest(max(floor, control.PlanFloor(latest)))
}

func (s *Set) noteEarliest(millis int64) {
	for old := s.earliest.Load(); millis > old && !s.earliest.CompareAndSwap(old, millis); {
		old = s.earliest.Load()
	}
}

func (s *Set) latestID() int64 {
	return proof.LatestID(s.Clock.Now().UnixMilli(), s.earliest.Load())
}

// release returns the call that lets a new epoch serve, if this node leads it and the map allows it.
func (g *Shard) release() *pb.Request {
	l, m := g.ledger.Load(), g.set.Map()
	if l == nil || !g.Leads() {
		return nil
	}
	var release *pb.Release
	if l.Held() {
		if g.set.Log.MapVersion() < m.Version { // A restore has to find the release at this node's anchors.
			return nil
		}
		release = control.ReleaseOf(m, g.Id)
	} else if l.Epoch() < m.Settings.FirstEpoch {
		release = control.ReleaseOf(m, control.Group)
	}
	if release == nil || uint64(l.Generation()) < release.KeyGeneration {
		return nil
	}
	return &pb.Request{Shard: g.Id, Call: &pb.Request_Release{Release: release}}
}

// newerRetention returns the map's contents retention, unless the replica's log has brought it that or a later one.
func (g *Shard) newerRetention() *time.Duration {
	m, l := g.set.Map(), g.ledger.Load()
	if g.Id == control.Group || m.Version < g.set.Log.MapVersion() || l != nil && l.Retention().GetRevision() >= m.Settings.RetentionRevision {
		return nil
	}
	return new(time.Duration(m.Settings.ContentsRetentionMs) * time.Millisecond)
}
