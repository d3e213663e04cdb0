package node

import (
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/clock"
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// While a restored cluster is down, another restore of its backup may serve, and decide IDs above this one's floor.
// So as long as its date is provisional:
//
//   - It decides nothing. Then a new date, with a new epoch, floor and keys, costs no ID its verdict.
//   - A node serves reads only under a date that is no older than its own unbroken touch with the control group.
//     Each start or break has the cluster dated anew. It goes by the latest of its own clock and those of the
//     control group's nodes, so no single slow clock can vouch for an old date. It leaves out a clock that is ahead
//     of the cluster's time, so no single fast one can move the date into the future.
//   - The first write makes the date final, through a node that could serve reads.
//
// And a shard serves only once it has logged the map's date.

// dating is a node's part in that.
type dating struct {
	trustedUntil atomic.Int64 // by the wall clock, in milliseconds: monotonic time may stand still with the machine
	wanted       atomic.Bool  // a client waits to write
	prompted     host.Signal
	behind       atomic.Uint64 // the version of the map that the node had anchored before it started
}

const undatedDetail = "the restored cluster is taking its date, which needs the control group"

// date runs until the cluster's date is final.
func (n *node) date() {
	longestBreak := max(ledger.Spacing, 6*n.election).Milliseconds()
	var since, last int64 // the unbroken touch
	clocks := new(survey)
	for change := new(pb.MapChange); n.ctx.Err() == nil && n.Map().Settings.Provisional; {
		answered, ok := n.Runtime.NewSignal(), false
		asked := n.Runtime.Now().UnixMilli()
		n.changeMap(change, func(reply *pb.Reply) { ok = reply.Status == pb.Reply_OK; answered.Notify() })
		if !answered.Wait(n.ctx, host.Forever) {
			return
		}
		now := n.Runtime.Now().UnixMilli()
		if now-last > longestBreak || now < since {
			since, clocks = now, new(survey)
		}
		if change = new(pb.MapChange); ok {
			last = asked
			lag, heard := n.lag(clocks)
			switch epoch := ledger.EpochAt(since + lag); {
			case !heard || now-since < ledger.Spacing.Milliseconds():
			case epoch <= n.Map().Settings.FirstEpoch:
				n.trustedUntil.Store(last + longestBreak)
				change.FinalDate = n.wanted.Load()
			default:
				latest, _ := control.LatestLoss(n.Map())
				change.Redate = ledger.Dated(max(epoch, latest+1))
			}
		}
		if change.SizeVT() == 0 {
			n.prompted.Wait(n.ctx, n.election)
		}
	}
}

// survey is what a node has heard of the clocks of the control group's other nodes.
type survey struct {
	mu      sync.Mutex
	awaited int
	heard   bool
	lag     int64 // behind the latest, in milliseconds
}

// lag returns how far this node's clock is behind, as far as it has heard. It asks until one has answered, and never waits.
func (n *node) lag(s *survey) (millis int64, heard bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heard || s.awaited > 0 || !n.surveyed() || !n.knowsTime() {
		return s.lag, s.heard
	}
	s.lag = -n.clock.Skew().Milliseconds()
	for _, m := range n.Map().Shard(control.Group).Members {
		if p := n.peer(m.Node); p != nil && m.Node != n.ID {
			s.awaited++
			n.Runtime.Go(func() { s.note(p.askStatus(3*n.election).NodeStatus, n.clock) })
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

// undated reports whether a request has to wait for the cluster's date.
func (g *group) undated(request *pb.Request) bool {
	n, settings := g.node, g.node.Map().Settings
	if settings.FirstEpoch == 0 || g.Id == control.Group {
		return false
	}
	switch request.Call.(type) {
	case *pb.Request_InstallKeys, *pb.Request_Release, *pb.Request_Retain, *pb.Request_Split:
		return false
	case *pb.Request_Prepare, *pb.Request_Open, *pb.Request_Commit, *pb.Request_Resolve: // an ID is minted after a Prepare
		if settings.Provisional {
			if !n.wanted.Swap(true) {
				n.prompted.Notify()
			}
			return true
		}
	}
	return settings.Provisional && n.Runtime.Now().UnixMilli() > n.trustedUntil.Load() || g.ledger.Load().Epoch() < settings.FirstEpoch
}

// lacksDate reports whether the node has lost a map that may have had a later date.
func (n *node) lacksDate() bool {
	m := n.Map()
	return m.Settings.Provisional && m.Version < n.behind.Load()
}
