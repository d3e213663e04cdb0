package hosting

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/route"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Config is what a Host runs on.
type Config struct {
	*nodeenv.Env
	Router *route.Router
	Shards *shard.Set
	// Reconcile runs for as long as the node has a replica of the control group.
	Reconcile func(context.Context)
	// StatusOf asks a node about itself, and returns nil if it does not answer in time.
	StatusOf func(node uint32, timeout time.Duration) *pb.NodeStatus

	Cluster  pki.ClusterID
	RootKeys seal.Roots
	// FolderMap is the version of the map that the node was made with, which needs no saving.
	FolderMap uint64

	Anchors *anchor.Set
	WAL     *wal.Log
	Log     *anchoredlog.Log // This writes to WAL, and anchors what it has written.
	LogDir  host.Dir         // This is for the files beside the log.

	// These are as in node.Config.
	StoreFS       vfs.FS
	StoreDir      string
	ReadOnly      bool
	Sizes         replica.Sizes
	ReplicaFailed func(error)
	// Stores is what all stores have in common.
	Stores store.Config
}

// Host is a node's replicas.
type Host struct {
	Config
	background *background.Share
	planting   *host.Semaphore
	learned    host.Signal  // This says that there is a newer map.
	checkAsked host.Signal  // This says that some replica has a check to do.
	joined     atomic.Bool  // This is set once the node has joined its anchors and started its replicas.
	shares     atomic.Int64 // The node's memory is divided among this many replicas.
	seeding    atomic.Bool  // This is set while an admin sends a backup.
	// segmentsFreed says that the log has segments to delete (deletion.go).
	segmentsFreed host.Signal
	// anchoredAtStart is the version of the map that the anchors held when the node joined them.
	anchoredAtStart atomic.Uint64
	lastLogged      atomic.Uint32 // This is the highest shard that the log had at the start.
	failures        failures
	// evidence is what the log held at the start, or once the node has joined its anchors, only its incarnation.
	evidence atomic.Pointer[pb.NodeEvidence]
	salvage
	leftovers leftovers
	keeper    *wal.Guard // This keeps the segments of the stores that no replica uses (keep.go).
	purge     purge

	// These belong to the goroutine of Run.
	replicas  []*hosted
	undecided bool // Some store is unused, and the node's own map is too old to say why.
	unsaved   bool // The disk had no room for the map.
}

// New returns a Host that has no replicas until Run.
func New(c Config) *Host {
	return &Host{
		Config: c, background: background.NewShare(c.Runtime, c.Election, c.Log.WriteTime), planting: host.NewSemaphore(c.Runtime, storesAtOnce),
		learned: c.Runtime.NewSignal(), checkAsked: c.Runtime.NewSignal(), salvage: salvage{sought: c.Runtime.NewSignal()}, keeper: c.WAL.Guard(),
		segmentsFreed: c.Runtime.NewSignal(),
	}
}

// FollowMap says that the node has learned a newer map.
func (h *Host) FollowMap() { h.learned.Notify() }

// Usable reports whether the node can anchor its writes.
func (h *Host) Usable() bool { return h.joined.Load() && !h.Log.Overdue(h.Timeout()) }

// DescribeReplicas adds the replicas to a node's status, with those that it should have and lacks.
func (h *Host) DescribeReplicas(status *pb.NodeStatus) {
	absent := "it waits for its node's anchors"
	if h.ReadOnly {
		absent = "its node's disk is read-only"
	}
	h.describeMap(status)
	for g := range h.Shards.All() {
		if s := g.Describe(absent); s != nil {
			s.Problem = cmp.Or(h.failures.problem(g.Id), s.Problem)
			status.Replicas = append(status.Replicas, s)
		}
	}
}

type hosted struct {
	*replica.Replica             // This is nil until its store has opened.
	first            *pb.Promise // This names it.
	shard            *shard.Shard
	log              *wal.Record // This is what the node's log held for it at the start. It is nil once it has opened.
	unopened         *wal.Guard  // This keeps the segments for as long as its store does not open.
	stop             context.CancelFunc
	goroutines       *host.Group
}

