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
	"github.com/ledgerlock/ledgerlock/internal/clock"
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/frontend"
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
	Map                 *pb.ClusterMap // as it was when the node was made
	Credentials, Signer *pki.Credentials
	RootKeys            seal.Roots

	Runtime  host.Runtime
	Network  wire.Network
	Listener wire.Listener
	LogDir   host.Dir
	StoreFS  vfs.FS
	StoreDir string
	// ReadOnly says that the disk can't be written. The node then only offers it for a salvage.
	ReadOnly bool
	Logger   *slog.Logger
	Monitor  Monitor // may be nil
	// MarkLevel durably keeps builds below a feature level from opening the data directory. It may be nil.
	MarkLevel func(level uint32) error

	// ReplicaFailed is told of each error that the node outlives by going on without a replica. It may be nil.
	ReplicaFailed func(error)

	Sizes     replica.Sizes         // zero means the defaults
	TuneStore func(*pebble.Options) // may be nil

	// These are for the event loops, as in frontend.Config. The zero values mean one loop that works anywhere.
	NewPoller wire.NewPoller
	Loops     int
	Limits    frontend.Limits
	Poison    bool
	// PaceStep is as for host.NewPace.
	PaceStep int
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
	dialer   *wire.Patient // which is also the Network

	anchors *anchor.Set
	log     *replica.Log

	pace
	timekeeping
	mapping
	router
	frontend    *frontend.Server
	rounds      *host.Pace
	reads       readers
	watches     watches
	quotas      quotas
	invitations invitations
	scheduler   control.Scheduler
	generation  atomic.Uint64 // the newest key generation that any reply has named
	rotated     host.Signal
	clients     atomic.Int64
	earliest    atomic.Int64 // the least date for a new ID, in milliseconds
	seeding     atomic.Bool  // an admin is sending a backup
	figures     figures
	knownSigner atomic.Pointer[pki.Credentials] // that the verifier last learned

	hosting
	salvage
	dating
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
	c.LogDir = beside{c.LogDir}
	stores := store.Config{
		FS: c.StoreFS, Cache: pebble.NewCache(storeCache), Files: pebble.NewFileCache(2, storeFiles), Tune: c.TuneStore, Bulk: c.Sizes.Checkpoint / 128,
		Elapsed: c.Runtime.Elapsed,
	}
	defer stores.Cache.Unref()
	defer stores.Files.Unref()

	n, err := newNode(c, disk)
	if err != nil {
		return err
	}
	defer n.closeReplicas()
	defer n.stop(nil)
	if !c.ReadOnly {
		n.watchDisk()
	}
	n.showToMonitor()
	n.frontend, err = frontend.Start(n.ctx, n.tasks, frontend.Config{
		Runtime: c.Runtime, NewPoller: c.NewPoller, Loops: max(c.Loops, 1), Limits: cmp.Or(c.Limits, frontend.DefaultLimits), Pace: n.rounds,
		NewHandler: func() frontend.Handler { return &handler{node: n} },
		Signer:     n.signer, Certificate: n.gate.Verifier.Certificate, Poison: c.Poison,
	})
	if err != nil {
		return err
	}
	n.reads.start(n)
	n.start(func() error { return n.host(disk, logs, stores) })
	n.tasks.Go(n.measurePace)
	n.tasks.Go(n.gossip)
	n.tasks.Go(n.keepTime)
	n.tasks.Go(n.releaseHeirs)
	n.tasks.Go(n.retry)
	n.tasks.Go(n.retain)
	n.tasks.Go(n.date)
	n.tasks.Go(n.scrub)
	n.tasks.Go(n.announceRotations)
	n.tasks.Go(n.dismissRevoked)
	c.Listener.JudgeExpiry(n.expired)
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
	n.awaitReplicas()
	if err := context.Cause(n.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func newNode(c Config, disk *wal.Log) (*node, error) {
	rt, dialer := c.Runtime, wire.NewPatient(c.Runtime, c.Network)
	c.Network = dialer
	rounds := host.NewPace(rt, c.PaceStep)
	n := &node{
		Config: c, dialer: dialer, tasks: host.NewGroup(rt), rounds: rounds, log: replica.NewLog(rt, disk, rounds),
		election: time.Duration(c.Map.Settings.ElectionTimeoutMs) * time.Millisecond,
		gate:     ledger.Gate{Cluster: c.Credentials.CA.Cluster, Verifier: proof.NewVerifier(c.Credentials.CA)},
		router:   router{parked: host.NewMailbox[*call](rt), moved: rt.NewSignal()},
		rotated:  rt.NewSignal(), dating: dating{prompted: rt.NewSignal()},
		salvage: salvage{sought: rt.NewSignal()},
	}
	n.clock, n.gate.LatestID = clock.New(rt), n.latestID
	if err := n.gate.Verifier.Learn(c.Signer.Certificate.Raw); err != nil {
		return nil, err
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	if err := n.loadMap(); err != nil {
		return nil, err
	}
	n.scheduler = control.Scheduler{
		Runtime: n.clock, Map: c.Map, Roots: c.RootKeys, Wake: rt.NewSignal(),
		Leading: n.group(control.Group).leadingControl, Send: n.ask,
	}
	n.anchors = anchor.NewSet(n.ctx, n.tasks, anchor.SetConfig{
		Runtime: rt, Network: c.Network, Budget: int(c.Map.Settings.AnchorBudget), Timeout: 4 * n.election,
		Anchors:  n.Map().AnchorsOf(c.Map.Node(c.ID)),
		Anchored: n.log.Anchored, Superseded: n.stop,
	})
	n.onMap(func(_, latest *pb.ClusterMap) { n.anchors.Move(latest.Anchors) })
	n.onMap(n.announceNodes)
	n.onMap(n.followLevel)
	n.onMap(func(_, latest *pb.ClusterMap) {
		_, floor := control.LatestLoss(latest)
		n.noteEarliest(floor)
	})
	return n, nil
}

// beside is the log's directory, for files that can be fetched again. Only the log syncs it: a failed sync may lose
// every new name in it, and reports that once. If another task got that error, the log would go on in a lost segment.
type beside struct{ host.Dir }

func (beside) SyncDir() error { return nil }

// start runs a task whose failure stops the node.
func (n *node) start(task func() error) {
	n.tasks.Go(func() {
		if err := task(); err != nil {
			n.stop(err)
		}
	})
}

// retire hands over this node's leaderships, so that a planned stop costs its callers no election.
func (n *node) retire() {
	for _, g := range n.groups() {
		if r := g.replica.Load(); r != nil {
			r.Retire()
		}
	}
	for end := n.Runtime.Elapsed() + 2*n.election; slices.ContainsFunc(n.groups(), (*group).leads); {
		if n.Runtime.Elapsed() > end || !host.Sleep(n.ctx, n.Runtime, 5*time.Millisecond) {
			return
		}
	}
	host.Sleep(n.ctx, n.Runtime, n.election/10) // for the votes that its successors need
}
