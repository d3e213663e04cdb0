package scenario

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const (
	// patience is how long anything may take. What has not happened by then counts as never.
	patience = 10 * time.Second
	// moment is enough for any exchange, and too short for an election.
	moment = 50 * time.Millisecond
)

// A script must pass with any seed, since every change to the product gives it another course too.
var seed = flag.Uint64("seed", 1, "draws the latencies, the order of tasks and every other random choice")

var keepToTLS = flag.Bool("tls", false, "keeps the usual clients from sending datagrams, which fails the scripts about those")

// cluster has three anchors, and one shard on the nodes a, b and c. Node a leads whenever it can.
type cluster struct {
	*machine.World
	t              *testing.T
	layout         *pb.ClusterMap
	issuer         *pki.Issuer
	nodes, anchors []*server
	a, b, c        *server
	sizes          replica.Sizes // for the nodes that start from now on, if not zero
	busyRate       int           // for those nodes too
	recordsNames   bool          // those nodes register the names that connect
	raisesLevel    bool          // those nodes raise an old feature level, instead of storing what its release would have
	onlyTLS        bool          // new clients send no datagrams
	compresses     bool          // new clients compress; otherwise contents take their full size, as scripts expect
}

// server is a node or an anchor. Nothing starts it again but the script.
type server struct {
	*machine.Machine
	data
	cluster  *cluster
	identity pki.Identity
	roots    seal.RootKeys
	onTable  func() // if set, a node calls it as a store begins to write a table
	onOpen   func() // the same, as it begins to open a store
	// tableErr, if set, is why a node can't write a table for shard 1, and openErr why it can't open that store.
	tableErr, openErr atomic.Pointer[error]
	main              func(*server, *machine.Process) error
	readErr           error // if set, why a node can't open a file of its log for reading
	process           *machine.Process
	err               error // with which it ended

	moved    pb.Addresses     // These are in a node's folder.
	set      *pb.AnchorSet    // This is in an anchor's folder, if that was made for level 2.
	capacity *pb.NodeCapacity // If set, a node has this from its next start.
	listens  string           // If set, this is where it really is.

	tune func(*pebble.Options) // if set, it changes the options of each store that a node opens
	// These are the bytes of the tables that a node has, and of all that it has written, once countTables is called.
	tableBytes, tablesWritten atomic.Int64
}

// data is a data directory.
type data struct {
	disk  *machine.Disk
	store *vfs.MemFS
}

func (c *cluster) empty() data { return data{c.NewDisk("data"), vfs.NewCrashableMem()} }

// save takes a snapshot.
func (d data) save() data {
	return data{d.disk.Copy(), d.store.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})}
}

// newCluster returns a cluster that serves, after making any changes to its layout.
func newCluster(t *testing.T, changes ...func(*pb.ClusterMap)) *cluster {
	c := &cluster{World: machine.NewWorld(t, *seed), t: t, layout: &pb.ClusterMap{Settings: control.DefaultSettings()}, onlyTLS: *keepToTLS}
	c.issuer = must.Get(pki.NewIssuer(machine.Epoch))
	anchors := []string{"anchor-1", "anchor-2", "anchor-3"}
	for i, name := range anchors {
		c.layout.Anchors = append(c.layout.Anchors, &pb.AnchorInfo{Name: name, Address: name})
		name := "abc"[i : i+1]
		c.layout.Nodes = append(c.layout.Nodes, &pb.NodeInfo{Id: uint32(i + 1), Name: name, Address: name, Anchors: anchors})
	}
	c.layout.Shards = control.Place(c.layout.Nodes, 1, 3)
	c.layout.Values = append([]*pb.Value{acknowledgedInAdvance}, pb.FirstValues()...)
	for _, change := range changes {
		change(c.layout)
	}
	for _, info := range c.layout.Anchors {
		s := c.newServer(pki.Identity{Role: pki.Anchor, Name: info.Name}, serveAnchor)
		s.register(c.layout)
		c.anchors = append(c.anchors, s)
	}
	for _, info := range c.layout.Nodes {
		c.nodes = append(c.nodes, c.newServer(pki.Identity{Role: pki.Node, Name: info.Name}, c.nodeMain(c.layout, info)))
	}
	c.a, c.b, c.c = c.nodes[0], c.nodes[1], c.nodes[2]
	each(c.servers(), (*server).start)
	c.awaitLeader(c.a)
	c.RunFor(time.Second)
	return c
}

func (c *cluster) newServer(id pki.Identity, main func(*server, *machine.Process) error) *server {
	return &server{Machine: c.NewMachine(id.Name), data: c.empty(), cluster: c, identity: id, roots: seal.RootKeys{{1}}, main: main}
}

// register gives an anchor a new disk, with the first record of each node.
func (s *server) register(layout *pb.ClusterMap) {
	s.data = s.cluster.empty()
	s.Reboot()
	s.Do(s.identity, patience, func(p *machine.Process) {
		s.set = layout.AnchorSetOf(s.Name)
		must.Do(anchor.Register(p.Dir(s.disk), layout, s.Name, true))
	})
}

var quiet = slog.New(slog.DiscardHandler)

func serveAnchor(s *server, p *machine.Process) error {
	return anchor.Serve(p.Context(), anchor.Config{
		Name: s.identity.Name, Runtime: p, Network: p, Listener: p.Listen(s.Name), Dir: p.Dir(s.disk), Logger: quiet,
		Set: s.set, Memory: &anchor.Memory{Dir: p.Dir(s.Memory())},
	})
}

