package cluster

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// While a restored cluster is down, another restore of its backup may serve, and decide IDs above this one's floor.
// So as long as its date is provisional:
//
//   - It decides nothing. Then a new date, with a new epoch, floor and keys, costs no ID its verdict.
//   - A node serves reads only under a date that is no older than its own unbroken touch with the control group.
//     Each start or break has the cluster dated anew. It goes by the latest of its own clock and those of the
//     control group's nodes, so no single slow clock can vouch for an old date. It leaves out a clock that is ahead
//     of the cluster's time, so no single fast one can move the date into the future.
//   - A node serves nothing while the date is ahead of the cluster's time. A later restore could not get its floor past
//     the IDs that were decided under such a date.
//   - The first write makes the date final, through a node that could serve reads.
//
// On slow disks, one call to the control group takes longer than another restore needs to serve. A touch that is
// unbroken only by their pace is stretched: it may hide such a restore, so it counts for less.
//
//   - It never makes its date final. The first write takes a new date, and makes that final in the same change.
//   - It serves no client that has seen a later epoch, until the date is past that. Its proof would halt the shard.
//   - It ends like a break once the calls are quick again, so that the first write need not take a date past its own ID.
//
// And a shard serves only once it has logged the map's date.

// Dating is a node's part in that.
type Dating struct {
	*nodeenv.Env
	cluster *Cluster
	time    *Timekeeper

	// trustedUntil is when the node stops serving reads. It is in milliseconds of the wall clock,
	// since monotonic time may stand still with the machine.
	trustedUntil atomic.Int64
	stretched    atomic.Bool   // The node's touch has had a gap that only slow calls excuse.
	seen         atomic.Uint32 // This is a later epoch that a client has seen.
	wanted       atomic.Bool   // A client waits to write.
	prompted     host.Signal   // This says that wanted has been set.
}

// NewDating returns a Dating that trusts no provisional date yet.
func NewDating(c *Cluster, t *Timekeeper) *Dating {
	return &Dating{Env: c.Env, cluster: c, time: t, prompted: c.Runtime.NewSignal()}
}

// EpochPending is why a call is turned away after EpochNotFinal.
const EpochPending = "the restored cluster is taking its date, which needs the control group, and clocks that are not behind its backup"

// Run runs until the cluster's date is final.
func (d *Dating) Run() {
	longestBreak := max(ledger.Spacing, 6*d.Election).Milliseconds()
	var since, last int64 // The unbroken touch spans these times.
	var stretchedAt int64 // This is the end of the latest gap that was excused.
	var took callTimes
	clocks, warned := new(survey), false
	for change := new(pb.MapChange); d.Ctx.Err() == nil && d.Map().Settings.Provisional; {
		answered, ok := d.Runtime.NewSignal(), false
		asked := d.Runtime.Now().UnixMilli()
		d.cluster.ChangeMap(change, func(reply *pb.Reply) { ok = reply.Status == pb.Reply_OK; answered.Notify() })
		if !answered.Wait(d.Ctx, host.Forever) {
			return
		}
		now := d.Runtime.Now().UnixMilli()
		excused := longestBreak + callsPerBreak*took.with(now-asked).pace()
		recovered := stretchedAt > since && !d.wanted.Load() && max(slices.Max(took[:]), now-asked) < d.Election.Milliseconds()
		if now-last > excused || now < since || recovered {
			since, clocks = now, new(survey)
		} else if now-last > longestBreak {
			stretchedAt = now
			d.stretched.Store(true)
		}
		if change = new(pb.MapChange); ok {
			last, took = asked, took.with(now-asked)
			lag, heard := d.lag(clocks)
			epoch := ledger.EpochAt(since + lag)
			if seen := d.seen.Load(); !d.wanted.Load() && seen < ledger.EpochAt(now+lag-ledger.Spacing.Milliseconds()) {
				epoch = max(epoch, seen+1)
			}
			switch {
			case !heard || now-since < ledger.Spacing.Milliseconds():
			case d.Map().Settings.FirstEpoch > ledger.EpochAt(now+lag):
				if !warned {
					d.Logger.Warn("the restored cluster waits, because its time is behind its date: set the clocks, or restore again on a machine whose clock is right")
				}
				warned = true
			case epoch <= d.Map().Settings.FirstEpoch:
				if stretchedAt <= since {
					d.trustedUntil.Store(last + longestBreak)
					d.stretched.Store(false)
					change.FinalDate = d.wanted.Load()
				} else if d.trustedUntil.Store(last + excused); d.wanted.Load() {
					change = d.lastDate(now, lag)
				}
			default:
				latest, _ := control.LatestLoss(d.Map())
				change.Redate = ledger.Dated(max(epoch, latest+1))
			}
		}
		if change.SizeVT() == 0 {
			d.prompted.Wait(d.Ctx, d.Election)
		}
	}
}