// Run claims an incarnation, starts the replicas, and then follows the map until the node stops.
// Logs is what the node's log held for each shard.
func (h *Host) Run(logs map[uint32]*wal.Record) error {
	h.lastLogged.Store(slices.Max(append(slices.Collect(maps.Keys(logs)), control.Group)))
	h.evidence.Store(evidenceIn(logs))
	h.learnMapsOfStores()
	if h.ReadOnly {
		h.Logger.Error("the disk is read-only, so this node only offers it for a salvage")
		h.offerDisk(h.Ctx, logs)
		return nil
	}
	record, err := h.join(logs)
	if err != nil {
		return err
	}
	h.Logger.Info("node has joined its anchors", "incarnation", record.Version.Incarnation, "replicas", len(record.Promises))
	h.anchoredAtStart.Store(record.MapVersion)
	for _, shard := range slices.Sorted(maps.Keys(logs)) {
		if !slices.ContainsFunc(record.Promises, logs[shard].Promise.SameReplica) {
			h.WAL.Drop(shard)
		}
	}
	h.guardBarrier()
	h.Start(func() error { return h.Log.Run(h.Ctx, h.Anchors, record) })
	earlier := h.Map()
	h.startReplicas(record.Promises, logs)
	clear(logs)
	h.joined.Store(true)
	h.evidence.Store(&pb.NodeEvidence{Incarnation: record.Version.Incarnation})
	h.Goroutines.Go(h.deleteSegments)
	h.Goroutines.Go(h.reviewLeftovers)
	h.Goroutines.Go(h.reviewFullStores)
	h.Goroutines.Go(h.reviewSplitOff)
	h.Goroutines.Go(h.purgeOldWraps)
	h.Goroutines.Go(h.runChecks)
	h.Goroutines.Go(h.repeatHeartbeats)

	for saved, anchored := h.FolderMap, record.MapVersion; h.Ctx.Err() == nil; h.awaitMap() {
		m := h.Map()
		if m.Version > saved || h.unsaved {
			if err := h.saveMap(m); err != nil {
				return err
			}
			saved = m.Version
		}
		if m.Version > anchored {
			if err := h.reshape(m); err != nil {
				return err
			}
			anchored = m.Version
		} else if h.undecided || h.leftovers.needSorting() {
			h.discardStores(h.promises())
			if err := h.collectLog(); err != nil {
				return err
			}
		}
		if h.WAL.MustMoveOn() {
			h.Log.Touch(h.Ctx)
		}
		h.keepSettledMaps(earlier, m)
		earlier = m
	}
	return nil
}

// promises names the replicas that the node has.
func (h *Host) promises() (all []*pb.Promise) {
	for _, rep := range h.replicas {
		all = append(all, rep.first)
	}
	return all
}

func (h *Host) statusOf(node uint32) *pb.NodeStatus { return h.StatusOf(node, 2*h.Timeout()) }

func (h *Host) knowsMap(version, retentionRevision uint64) bool {
	m := h.Map()
	return m.Version >= max(version, h.Log.MapVersion()) && m.Settings.RetentionRevision >= retentionRevision
}

// join waits for the anchors, and offers the disk for a salvage meanwhile.
func (h *Host) join(logs map[uint32]*wal.Record) (*pb.Record, error) {
	waiting, joined := context.WithCancel(h.Ctx)
	offering := host.NewGroup(h.Runtime)
	offering.Go(func() { h.offerDisk(waiting, logs) })
	defer offering.Wait()
	defer joined()
	return h.Anchors.Join(h.Ctx)
}

// reshape deletes and creates replicas, so that they are those of a newer map.
func (h *Host) reshape(m *pb.ClusterMap) error {
	roster := m.Roster(h.ID)
	wanted := roster.Promises
	goes := func(rep *hosted) bool { return !slices.ContainsFunc(wanted, rep.first.SameReplica) }
	for _, rep := range h.replicas {
		if goes(rep) {
			rep.stop()
			if rep.goroutines.Wait(); rep.Replica != nil {
				if rep.Discard(); rep.Succeeded(m.Shard(rep.first.Shard)) || splitCancelled(m, rep.shard.Info()) {
					h.leftovers.free(storeName(rep.first))
				}
			}
		}
	}
	if !h.Log.Reshape(h.Ctx, roster) {
		return nil
	}
	for _, rep := range h.replicas {
		if g := rep.shard; goes(rep) {
			h.Logger.Info("deleted a replica", "shard", g.Id)
			g.SetReplica(nil)
			h.keeper.KeepAll() // They stay until discardStores has decided.
			rep.unopened.Release()
			h.WAL.Drop(g.Id)
		}
	}
	h.replicas = slices.DeleteFunc(h.replicas, goes)
	if m.Node(h.ID) == nil {
		h.Logger.Warn("this node has been removed from the cluster, and can be switched off")
	}
	h.startReplicas(wanted, nil)
	return h.collectLog()
}

// storesAtOnce is how many are opened, or filled from seeds, side by side. Either waits for many syncs, and a seed takes up to about 50 MB of memory.
const storesAtOnce = 16

// startReplicas starts those that don't run yet, and discards the stores of all others.
func (h *Host) startReplicas(promises []*pb.Promise, logs map[uint32]*wal.Record) {
	h.discardStores(promises)
	// The control group needs next to nothing.
	h.shares.Store(int64(max(len(slices.DeleteFunc(slices.Clone(promises), func(p *pb.Promise) bool { return p.Shard == control.Group })), 1)))
	h.failures.expect(len(promises))
	running := len(h.replicas)
	for _, promise := range promises {
		if !slices.ContainsFunc(h.replicas, func(rep *hosted) bool { return rep.first.Shard == promise.Shard }) {
			rep := &hosted{first: promise, shard: shard.Of(h.Router.GroupFor(promise)), log: logs[promise.Shard], goroutines: host.NewGroup(h.Runtime)}
			rep.unopened = h.WAL.Guard()
			h.replicas = append(h.replicas, rep)
			h.noteChild(promise)
		}
	}
	added := h.replicas[running:]
	errs := make([]error, len(added))
	host.Each(h.Runtime, storesAtOnce, len(added), func(i int) { errs[i] = h.openHosted(added[i]) })
	for i, rep := range added { // Every store must have pinned its segments before any runs.
		h.start(rep, errs[i])
	}
}

