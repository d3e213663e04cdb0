// Package shard takes a call through the shard that this node leads, in four steps:
//
//  1. It is admitted, by the goroutine that routed it (admit.go), within its client's quota (quota.go).
//     A write to a busy object first waits for its turn (turns.go), and no name is served before it has been told of a loss (notice.go).
//  2. It is proposed, together with the others of that goroutine's round (batch.go).
//  3. It is decided once its entry is committed, by the replica's goroutine (machine.go).
//  4. Its reply is made on its event loop (reply.go), or by a reader if that needs the disk (readers.go, recent.go, list.go).
//
// A leader also makes calls of its own, for retention (retain.go) and splits (split.go). The control group is
// a Shard too, with another state machine.
//
// A node has one Set, and one Shard for each group that it has heard of. A Batch belongs to one goroutine, and a machine
// to its replica's. What others read of a machine, it publishes in the Shard's atomics.
package shard

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/notice"
	"github.com/ledgerlock/ledgerlock/internal/server/quota"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/route"
	"github.com/ledgerlock/ledgerlock/internal/server/turns"
	"github.com/ledgerlock/ledgerlock/internal/server/watch"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Config is what a node's shards run on.
type Config struct {
	*nodeenv.Env
	Router *route.Router
	Names  *notice.Names
	Time   *cluster.Timekeeper
	// ChangeMap has the control group make a change, and NoteRotation tells the node's clients of new keys.
	ChangeMap    func(change *pb.MapChange, done func(*pb.Reply))
	NoteRotation func(generation uint64, atMillis int64)
	// CompareMap is cluster.Cluster.CompareMap.
	CompareMap func(*pb.ClusterMap) (answered, latest bool)
	// HandlerOf returns the handler of a call that the router has brought here.
	HandlerOf func(*pb.Request) Handler

	// Budget is the bytes that the node may hold for its clients. Each queue is bounded by a share of it.
	Budget int

	Cluster  pki.ClusterID
	Verifier *proof.Verifier
	RootKeys seal.Roots
	Log      *anchoredlog.Log
	LogDir   host.Dir   // This keeps the evidence of a halt.
	Rounds   *host.Pace // This is told how many requests are applied.
}

// Set is what all the shards of a node share. It implements route.Replicas.
type Set struct {
	Config
	admitEnv  ledger.AdmitEnv
	scheduler control.Scheduler
	reads     readers
	searchers searchers
	metrics   metrics
	noting    atomic.Bool  // This is set once noteSilences has been started.
	restarted atomic.Bool  // This is set once a shard has opened with the keys of an earlier run.
	statuses  sync.Map     // This has a *sharedStatus for each node that has been asked about a silence.
	earliest  atomic.Int64 // This is the least date for a new ID, in milliseconds. It only rises.

	quotas      quota.Limits
	sightings   rootSightings
	lastFence   atomic.Uint32 // This is the group that has last answered afterAnyFence.
	turns       *turns.Table
	resubmitted Batch // This belongs to the goroutine of the turns.
}

// NewSet returns the shards of a node that was made with a map. They come into being as the router learns of them.
func NewSet(c Config, first *pb.ClusterMap) *Set {
	s := &Set{Config: c}
	s.admitEnv = ledger.AdmitEnv{Cluster: c.Cluster, Verifier: c.Verifier, LatestID: s.latestID}
	s.turns = turns.New(c.Env, c.Budget, s)
	s.scheduler = control.Scheduler{
		Runtime: c.Clock, Map: first, Roots: c.RootKeys, Wake: c.Runtime.NewSignal(), Leading: s.LeadingControl, Send: c.Router.Ask,
		AccessAfter: c.Access.After,
	}
	return s
}

// Get returns the shard with an ID, or nil.
func (s *Set) Get(id uint32) *Shard {
	if g := s.Router.Group(id); g != nil {
		return Of(g)
	}
	return nil
}

// All yields the shards of the newest map, in its order.
func (s *Set) All() iter.Seq[*Shard] {
	return func(yield func(*Shard) bool) {
		for _, g := range s.Router.Groups() {
			if !yield(Of(g)) {
				return
			}
		}
	}
}

// ReplicaOf returns this node's replica of a shard, or nil.
func (s *Set) ReplicaOf(id uint32) *replica.Replica {
	if g := s.Get(id); g != nil {
		return g.Replica()
	}
	return nil
}

// LeadingControl returns the control group's state if this node leads it.
func (s *Set) LeadingControl() *pb.ControlState {
	if g := s.Get(control.Group); g.Leads() {
		return g.control.Load()
	}
	return nil
}

// ScheduleKeys makes and installs keys whenever this node leads the control group, until ctx ends.
func (s *Set) ScheduleKeys(ctx context.Context) { s.scheduler.Run(ctx) }

