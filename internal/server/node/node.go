package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/adminapi"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/contact"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/hosting"
	"github.com/ledgerlock/ledgerlock/internal/server/issuer"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/notice"
	"github.com/ledgerlock/ledgerlock/internal/server/redact"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/resume"
	"github.com/ledgerlock/ledgerlock/internal/server/route"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/tickets"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/server/watch"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Config is what a node runs on.
type Config struct {
	ID                  uint32
	Map                 *pb.ClusterMap // This is the map as it was when the node was made.
	Addresses           pb.Addresses   // These are the addresses of the machines that have moved since.
	Credentials, Signer *pki.Credentials
	RootKeys            seal.Roots

	Runtime  host.Runtime
	Network  transport.Network
	Listener transport.Listener
	LogDir   host.Dir
	StoreFS  vfs.FS
	StoreDir string
	// ReadOnly says that the disk can't be written. The node then only offers it for a salvage.
	ReadOnly bool
	// NoDatagrams has the node serve only connections.
	NoDatagrams bool
	Logger      *slog.Logger
	Monitor     Monitor // This may be nil.
	// MarkLevel durably keeps builds below a feature level from opening the data directory. It may be nil.
	MarkLevel func(level uint32) error

	// ReplicaFailed is told of each error that the node outlives by going on without a replica. It may be nil.
	ReplicaFailed func(error)

	// RecordsNoNames keeps clients that connect out of the register. It is for scripted tests in which the map must hold still.
	RecordsNoNames bool
	// ServesOldLevels serves clients at any feature level, and raises none. It is for scripted tests that store what an early release would have.
	ServesOldLevels bool

	// ProcessorTimes returns how long the node's processors have been busy so far, and how long they have run. It may be nil.
	ProcessorTimes func() (busy, all float64)

	Sizes     replica.Sizes         // Zero means the defaults.
	TuneStore func(*pebble.Options) // This may be nil.

	// These are for the event loops, as in frontend.Config. The zero values mean one loop that works anywhere.
	NewPoller transport.NewPoller
	Loops     int
	Limits    frontend.Limits
	Poison    bool
	Pace      host.PaceConfig
	// Cores is the node's share of its machine. It may be 0, and must be if Pace has no IdleCores.
	Cores float64
	// Capacity may be nil. The cluster then states the quickest tries, whatever the size of its fleet.
	Capacity *pb.NodeCapacity
}

// What all of a node's stores may keep in memory, and open.
const storeCache, storeFiles = 128 << 20, 192

// node is the parts of a running node. They are all set before it accepts a connection, and never change.
type node struct {
	*nodeenv.Env
	config Config

	verifier *proof.Verifier
	rounds   *host.Pace
	log      *anchoredlog.Log
	anchors  *anchor.Set

	frontend *frontend.Server
	guard    *access.Guard
	clients  *session.Set
	router   *route.Router
	shards   *shard.Set
	hosting  *hosting.Host
	watches  *watch.Hub
	agents   *contact.Book
	contacts *contact.Service
	redactor *redact.Service
	cluster  *cluster.Cluster
	time     *cluster.Timekeeper
	admin    *adminapi.API
	issuer   *issuer.Service
	resume   *resume.Service
	names    *notice.Names
	tickets  *tickets.Service

	listenings  []listening // Only followMap uses these.
	metrics     metrics
	knownSigner atomic.Pointer[pki.Credentials] // The verifier has last learned this signer.
	// dismissed says that the node has been removed. Its event loops then close their ports.
	dismissed atomic.Bool
}