// nodeMain runs a node whose log is compacted, and leaves its memory, every few commits.
func (c *cluster) nodeMain(first *pb.ClusterMap, info *pb.NodeInfo) func(*server, *machine.Process) error {
	signer := c.issue(pki.Identity{Role: pki.Signer, Name: info.Name})
	return func(s *server, p *machine.Process) error {
		return node.Run(p.Context(), node.Config{
			ID: info.Id, Map: first, Credentials: c.issue(s.identity), Signer: signer, RootKeys: s.roots,
			Runtime: p, Network: p, Listener: p.Listen(s.address()), LogDir: watchedDir{p.Dir(s.disk), s}, Logger: quiet,
			StoreFS: watchedFS{s.store, s}, StoreDir: "store", Addresses: s.moved,
			Sizes:     cmp.Or(c.sizes, replica.Sizes{Segment: 32 << 10, Checkpoint: 8 << 10, Keep: 2 << 10}),
			Poison:    true,
			Pace:      host.PaceConfig{BusyRate: 6 * c.busyRate},
			TuneStore: s.tuneStore,
			NewPoller: s.NewPoller,
			Capacity:  s.capacity,

			RecordsNoNames: !c.recordsNames, ServesOldLevels: !c.raisesLevel,
		})
	}
}

func (s *server) address() string { return cmp.Or(s.listens, s.moved.Locate(s.Name, s.Name, 0)) }

func (s *server) tuneStore(o *pebble.Options) {
	o.DisableAutomaticCompactions, o.MemTableSize = true, 1<<20
	if s.tune != nil {
		s.tune(o)
	}
}

type watchedFS struct {
	vfs.FS
	server *server
}

func (fs watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if onTable := fs.server.onTable; onTable != nil && strings.HasSuffix(name, ".sst") {
		onTable()
	}
	if err := fs.server.tableErr.Load(); err != nil && strings.Contains(name, "shard-1") && strings.HasSuffix(name, ".sst") {
		return nil, *err
	}
	return fs.FS.Create(name, category)
}

func (fs watchedFS) Lock(name string) (io.Closer, error) {
	if err := fs.server.openErr.Load(); err != nil && strings.Contains(name, "shard-1") {
		return nil, *err
	}
	return fs.FS.Lock(name)
}

func (c *cluster) issue(id pki.Identity) *pki.Credentials {
	return must.Get(c.issuer.Issue(id, machine.Epoch))
}

func (c *cluster) servers() []*server { return slices.Concat(c.anchors, c.nodes) }

func each(servers []*server, do func(*server)) {
	for _, s := range servers {
		do(s)
	}
}

func (s *server) start() {
	s.err = nil
	s.process = s.Start(s.identity, func(p *machine.Process) { s.err = s.main(s, p) })
}

// kill leaves the dead process a store of its own to close.
func (s *server) kill() {
	s.process.Kill()
	s.store = s.save().store
}

// restart keeps the machine's memory, so an anchor stays warm.
func (s *server) restart() {
	s.kill()
	s.data = s.save()
	s.start()
}

// restore reboots the server on a copy of a snapshot.
func (s *server) restore(d data) {
	s.process.Kill()
	s.Reboot()
	s.data = d.save()
	s.start()
}

// losePower loses what was not synced, and starts the server again.
func (s *server) losePower() {
	s.process.PowerOff()
	s.store = s.store.CrashClone(vfs.CrashCloneCfg{})
	s.start()
}

// saveAll takes a snapshot of each server, and returns the way to restore them.
func saveAll(servers []*server) (restore func()) {
	saved := map[*server]data{}
	each(servers, func(s *server) { saved[s] = s.save() })
	return func() { each(servers, func(s *server) { s.restore(saved[s]) }) }
}

// part cuts a server off from others.
func (s *server) part(from ...*server) (heal func()) {
	var machines []*machine.Machine
	each(from, func(other *server) { machines = append(machines, other.Machine) })
	return s.cluster.Part(s.Machine, machines...)
}

// replica is the status of a node's replica of the shard, or nil if the node doesn't answer.
func (s *server) replica() *pb.ReplicaStatus {
	c := s.cluster
	call := c.send(c.a.identity, s, &pb.Request{Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}})
	c.RunUntil(moment, call.ended)
	if replicas := call.reply.GetNodeStatus().GetReplicas(); len(replicas) > 0 {
		return replicas[len(replicas)-1]
	}
	return nil
}

// eventually reports whether a condition comes true.
func (c *cluster) eventually(condition func() bool) bool {
	for end := c.Now() + patience; c.Now() < end && c.Err() == nil; c.RunFor(moment) {
		if condition() {
			return true
		}
	}
	return false
}

func (s *server) joins() bool {
	return s.cluster.eventually(func() bool { return s.replica().GetJoined() })
}

func (c *cluster) awaitLeader(among ...*server) {
	c.t.Helper()
	if !c.eventually(func() bool {
		return slices.ContainsFunc(among, func(s *server) bool { return s.replica().GetLeader() })
	}) {
		c.t.Fatal("no leader:", fmt.Sprint(c.a.replica(), c.a.err, c.b.replica(), c.b.err, c.c.replica(), c.c.err))
	}
}