// openHosted opens a replica. A store that does not open may point into any segment, so they all stay until it does.
func (h *Host) openHosted(rep *hosted) error {
	r, err := replica.Open(h.replicaConfig(rep.shard, rep.first), rep.first, rep.log)
	if err != nil {
		rep.unopened.KeepAll()
		return err
	}
	rep.unopened.Release()
	rep.Replica, rep.log = r, nil
	rep.shard.SetReplica(r)
	return nil
}

func (h *Host) replicaConfig(g *shard.Shard, promise *pb.Promise) replica.Config {
	return g.Configure(h.diskConfig(promise))
}

// diskConfig is the part of a replica's configuration that needs no shard of the map.
func (h *Host) diskConfig(promise *pb.Promise) replica.Config {
	stores := h.Stores
	stores.Dir, stores.Logger, stores.Log = h.StoreFS.PathJoin(h.StoreDir, storeName(promise)), h.Logger.With("shard", promise.Shard), h.WAL.Pins(promise.Shard)
	stores.Shard, stores.KeepReplaced = promise.Shard, h.keepReplaced
	stores.Opened = func(dir string) { h.keepMapIn(dir, promise.Shard) }
	stores.Authentic = func(name string, data []byte) [][]byte { return ledger.AuthenticKeys(h.RootKeys.Current(), name, data) }
	if h.Runtime == host.Real { // Compactions and flushes run in Pebble's own goroutines, which a simulated runtime can't suspend.
		compactions := h.background.NewJob()
		stores.Rest = func(busy time.Duration) { compactions.Rest(h.Ctx, background.Routine, busy) }
		stores.FS = pebblefs.WaitingForRoom(stores.FS, h.Sleep)
	}
	return replica.Config{
		Runtime: h.Clock, Logger: stores.Logger, Log: h.Log, ElectionTimeout: h.Election, Timeout: h.Timeout, Health: h.Health, Store: stores,
		Background: h.background, Share: h.share, Dial: h.dialTransfer, Seeds: h.LogDir, Planting: h.planting, Ours: h.ours, LacksDate: h.lacksDate,
		KnowsMap: h.knowsMap, StatusOf: h.statusOf, Map: h.Map, CollectLog: h.collectLog,
	}
}

func (h *Host) start(rep *hosted, opening error) {
	ctx, stop := context.WithCancel(h.Ctx)
	rep.stop = stop
	rep.goroutines.Go(func() { h.supervise(ctx, rep, opening) })
	if rep.first.Shard == control.Group {
		rep.goroutines.Go(func() { h.Shards.ScheduleKeys(ctx) })
		rep.goroutines.Go(func() { h.Reconcile(ctx) })
	}
}

func (h *Host) share() replica.Sizes {
	shares := int(h.shares.Load())
	checkpoint := min(int64(h.Sizes.Checkpoint), max(h.Log.Disk().Batch(), host.BlockSize))
	return replica.Sizes{Checkpoint: int(checkpoint) / shares, Keep: h.Sizes.Keep / shares}
}

// storeName is the directory of a replica's store. A node that gets a shard a second time starts a new one.
func storeName(p *pb.Promise) string {
	if added := p.Replica / pb.ReplicaID(1, 0); added > 0 {
		return fmt.Sprintf("shard-%d-v%d", p.Shard, added)
	}
	return fmt.Sprint("shard-", p.Shard)
}

// Wait returns once all replicas have stopped. Run must have returned.
func (h *Host) Wait() {
	for _, rep := range h.replicas {
		rep.goroutines.Wait()
	}
}

// Close closes the replicas' stores, after Wait.
func (h *Host) Close() {
	for _, rep := range h.replicas {
		if rep.Replica != nil {
			rep.Close()
		}
	}
}

// Retire hands over this node's leaderships, so that a planned stop costs its callers no election.
func (h *Host) Retire() {
	for g := range h.Shards.All() {
		if r := g.Replica(); r != nil {
			r.Retire()
		}
	}
	for end := h.Runtime.Elapsed() + 2*h.Election; slices.ContainsFunc(h.Router.Groups(), (*route.Group).Leads); {
		if h.Runtime.Elapsed() > end || !h.Sleep(5*time.Millisecond) {
			return
		}
	}
	h.Sleep(h.Election / 10) // Its successors need its votes.
}

// lacksDate reports whether the node has lost a map that may have had a later date.
func (h *Host) lacksDate() bool {
	m := h.Map()
	return m.Settings.Provisional && m.Version < h.anchoredAtStart.Load()
}