// Run runs a node until ctx ends. An error means that it had to stop; a new start recovers, if anything can.
func Run(ctx context.Context, c Config) error {
	defer c.Listener.Close()
	c.Sizes, c.Limits = cmp.Or(c.Sizes, replica.DefaultSizes), cmp.Or(c.Limits, frontend.DefaultLimits)
	c.Loops = max(c.Loops, 1)
	disk, logs, err := wal.Open(c.LogDir, c.Sizes.Segment)
	for host.NoRoom(err) && host.Sleep(ctx, c.Runtime, time.Second) {
		c.Logger.Error("waiting for room on the disk", "error", err)
		disk, logs, err = wal.Open(c.LogDir, c.Sizes.Segment)
	}
	if err != nil {
		return fmt.Errorf("cannot read the log: %w", err)
	}
	defer disk.Close()
	c.LogDir = beside{c.LogDir}
	tables := max(min(storeFiles, c.Listener.ClientSlots()/5), 2) // A low limit on open files has room for fewer.
	stores := store.Config{
		FS: c.StoreFS, Cache: pebble.NewCache(storeCache), Files: pebble.NewFileCache(2, tables), Tune: c.TuneStore, Bulk: c.Sizes.Checkpoint / 128,
		Objects: c.Sizes.Objects, Elapsed: c.Runtime.Elapsed,
	}
	defer stores.Cache.Unref()
	defer stores.Files.Unref()

	n, err := newNode(c, disk, stores)
	if err != nil {
		return err
	}
	defer n.hosting.Close()
	defer n.Stop(nil)
	if !c.ReadOnly {
		n.hosting.WatchDisk()
	}
	var ports []transport.Port
	ports, n.tickets.Off = c.openPorts()
	n.frontend, err = frontend.Start(n.Ctx, n.Goroutines, frontend.Config{
		Runtime: c.Runtime, NewPoller: c.NewPoller, Loops: c.Loops, Limits: c.Limits, Pace: n.rounds, RunningSince: n.RunningSince,
		NewHandler: func() frontend.Handler { return &handler{node: n} },
		Signer:     n.signer, Certificate: n.verifier.Certificate, Poison: c.Poison,
		Datagrams: frontend.Datagrams{Ports: ports, Key: n.tickets.Key, Now: n.Clock.Now, Guard: n.guard, Ended: n.dismissed.Load},
	})
	if err != nil {
		return err
	}
	if c.Monitor != nil {
		c.Monitor.Watch(View{n})
	}
	n.shards.StartReaders()
	n.Start(func() error { return n.hosting.Run(logs) })
	n.Goroutines.Go(n.MeasureLoad)
	n.Goroutines.Go(n.watchHealth)
	n.Goroutines.Go(n.cluster.Gossip)
	n.Goroutines.Go(n.cluster.RecordAddresses)
	n.Goroutines.Go(n.cluster.RecordFound)
	n.Goroutines.Go(n.cluster.RecordFirstStart)
	n.Goroutines.Go(n.time.Run)
	n.Goroutines.Go(n.resume.Run)
	n.Goroutines.Go(n.shards.FinishSplits)
	n.Goroutines.Go(n.router.Run)
	n.Goroutines.Go(n.shards.Retain)
	n.Goroutines.Go(func() { n.cluster.TakeDate(n.time) })
	n.Goroutines.Go(n.hosting.Scrub)
	n.Goroutines.Go(n.names.Run)
	n.Goroutines.Go(n.clients.AnnounceRotations)
	n.Goroutines.Go(n.clients.CloseEnded)
	n.Goroutines.Go(n.clients.TestQuietConnections)
	n.Goroutines.Go(n.issuer.Run)
	n.Goroutines.Go(func() { n.tickets.Run(n.frontend.ServeDatagrams) })
	n.Goroutines.Go(n.noteRootKeysOfLeavers)
	n.Goroutines.Go(func() { n.clients.AnnounceRenewals(n.issuer.Edition, n.issuer.Outdated) })
	if !c.RecordsNoNames {
		n.Goroutines.Go(func() { n.guard.RecordNames(n.cluster.Change) })
	}
	n.Goroutines.Go(func() { n.Access.Run(n.Ctx, c.ReadOnly) })
	c.Listener.JudgeExpiry(n.time.Expired)
	c.Listener.Vouch(n.issuer.Vouch)
	transport.JudgeFormerClients(c.Listener, n.formerClient)
	n.agents.Begin()
	n.adoptContacts()
	n.Start(func() error { return c.Listener.Serve(n.accept) })

	failed := c.Runtime.NewSignal()
	n.Goroutines.Go(func() {
		c.Runtime.NewSignal().Wait(n.Ctx, host.Forever)
		failed.Notify()
	})
	if !failed.Wait(ctx, host.Forever) {
		n.withdraw()
	}
	n.Stop(nil)
	_ = c.Listener.Close()
	n.Conns.Close()
	n.Goroutines.Wait()
	n.hosting.Wait()
	if err := context.Cause(n.Ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	n.handOverContacts()
	return nil
}

// newNode makes the parts, from the bottom up.
func newNode(c Config, disk *wal.Log, stores store.Config) (*node, error) {
	env, ca := nodeenv.New(c.ID, c.Map, c.Runtime, c.Network, c.Logger), c.Credentials.CA
	n := &node{Env: env, config: c, verifier: proof.NewVerifier(ca), rounds: host.NewPace(c.Runtime, c.Pace)}
	env.Crowded = c.Pace.Threads == 1
	env.ServesOldLevels = c.ServesOldLevels
	if err := n.verifier.Learn(c.Signer.Certificate.Raw); err != nil {
		return nil, err
	}
	if err := cmp.Or(accesslog.CheckFirstMap(c.Map), env.Access.Load(c.LogDir)); err != nil {
		return nil, err
	}
	n.log = anchoredlog.New(c.Runtime, disk, n.rounds)
	n.guard = access.New(env)
	n.clients = session.New(env, n.guard, c.Listener, n.rounds)
	n.router = route.New(env, c.Limits.Node, n.verifier, func(request *pb.Request, done func(*pb.Reply)) *call.Call {
		return n.frontend.NewCall(request, done)
	})
	env.Map, env.Addresses = n.router.Map, c.Addresses
	env.LongestTurn = n.rounds.LongestTurn
	n.watches, n.names = watch.NewHub(env, n.router), notice.New(env, n.router.Ask)
	n.cluster, n.time = cluster.New(env, n.router, n), cluster.NewTimekeeper(env)
	n.agents, n.contacts = contact.NewBook(env, n.clients.Named), contact.NewService(env, n.cluster.SightingsAt)
	n.redactor = redact.New(env, n.router.Ask)
	n.clients.TellNode = func(node uint32, call *pb.SightingsCall) { n.cluster.SightingsAt(node, call) }
	n.admin = adminapi.New(env, n.cluster, c.Credentials, c.RootKeys, n.log)
	n.issuer = issuer.New(issuer.Config{
		Env: env, Credentials: c.Credentials, RootKeys: c.RootKeys,
		AskControl: n.cluster.AskControl, Learn: n.router.Learn, Anchored: n.log.AccessNumber, KnowsTime: n.time.KnowsTime,
	})
	n.tickets = tickets.New(tickets.Config{
		Env: env, Credentials: c.Credentials, RootKeys: c.RootKeys, AskControl: n.cluster.AskControl, Learn: n.router.Learn, KnowsTime: n.time.KnowsTime,
	})
	n.shards = shard.NewSet(shard.Config{
		Env: env, Router: n.router, Names: n.names, Time: n.time, ChangeMap: n.cluster.ChangeMap, NoteRotation: n.clients.NoteRotation,
		CompareMap: n.cluster.CompareMap, HandlerOf: func(request *pb.Request) shard.Handler { return kindOf(request).atLeader },
		Budget: c.Limits.Node, Cluster: ca.Cluster, Verifier: n.verifier, RootKeys: c.RootKeys, Log: n.log, LogDir: c.LogDir, Rounds: n.rounds,
	}, c.Map)
	n.router.Attach(c.Map, n.shards)
	n.cluster.FollowMap(c.Map)
	saved, err := hosting.LoadMap(c.LogDir)
	if err != nil {
		return nil, err
	}
	n.router.Learn(saved)
	n.dismissRemoved(c.Map) // The saved map may have removed this node.
	n.anchors = anchor.NewSet(n.Ctx, n.Goroutines, anchor.SetConfig{
		Runtime: c.Runtime, Network: n.Dialer, Budget: int(c.Map.Settings.AnchorBudget), Timeout: 4 * n.Election,
		Anchors: n.Map().AnchorsOf(c.Map.Node(c.ID)), Addresses: c.Addresses, Round: n.rounds.Round,
		Anchored: n.log.Anchored, Superseded: n.Stop, Found: n.cluster.NoteFound, LevelInUse: func() uint32 { return n.Map().LevelInUse() },
	})
	n.hosting = hosting.New(hosting.Config{
		Env: env, Router: n.router, Shards: n.shards, Reconcile: n.cluster.Reconcile, StatusOf: n.cluster.StatusOf,
		Cluster: ca.Cluster, RootKeys: c.RootKeys, FolderMap: c.Map.Version, Anchors: n.anchors, WAL: disk, Log: n.log, LogDir: c.LogDir,
		StoreFS: c.StoreFS, StoreDir: c.StoreDir, ReadOnly: c.ReadOnly, Sizes: c.Sizes, ReplicaFailed: c.ReplicaFailed, Stores: stores,
	})
	n.resume = resume.New(resume.Config{Env: env, Verifier: n.verifier, Cold: n.anchors.Cold, DescribeDisk: n.hosting.DescribeDisk, Change: n.cluster.Change, LogDir: c.LogDir})
	n.router.OnMap(n.followMap)
	return n, nil
}

// followMap tells the parts of each map that the node learns. Old is nil the first time.
func (n *node) followMap(old, latest *pb.ClusterMap) {
	n.Access.FollowMap(latest)
	n.dismissRemoved(old)
	n.anchors.Move(latest.Anchors)
	n.anchors.Locate(latest.Node(n.ID).GetZone(), latest.Anchors)
	n.listenForRelays(latest)
	n.clients.AnnounceNodes(old, latest)
	n.agents.FollowMap(old, latest)
	n.cluster.FollowLevel(old, latest, n.config.MarkLevel)
	n.shards.FollowMap(latest)
	n.clients.FollowMap(latest)
	n.tickets.FollowMap(latest)
	n.clients.AnnouncePlanFloor(old, latest)
	n.cluster.FollowMap(latest)
	if old == n.config.Map {
		n.cluster.WarnOfEdits(old, latest)
	}
	if latest != n.config.Map {
		n.hosting.FollowMap()
	}
}

// beside is the log's directory, for files that can be fetched again. Only the log syncs it: a failed sync may lose
// every new name in it, and reports that once. If another goroutine got that error, the log would go on in a lost segment.
type beside struct{ host.Dir }

func (beside) SyncDir() error { return nil }
