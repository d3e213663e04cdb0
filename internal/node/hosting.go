package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/replica"
	"github.com/ledgerlock/ledgerlock/internal/store"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// hosting is a node's replicas. The anchored record, not the disk, says which there are:
// one starts only once its creation is anchored, and its files go only once its deletion is.
type hosting struct {
	joined atomic.Bool  // its anchors
	shares atomic.Int64 // among which its memory is divided

	failures failures

	// These belong to the task that runs host:
	disk     *wal.Log
	stores   store.Config
	replicas []*hosted
	keeping
}

type hosted struct {
	*replica.Replica             // nil until its store has opened
	first            *pb.Promise // names it
	group            *group
	log              *wal.Record // what the node's log held for it at the start, until it has opened
	stop             context.CancelFunc
	task             *host.Group
}

// host claims an incarnation, starts the replicas, and then follows the map.
func (n *node) host(disk *wal.Log, logs map[uint32]*wal.Record, stores store.Config) error {
	n.disk, n.stores = disk, stores
	if n.ReadOnly {
		n.Logger.Error("the disk is read-only, so this node only offers it for a salvage")
		n.offerDisk(n.ctx, logs)
		return nil
	}
	record, err := n.join(logs)
	if err != nil {
		return err
	}
	n.Logger.Info("node has joined its anchors", "incarnation", record.Version.Incarnation, "replicas", len(record.Promises))
	n.behind.Store(record.MapVersion)
	n.firstMap = record.MapVersion
	for _, shard := range slices.Sorted(maps.Keys(logs)) {
		if !slices.ContainsFunc(record.Promises, logs[shard].Promise.SameReplica) {
			disk.Drop(shard)
		}
	}
	n.start(func() error { return n.log.Run(n.ctx, n.anchors, record) })
	n.startReplicas(record.Promises, logs)
	clear(logs)
	n.joined.Store(true)

	for saved, anchored := n.Config.Map.Version, record.MapVersion; n.ctx.Err() == nil; n.learned.Wait(n.ctx, host.Forever) {
		m := n.Map()
		if m.Version > saved {
			if err := n.saveMap(m); err != nil {
				return err
			}
			saved = m.Version
		}
		if m.Version > anchored {
			if err := n.reshape(m); err != nil {
				return err
			}
			anchored = m.Version
		} else if n.undecided {
			n.discardStores(record.Promises)
		}
	}
	return nil
}

// join waits for the anchors, and offers the disk for a salvage meanwhile.
func (n *node) join(logs map[uint32]*wal.Record) (*pb.Record, error) {
	waiting, joined := context.WithCancel(n.ctx)
	offering := host.NewGroup(n.Runtime)
	offering.Go(func() { n.offerDisk(waiting, logs) })
	defer offering.Wait()
	defer joined()
	return n.anchors.Join(n.ctx)
}

// reshape deletes and creates replicas, so that they are those of a newer map.
func (n *node) reshape(m *pb.ClusterMap) error {
	wanted := m.FirstPromises(n.ID)
	goes := func(h *hosted) bool { return !slices.ContainsFunc(wanted, h.first.SameReplica) }
	for _, h := range n.replicas {
		if goes(h) {
			h.stop()
			if h.task.Wait(); h.Replica != nil {
				h.Discard()
			}
		}
	}
	if !n.log.Reshape(n.ctx, m.Version, wanted) {
		return nil
	}
	for _, h := range n.replicas {
		if g := n.group(h.first.Shard); goes(h) {
			n.Logger.Info("deleted a replica", "shard", g.Id)
			g.replica.Store(nil)
			n.disk.Pins(keeper).PinAll() // until discardStores has decided
			n.disk.Drop(g.Id)
		}
	}
	n.replicas = slices.DeleteFunc(n.replicas, goes)
	if m.Node(n.ID) == nil {
		n.Logger.Warn("this node has been removed from the cluster, and can be switched off")
	}
	n.startReplicas(wanted, nil)
	return n.disk.Collect()
}

// startReplicas starts those that don't run yet, and discards the stores of all others.
func (n *node) startReplicas(promises []*pb.Promise, logs map[uint32]*wal.Record) {
	n.discardStores(promises)
	// The control group needs next to nothing.
	n.shares.Store(int64(max(len(slices.DeleteFunc(slices.Clone(promises), func(p *pb.Promise) bool { return p.Shard == control.Group })), 1)))
	n.failures.expect(len(promises))
	running := len(n.replicas)
	var errs []error
	for _, promise := range promises {
		if !slices.ContainsFunc(n.replicas, func(h *hosted) bool { return h.first.Shard == promise.Shard }) {
			h := &hosted{first: promise, group: n.groupFor(promise), log: logs[promise.Shard], task: host.NewGroup(n.Runtime)}
			n.replicas, errs = append(n.replicas, h), append(errs, n.openHosted(h))
		}
	}
	for i, h := range n.replicas[running:] { // only now, since every store must have pinned its segments first
		n.run(h, errs[i])
	}
}

// openHosted opens a replica. A store that does not open may point into any segment, so they all stay until the next start.
func (n *node) openHosted(h *hosted) error {
	r, err := replica.Open(n.replicaConfig(h.group, h.first), h.first, h.log)
	if err != nil {
		n.disk.Pins(h.first.Shard).PinAll()
		return err
	}
	h.Replica, h.log = r, nil
	h.group.replica.Store(r)
	return nil
}

func (n *node) replicaConfig(g *group, promise *pb.Promise) replica.Config {
	stores := n.stores
	stores.Dir, stores.Logger, stores.Log = n.StoreFS.PathJoin(n.StoreDir, storeName(promise)), n.Logger.With("shard", g.Id), n.disk.Pins(g.Id)
	return replica.Config{
		Runtime: n.clock, Logger: stores.Logger, Log: n.log, ElectionTimeout: n.election, Timeout: n.timeout, Store: stores,
		Share: n.share, Shard: g.Info, Settled: g.reportSettled, Ready: g.reportReady,
		Machine: g.openMachine, Drop: func(c replica.Call) { n.park(c.(*call)) }, Send: g.send, Changed: n.moved.Notify, Dial: n.dialTransfer,
		Seeds: n.LogDir, Ours: n.ours, LacksDate: n.lacksDate, NewerRetention: g.newerRetention,
	}
}

func (n *node) run(h *hosted, opening error) {
	ctx, stop := context.WithCancel(n.ctx)
	h.stop = stop
	h.task.Go(func() { n.supervise(ctx, h, opening) })
	if h.first.Shard == control.Group {
		h.task.Go(func() { n.scheduler.Run(ctx) })
		h.task.Go(func() { n.steer(ctx) })
	}
}

func (n *node) share() replica.Sizes {
	shares := int(n.shares.Load())
	checkpoint := min(int64(n.Sizes.Checkpoint), max(n.log.Disk().Batch(), host.BlockSize))
	return replica.Sizes{Checkpoint: int(checkpoint) / shares, Keep: n.Sizes.Keep / shares}
}

// storeName is the directory of a replica's store. A node that gets a shard a second time starts a new one.
func storeName(p *pb.Promise) string {
	if added := p.Replica / pb.ReplicaID(1, 0); added > 0 {
		return fmt.Sprintf("shard-%d-v%d", p.Shard, added)
	}
	return fmt.Sprint("shard-", p.Shard)
}

// awaitReplicas returns once they have all stopped.
func (n *node) awaitReplicas() {
	for _, h := range n.replicas {
		h.task.Wait()
	}
}

func (n *node) closeReplicas() {
	for _, h := range n.replicas {
		if h.Replica != nil {
			h.Close()
		}
	}
}
