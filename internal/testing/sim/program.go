package sim

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// member is an identity in the cluster: a node, an anchor or an appliance. Its name is its address.
type member struct {
	pki.Identity
	index               int        // among those of its role, or an anchor's in its set
	set                 *anchorSet // of a node or an anchor
	credentials, signer *pki.Credentials
	main                func(*program) error
	programs            []*program      // the original, and any clones
	saved               []*data         // snapshots and abandoned states, which never change while they are here
	copying             map[uint32]bool // the shards for which a node has ever asked for a peer's log
	rotted              bool            // its disk may hold damage that nothing has read yet
	damaged             bool            // it has run on something other than its own intact disk
	lostUntil           time.Duration   // A disk of its may lack what was written before this: by a restore, a clone, a power cut or damage.
	folder              *pb.ClusterMap  // of a node that was added later
	newestIncarnation   uint64          // of a node, among those that have anchored anything
	heldDown            bool            // it stays down through an admin's change
	leftWith            seal.RootKeys   // of a node that had left the cluster when the others' root keys changed
	forgetting
	truth
}

// program is a member installed on a machine, under a supervisor that starts it again whenever it ends.
type program struct {
	*member
	machine *machine.Machine
	data    *data
	process *machine.Process // the latest; nil before the first
	removed bool
	address string // if it is not the member's name
	// folderSet is in the folder of an anchor that was made for level 2.
	folderSet *pb.AnchorSet
	metrics   *anchor.Metrics // of an anchor, while it runs
	// finished is set once an appliance has ended its calls, and committed after the storm.
	finished bool
	seen     // by the watchers, of the latest process
}

func (s *sim) members() []*member { return slices.Concat(s.nodes, s.anchors, s.appliances) }

func (s *sim) newMember(id pki.Identity, index int, main func(*program) error) *member {
	m := &member{Identity: id, index: index, main: main, copying: map[uint32]bool{}}
	s.install(m, m.Name, s.newData(id))
	return m
}

func (s *sim) install(m *member, name string, d *data) *program {
	p := &program{member: m, machine: s.NewMachine(name), data: d}
	p.machine.Site = s.siteOf(m.index)
	p.machine.Rate = pick(s, 1, 1, 1, 0.8+0.4*s.Rand.Float64())
	m.programs = append(m.programs, p)
	return p
}

func (s *sim) remove(p *program) {
	s.kill(p)
	if p.Role == pki.Node {
		s.inspectLog(p.data)
	}
	s.strikeDisk(p, func() { p.removed, p.saved = true, append(p.saved, p.data) })
	p.programs = slices.DeleteFunc(p.programs, func(other *program) bool { return other == p })
}

func (p *program) String() string    { return p.machine.Name }
func (p *program) listensAt() string { return cmp.Or(p.address, p.Name) }
func (p *program) alive() bool       { return p.process != nil && p.process.Alive() }

func (s *sim) startAfter(p *program, d time.Duration) { s.After(d, func() { s.start(p) }) }

// start starts a program unless it runs.
func (s *sim) start(p *program) {
	if p.alive() || p.removed || p.heldDown {
		return
	}
	s.log.Info("starting", "on", p)
	p.seen = seen{since: s.Now()}
	p.data.disk.SyncTime, p.data.disk.OnSync = s.syncTime, s.synced
	p.process = p.machine.Start(p.Identity, func(process *machine.Process) {
		err := p.main(p)
		if !process.Alive() {
			return
		}
		s.exited(p, err)
		s.kill(p)
		s.startAfter(p, s.elections(0.05, 2))
	})
	s.running[p.process] = p
}

// exited checks that a program had a reason to end.
func (s *sim) exited(p *program, err error) {
	switch {
	case err == nil && p.process.Context().Err() != nil:
		s.note("exit: asked to stop", "on", p)
	case errors.Is(err, anchor.ErrSuperseded):
		s.note("exit: superseded", "on", p)
		s.inspectLog(p.data)
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.ENOSPC):
		s.note("exit: failed write", "on", p, "error", err)
	case p.damagedLive && errors.Is(err, fs.ErrNotExist):
		s.note("exit: a file vanished", "on", p, "error", err)
	default:
		s.failf("%s ended without a fault to blame: %v", p, err)
	}
}

// replicaFailed checks that a replica had a reason to fail, although its node goes on.
func (s *sim) replicaFailed(p *program, process *machine.Process, err error) {
	switch {
	case !process.Alive():
	case errors.Is(err, syscall.EIO), p.damagedLive && errors.Is(err, fs.ErrNotExist):
		s.note("replicas that failed alone", "on", p, "error", err)
	default:
		s.failf("a replica on %s failed without a fault to blame: %v", p, err)
	}
}

// kill ends the process at once. What it wrote stays, synced or not.
func (s *sim) kill(p *program) {
	s.followLife(p)
	p.metrics = nil
	if p.alive() {
		p.process.Kill()
		p.data.detachStore(true)
	}
}

// powerOff ends every process that uses the program's disk, and loses some of what was not synced.
func (s *sim) powerOff(p *program) {
	s.followLife(p)
	p.metrics, p.lostUntil = nil, max(p.lostUntil, s.Now())
	p.machine.Reboot()
	for _, other := range p.programs {
		if other.data == p.data && other.alive() {
			other.process.PowerOff()
			s.startAfter(other, s.downtime())
		}
	}
	p.data.disk.LosePower()
	p.data.detachStore(s.Chance(0.5))
}

func (s *sim) runAnchor(p *program) error {
	process := p.process
	var memory *anchor.Memory
	if s.anchorsRemember {
		memory = &anchor.Memory{Dir: process.Dir(p.machine.Memory()), Location: p.machine.MemoryLocation()}
	}
	p.metrics = new(anchor.Metrics)
	return anchor.Serve(process.Context(), anchor.Config{
		Name: p.Name, Network: process, Timeout: 4 * s.election, Memory: memory, Set: p.folderSet, Metrics: p.metrics,
		Runtime: process, Listener: process.Listen(p.listensAt()), Dir: process.Dir(p.data.disk), Logger: s.log.With("on", p),
		Identify: s.identify(p.data), EndMemory: p.machine.EndMemory, IdleCores: s.idleCores,
	})
}

func (s *sim) runNode(p *program) error {
	process := p.process
	return node.Run(process.Context(), node.Config{
		ID: uint32(p.index + 1), Map: cmp.Or(p.folder, s.cluster), Credentials: p.credentials, Signer: p.signer, RootKeys: s.rootsOf(p.member),
		Runtime: process, Network: process, Listener: process.Listen(p.Name),
		LogDir: watchedLog{process.Dir(p.data.disk), s, p}, StoreFS: &storeFS{FS: p.data.store, disk: p.data.disk}, StoreDir: storeDir,
		Logger: slog.New(rebuildWatcher{Handler: s.log.Handler(), sim: s, program: p}).With("on", p), Sizes: s.sizes, TuneStore: s.tuneStore,
		Loops: s.loops, Limits: s.limits, Pace: host.PaceConfig{BusyRate: s.busyRate, Threads: s.loops, IdleCores: s.idleCores}, Poison: true, NewPoller: p.machine.NewPoller,
		ReplicaFailed: func(err error) { s.replicaFailed(p, process, err) },
	})
}
