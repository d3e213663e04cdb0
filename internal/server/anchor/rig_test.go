package anchor_test

import (
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const patience = 5 * time.Second

var seed = flag.Uint64("seed", 1, "draws the latencies and the order of tasks")

var nodeID = pki.Identity{Role: pki.Node, Name: "node-1"}

// rig is a set of anchors with one registered node. Tests know its records by the term in their one promise.
type rig struct {
	*machine.World
	t       *testing.T
	cluster *pb.ClusterMap
	anchors []*server
	budget  int
	expiry  time.Duration // This is that of the anchors' memory.
	// witnessed is nil unless the anchors keep witnesses. It lists the disks that they have run on.
	witnessed []*machine.Disk
	round     func() time.Duration // This is that of the nodes that start from now on.
	busyCores float64              // Each anchor keeps so much of its core busy.
}

type server struct {
	*machine.Machine
	disk    *machine.Disk
	process *machine.Process
	err     error
	metrics *anchor.Metrics
	name    string        // This is the anchor's, while the machine's name is its address.
	set     *pb.AnchorSet // This is in its folder.
	// badReads is how many more times each file can't be read.
	badReads map[string]int
	// memoryDenied keeps the anchor from deleting a memory.
	memoryDenied bool
	remakeMemory func() error
}

// newRig has warm anchors with no witnesses, on which the node has yet to start.
func newRig(t *testing.T, anchors int) *rig {
	r := newUnstartedRig(t, anchors)
	r.witnessed = nil
	r.reboot(r.anchors...)
	r.become(warm, r.anchors...)
	return r
}

// newEmptyRig has anchors that have yet to start, on empty disks.
func newEmptyRig(t *testing.T, anchors int) *rig {
	r := &rig{World: machine.NewWorld(t, *seed), t: t, budget: 1, expiry: anchor.MemoryExpiry, cluster: &pb.ClusterMap{
		Settings: &pb.Settings{AnchorBudget: 1},
		Nodes:    []*pb.NodeInfo{{Id: 1, Name: nodeID.Name}},
		Shards:   []*pb.ShardInfo{{Members: []*pb.Member{{Replica: 1, Node: 1}}}},
	}}
	for i := range anchors {
		name := fmt.Sprint("anchor-", i)
		s := &server{Machine: r.NewMachine(name), disk: r.NewDisk(name), name: name}
		r.cluster.Anchors = append(r.cluster.Anchors, &pb.AnchorInfo{Name: name, Address: name})
		r.cluster.Nodes[0].Anchors, r.anchors = append(r.cluster.Nodes[0].Anchors, name), append(r.anchors, s)
	}
	return r
}

func (r *rig) register(s *server) (err error) {
	s.Do(pki.Identity{}, patience, func(p *machine.Process) { err = anchor.Register(p.Dir(s.disk), r.cluster, s.Name, true) })
	return err
}

// restart starts an anchor on a disk. Its machine keeps its memory.
func (r *rig) restart(s *server, disk *machine.Disk) {
	if s.process != nil {
		s.process.Kill()
	}
	s.disk, s.err, s.metrics = disk, nil, new(anchor.Metrics)
	s.process = s.Start(pki.Identity{Role: pki.Anchor, Name: s.name}, func(p *machine.Process) {
		s.err = anchor.Serve(p.Context(), anchor.Config{
			Runtime: p, Listener: p.Listen(s.Name), Dir: badSector{p.Dir(disk), s.badReads}, Logger: slog.New(slog.DiscardHandler), Identify: r.identify(disk),
			Name: s.name, Network: p, Timeout: time.Second, Set: s.set, Metrics: s.metrics, IdleCores: func() float64 { return 1 - r.busyCores },
			Memory: &anchor.Memory{Dir: p.Dir(s.Memory()), Location: s.MemoryLocation(), Remake: s.remakeMemory, Uptime: r.Now, Expiry: r.expiry},
			EndMemory: func(location string) error {
				if s.memoryDenied {
					return fs.ErrPermission
				}
				return s.EndMemory(location)
			},
		})
	})
	r.RunFor(10 * time.Millisecond)
}

// node is one start of the node, on a machine of its own.
type node struct {
	*rig
	machine  *machine.Machine
	process  *machine.Process
	set      *anchor.Set
	record   *pb.Record // once it has joined
	anchored uint64
	relayed  []string
	stopped  error
	heal     func() // lets it reach the anchors that it started without
}

// start starts the node, out of reach of some anchors.
func (r *rig) start(without ...int) *node {
	n := &node{rig: r, machine: r.NewMachine("node")}
	n.heal = n.part(without...)
	n.process = n.machine.Start(nodeID, func(p *machine.Process) {
		tasks := host.NewGroup(p)
		n.set = anchor.NewSet(p.Context(), tasks, anchor.SetConfig{
			Runtime: p, Network: p, Anchors: r.cluster.Anchors, Budget: r.budget, Timeout: time.Second, Round: r.round,
			Anchored: func(counter uint64) { n.anchored = counter }, Superseded: func(err error) { n.stopped = err },
		})
		n.record = must.Get(n.set.Join(p.Context()))
		tasks.Wait()
	})
	return n
}

func (n *node) part(anchors ...int) (heal func()) {
	var from []*machine.Machine
	for _, i := range anchors {
		from = append(from, n.anchors[i].Machine)
	}
	return n.Part(n.machine, from...)
}

func (n *node) joins() bool { return n.RunUntil(patience, func() bool { return n.record != nil }) }

// joinsWith checks the record that the node starts from.
func (n *node) joinsWith(term uint64) *node {
	n.t.Helper()
	must.Equal(n.t, n.joins(), true)
	must.Equal(n.t, n.record.Promises[0].Term, term)
	return n
}

// stores reports whether the node gets a record anchored.
func (n *node) stores(term uint64) bool {
	counter := n.set.Store(new(pb.Record), []*pb.Promise{{Term: term}})
	return n.RunUntil(patience, func() bool { return n.anchored >= counter })
}

// crash loses whatever the node has on its way.
func (n *node) crash() {
	n.Sever(n.machine)
	n.process.Kill()
}

// life is one start that anchors one record.
func (r *rig) life(from, to uint64, without ...int) {
	r.t.Helper()
	n := r.start(without...).joinsWith(from)
	must.Equal(r.t, n.stores(to), true)
	r.RunFor(10 * time.Millisecond) // for the slower anchors
	n.crash()
}
