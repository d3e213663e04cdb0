// Package node wires a node together: connections, routing, replicas, signing and administration.
//
// A request goes from its connection (serve.go) to the router (router.go), which passes it to the node
// that leads its shard (forward.go). There it is admitted and proposed (group.go), decided when its
// entry is committed (machine.go), and its statement is signed (signer.go).
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/anchor"
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/replica"
	"github.com/ledgerlock/ledgerlock/internal/seal"
	"github.com/ledgerlock/ledgerlock/internal/store"
	"github.com/ledgerlock/ledgerlock/internal/wal"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// Config is what a node runs on.
type Config struct {
	ID                  uint32
	Map                 *pb.ClusterMap
	Credentials, Signer *pki.Credentials
	RootKeys            seal.RootKeys

	Runtime  host.Runtime
	Network  wire.Network
	Listener wire.Listener
	LogDir   host.Dir
	StoreFS  vfs.FS
	StoreDir string
	Logger   *slog.Logger
	Monitor  Monitor // may be nil

	Sizes     replica.Sizes         // zero means the defaults
	TuneStore func(*pebble.Options) // may be nil
}

// What all of a node's stores may keep in memory, and open.
const storeCache, storeFiles = 128 << 20, 192

type node struct {
	Config
	ctx      context.Context // ends when the node stops
	stop     context.CancelCauseFunc
	tasks    *host.Group
	conns    wire.Conns
	election time.Duration // the election time-out, which sets every other wait between machines
	gate     ledger.Gate

	anchors *anchor.Set
	log     *replica.Log
	groups  []*group // in the map's order
	peers   []*peer  // in the map's order

	router
	signing    *host.Mailbox[*call]
	reads      readers
	scheduler  control.Scheduler
	generation atomic.Uint64 // the newest key generation that any reply has named
	rotated    host.Signal
	clients    atomic.Int64
	figures    figures

	opened []*replica.Replica
}