// Shard is this node's part in a shard, or in the control group. All but its Group is idle while the node has no replica of it.
type Shard struct {
	*route.Group
	set     *Set
	replica atomic.Pointer[replica.Replica] // This is nil unless the node has a replica.

	// Only the replica's machine writes these. They keep their last values after it has gone.
	ledger     atomic.Pointer[ledger.Ledger]   // This is nil in the control group.
	control    atomic.Pointer[pb.ControlState] // This is nil in any other.
	roots      atomic.Pointer[rootsNeeded]
	keyed      atomic.Int64  // This is when the shard last heard from the control group.
	keyedIndex atomic.Uint64 // This is the entry that it heard by, or 0 if that is not known.
	rotated    atomic.Int64  // This is when it last went from one key generation to another.
	retained   atomic.Int64  // This is when the shard's clock last moved, or later.
	metrics    shardMetrics

	inquiries   atomic.Pointer[[]*inquiry] // These say when its peers last heard from the control group.
	inquired    atomic.Int64               // This is when those began.
	hurried     atomic.Int64               // This is when a commit first waited for them, if that was under this leader.
	keyedUnsure atomic.Bool                // Since then, it has applied keys that another leader proposed.

	reporting atomic.Bool // This is set while a report to the control group is under way.
	noted     atomic.Bool // There may be a note of its silence on the disk.
	watchers  *watch.Registry
	waiters   recordWaiters
	meter     quota.Meter
	readiness readiness
}

// NewLocal implements route.Replicas.
func (s *Set) NewLocal(group *route.Group) route.Local {
	g := &Shard{Group: group, set: s, meter: quota.Meter{Shard: group.Id}}
	g.waiters.news = s.Runtime.NewSignal()
	g.watchers = watch.NewRegistry(s.Env, g)
	return g
}

// Of returns the shard of one of the router's groups.
func Of(g *route.Group) *Shard { return g.Local().(*Shard) }

// Configure fills in the part of a replica's configuration that connects it to this shard.
func (g *Shard) Configure(c replica.Config) replica.Config {
	router := g.set.Router
	c.Shard, c.Machine, c.Send, c.Changed = g.Info, g.openMachine, g.send, router.Wake
	c.Settled, c.Ready, c.NewerRetention = g.reportSettled, g.reportReady, g.newerRetention
	c.IsRead = func(proposed replica.Call) bool {
		request := proposed.(*call.Call).Request
		return request.GetRead() != nil || request.GetProbe().GetAsRead()
	}
	c.Drop = g.set.parkAdmitted
	return c
}

// SetReplica says which replica the node has. It may be nil.
func (g *Shard) SetReplica(r *replica.Replica) { g.replica.Store(r) }

// Replica returns the node's replica, or nil.
func (g *Shard) Replica() *replica.Replica { return g.replica.Load() }

// Ledger implements watch.Shard.
func (g *Shard) Ledger() *ledger.Ledger { return g.ledger.Load() }

// Leader implements route.Local.
func (g *Shard) Leader() uint32 {
	if r := g.replica.Load(); r != nil {
		return r.Leader()
	}
	return 0
}

// Leaderless implements route.Local.
func (g *Shard) Leaderless() time.Duration {
	if r := g.replica.Load(); r != nil {
		return r.Leaderless()
	}
	return 0
}

// SplitChild implements route.Local.
func (g *Shard) SplitChild() uint32 {
	if l := g.ledger.Load(); l != nil {
		return l.SplitChild()
	}
	return 0
}

// Confirm has this node's own replica commit a new entry. If the reply is OK, it has applied all that was committed before.
func (g *Shard) Confirm(done func(*pb.Reply)) {
	g.set.Router.AskLocal(&pb.Request{Shard: g.Id, Call: &pb.Request_Probe{Probe: new(pb.Probe)}}, done)
}

// LeadsWith reports whether this node leads the shard, and its replica has been in it ever since it opened that ledger.
// One that has left may have lost what it had applied, or have skipped entries.
func (g *Shard) LeadsWith(l *ledger.Ledger) bool { return g.Leads() && g.ledger.Load() == l }

func (g *Shard) send(to uint32, m *raftpb.Message) {
	if p := g.set.Router.Peer(to); p != nil {
		p.SendRaft(g.Id, m)
	}
}

// reportSettled tells the control group that this one's log has the members that a version of the shard asks for.
func (g *Shard) reportSettled(version uint64) {
	if !g.reporting.Swap(true) {
		g.set.ChangeMap(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: g.Id, Version: version}}, func(*pb.Reply) { g.reporting.Store(false) })
	}
}