// callsPerBreak is how many slow calls a gap may last. It spans two, and their times vary.
const callsPerBreak = 4

// callTimes is how long the latest calls that were answered took, in milliseconds, newest first.
type callTimes [5]int64

func (c callTimes) with(latest int64) callTimes {
	copy(c[1:], c[:])
	c[0] = max(latest, 0)
	return c
}

// pace is the time of the second slowest call. The slowest may have waited out a break,
// and a quick one among slow ones does not show that the disks have recovered.
func (c callTimes) pace() int64 {
	slices.Sort(c[:])
	return c[len(c)-2]
}

// lastDate returns a change that takes a new date and makes it final, or an empty one if that has to be tried again.
// The control group has just answered, at now. The change is ready after ledger.Spacing, which is before any restore
// that started later can serve. So it needs no touch, however long it takes to be logged.
func (d *Dating) lastDate(now, lag int64) *pb.MapChange {
	if !d.Sleep(ledger.Spacing) {
		return new(pb.MapChange)
	}
	m, epoch := d.Map(), ledger.EpochAt(now+lag)
	latest, _ := control.LatestLoss(m)
	if late := d.Runtime.Now().Sub(time.UnixMilli(now).Add(ledger.Spacing)); late.Abs() > d.Election || epoch <= latest {
		return new(pb.MapChange)
	}
	// After another change, the new date might be ignored, and the old one made final.
	return &pb.MapChange{IfVersion: new(m.Version), Redate: ledger.Dated(epoch), FinalDate: true}
}

// survey is what a node has heard of the clocks of the control group's other nodes.
type survey struct {
	mu      sync.Mutex
	awaited int
	heard   bool
	lag     int64 // This node's clock is so many milliseconds behind the latest.
}

// lag returns how far this node's clock is behind, as far as it has heard. It asks until one has answered, and never waits.
func (d *Dating) lag(s *survey) (millis int64, heard bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heard || s.awaited > 0 || !d.time.surveyed() || !d.time.KnowsTime() {
		return s.lag, s.heard
	}
	s.lag = -d.Clock.Skew().Milliseconds()
	r := d.cluster.roster.Load()
	for _, m := range r.Shard(control.Group).Members {
		if p := r.byID[m.Node]; p != nil && m.Node != d.ID {
			s.awaited++
			d.Runtime.Go(func() { s.note(p.askStatus(3*d.Election).NodeStatus, d.Clock) })
		}
	}
	return s.lag, s.awaited == 0
}

func (s *survey) note(status *pb.NodeStatus, cluster *clock.Clock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited--; status == nil {
		return
	}
	if s.heard = true; status.ClockMs <= cluster.Now().Add(clock.Tolerance).UnixMilli() {
		s.lag = max(s.lag, status.ClockMs-cluster.Runtime.Now().UnixMilli())
	}
}

// EpochNotFinal reports whether a request to the shard with that ledger has to wait for the cluster's date.
func (d *Dating) EpochNotFinal(request *pb.Request, l *ledger.Ledger, cluster pki.ClusterID) bool {
	settings := d.Map().Settings
	if settings.FirstEpoch == 0 {
		return false
	}
	switch request.Call.(type) {
	case *pb.Request_InstallKeys, *pb.Request_Release, *pb.Request_Retain, *pb.Request_Split:
		return false
	case *pb.Request_Prepare, *pb.Request_Open, *pb.Request_Commit, *pb.Request_Resolve: // An ID is minted after a Prepare.
		if settings.Provisional {
			if !d.wanted.Swap(true) {
				d.prompted.Notify()
			}
			return true
		}
	}
	if settings.Provisional && d.stretched.Load() {
		if seen := seenEpoch(request, cluster); seen > settings.FirstEpoch {
			d.seen.Store(seen)
			return true
		}
	}
	return settings.Provisional && d.Runtime.Now().UnixMilli() > d.trustedUntil.Load() || l.Epoch() < settings.FirstEpoch
}

// seenEpoch is the latest epoch that a request claims to have seen. It is not verified, since it can only have the date renewed.
func seenEpoch(request *pb.Request, cluster pki.ClusterID) uint32 {
	if evidence, err := proof.Parse(request.GetEvidence().GetStatement(), cluster); err == nil {
		return max(evidence.Epoch, request.SeenEpoch)
	}
	return request.SeenEpoch
}