// Run runs a node until ctx ends. An error means that it had to stop; a new start recovers, if anything can.
func Run(ctx context.Context, c Config) error {
	defer c.Listener.Close()
	c.Sizes = cmp.Or(c.Sizes, replica.DefaultSizes)
	disk, logs, err := wal.Open(c.LogDir, c.Sizes.Segment)
	if err != nil {
		return fmt.Errorf("cannot read the log: %w", err)
	}
	defer disk.Close()
	stores := store.Config{
		FS: c.StoreFS, Cache: pebble.NewCache(storeCache), Files: pebble.NewFileCache(2, storeFiles), Tune: c.TuneStore,
		Retention: time.Duration(c.Map.Settings.ContentsRetentionMs) * time.Millisecond, Elapsed: c.Runtime.Elapsed,
	}
	defer stores.Cache.Unref()
	defer stores.Files.Unref()

	n, err := newNode(c, disk)
	if err != nil {
		return err
	}
	defer n.closeReplicas()
	defer n.stop(nil)
	n.showToMonitor()
	n.reads.start(n)
	n.start(func() error { return n.join(disk, logs, stores) })
	n.tasks.Go(n.retry)
	n.tasks.Go(n.sign)
	n.tasks.Go(n.announceRotations)
	n.start(func() error { return c.Listener.Serve(n.accept) })

	failed := c.Runtime.NewSignal()
	n.tasks.Go(func() {
		c.Runtime.NewSignal().Wait(n.ctx, host.Forever)
		failed.Notify()
	})
	if !failed.Wait(ctx, host.Forever) {
		n.retire()
	}
	n.stop(nil)
	_ = c.Listener.Close()
	n.conns.Close()
	n.tasks.Wait()
	if err := context.Cause(n.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newNode(c Config, disk *wal.Log) (*node, error) {
	rt := c.Runtime
	n := &node{
		Config: c, tasks: host.NewGroup(rt), log: replica.NewLog(rt, disk),
		election: time.Duration(c.Map.Settings.ElectionTimeoutMs) * time.Millisecond,
		gate:     ledger.Gate{Cluster: c.Credentials.CA.Cluster, Verifier: proof.NewVerifier(c.Credentials.CA), Now: rt.Now},
		router:   router{parked: host.NewMailbox[*call](rt), moved: rt.NewSignal()},
		signing:  host.NewMailbox[*call](rt), rotated: rt.NewSignal(),
	}
	if err := n.gate.Verifier.Learn(c.Signer.Certificate.Raw); err != nil {
		return nil, err
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	for _, info := range c.Map.Nodes {
		n.peers = append(n.peers, newPeer(n, info))
	}
	for _, info := range c.Map.Shards {
		n.groups = append(n.groups, newGroup(n, info))
	}
	n.scheduler = control.Scheduler{
		Runtime: rt, Map: c.Map, Roots: c.RootKeys, Wake: rt.NewSignal(),
		Leading: n.groups[control.Group].leadingControl, Send: n.ask,
	}
	n.anchors = anchor.NewSet(n.ctx, n.tasks, anchor.SetConfig{
		Runtime: rt, Network: c.Network, Budget: int(c.Map.Settings.AnchorBudget), Timeout: 4 * n.election,
		Anchors: slices.DeleteFunc(slices.Clone(c.Map.Anchors), func(a *pb.AnchorInfo) bool {
			return !slices.Contains(n.peer(c.ID).Anchors, a.Name)
		}),
		Anchored: n.log.Anchored, Superseded: n.stop,
	})
	return n, nil
}

// start runs a task whose failure stops the node.
func (n *node) start(task func() error) {
	n.tasks.Go(func() {
		if err := task(); err != nil {
			n.stop(err)
		}
	})
}

// join claims an incarnation, and starts the replicas. The anchored record, not the disk, says which there are.
func (n *node) join(disk *wal.Log, logs map[uint32]*wal.Record, stores store.Config) error {
	record, err := n.anchors.Join(n.ctx)
	if err != nil {
		return err
	}
	n.Logger.Info("node has joined its anchors", "incarnation", record.Version.Incarnation, "replicas", len(record.Promises))
	shares := max(len(record.Promises)-1, 1) // the control group needs next to nothing
	for _, promise := range record.Promises {
		g := n.group(promise.Shard)
		if g == nil {
			return fmt.Errorf("the anchors list a replica of shard %d, which is not in this node's map", promise.Shard)
		}
		logger := n.Logger.With("shard", g.Id)
		stores.Dir, stores.Logger, stores.Log = n.StoreFS.PathJoin(n.StoreDir, fmt.Sprintf("shard-%d", g.Id)), logger, disk.Pins(g.Id)
		r, err := replica.Open(replica.Config{
			Runtime: n.Runtime, Logger: logger, Log: n.log, ElectionTimeout: n.election,
			Store:   stores,
			Sizes:   replica.Sizes{Checkpoint: n.Sizes.Checkpoint / shares, Keep: n.Sizes.Keep / shares},
			Machine: g.openMachine, Send: g.send, Changed: n.moved.Notify,
			Dial: func(id uint32) (*wire.Conn, func(), error) { return n.peer(id).dial(pb.Hello_TRANSFER) },
		}, promise, logs[promise.Shard])
		if err != nil {
			return err
		}
		n.opened = append(n.opened, r)
		g.replica.Store(r)
	}
	clear(logs)
	n.start(func() error { return n.log.Run(n.ctx, n.anchors, record) })
	for _, r := range n.opened {
		n.start(func() error { return r.Run(n.ctx) })
	}
	if n.groups[control.Group].replica.Load() != nil {
		n.tasks.Go(func() { n.scheduler.Run(n.ctx) })
	}
	return nil
}

func (n *node) closeReplicas() {
	for _, r := range n.opened {
		r.Close()
	}
}

// retire hands over this node's leaderships, so that a planned stop costs its callers no election.
func (n *node) retire() {
	for _, g := range n.groups {
		if r := g.replica.Load(); r != nil {
			r.Retire()
		}
	}
	for end := n.Runtime.Elapsed() + 2*n.election; slices.ContainsFunc(n.groups, (*group).leads); {
		if n.Runtime.Elapsed() > end || !host.Sleep(n.ctx, n.Runtime, 5*time.Millisecond) {
			return
		}
	}
	host.Sleep(n.ctx, n.Runtime, n.election/10) // for the votes that its successors need
}

func (n *node) peer(id uint32) *peer { return n.peers[id-1] }

// group returns the group with an ID, or nil.
func (n *node) group(id uint32) *group {
	if int(id) >= len(n.groups) {
		return nil
	}
	return n.groups[id]
}
