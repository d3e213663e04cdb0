package anchor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const (
	cold      = pb.AnchorLifeState_LIFE_COLD
	attested  = pb.AnchorLifeState_LIFE_ATTESTED
	warm      = pb.AnchorLifeState_LIFE_WARM
	outranked = pb.AnchorLifeState_LIFE_OUTRANKED
)

var adminID = pki.Identity{Role: pki.Admin, Name: "admin"}

// newUnstartedRig has anchors as init leaves them for a development cluster. They have yet to start.
func newUnstartedRig(t *testing.T, anchors int) *rig {
	r := newEmptyRig(t, anchors)
	r.witnessed, r.cluster.Settings.AnchorBudget = []*machine.Disk{}, uint32(min(1, anchors/2))
	for _, s := range r.anchors {
		s.set = r.cluster.AnchorSetOf(s.name)
		must.Do(r.register(s))
	}
	return r
}

// newWarmRig has warm anchors, on which the node has anchored term 1.
func newWarmRig(t *testing.T, anchors int) *rig {
	r := newUnstartedRig(t, anchors)
	r.reboot(r.anchors...)
	r.become(warm, r.anchors...)
	r.life(0, 1)
	return r
}

// reboot ends the anchors' lives together, and starts them on their disks.
func (r *rig) reboot(anchors ...*server) {
	r.switchOff(anchors...)
	for _, s := range anchors {
		r.restart(s, s.disk)
	}
}

func (r *rig) rebootOn(s *server, disk *machine.Disk) {
	s.disk = disk
	r.reboot(s)
}

func (r *rig) switchOff(anchors ...*server) {
	for _, s := range anchors {
		if s.process != nil {
			s.process.Kill()
		}
		s.Reboot()
	}
}

// snapshot saves the anchors' block devices, which no witness notices. The result switches them off, and puts those back.
func (r *rig) snapshot(anchors ...*server) (putBack func()) {
	var saved []*machine.Disk
	for _, s := range anchors {
		saved = append(saved, s.disk.Copy())
	}
	return func() {
		for i, s := range anchors {
			s.process.Kill()
			if at := slices.Index(r.witnessed, s.disk); at >= 0 {
				r.witnessed[at] = saved[i]
			}
			s.disk = saved[i]
		}
	}
}

func (s *server) state() pb.AnchorLifeState { return pb.AnchorLifeState(s.metrics.Life.Load()) }

func (r *rig) become(state pb.AnchorLifeState, anchors ...*server) {
	r.t.Helper()
	for _, s := range anchors {
		if !r.RunUntil(patience, func() bool { return s.state() == state }) {
			r.t.Fatalf("%s is %v, not %v: %v", s.Name, s.state(), state, s.err)
		}
	}
}

func (r *rig) stay(state pb.AnchorLifeState, anchors ...*server) {
	r.t.Helper()
	r.RunFor(patience)
	for _, s := range anchors {
		must.Equal(r.t, s.state(), state)
		must.Equal(r.t, s.metrics.Serving.Load(), state == warm)
	}
}

func (r *rig) as(id pki.Identity, do func(*machine.Process, anchoradmin.Caller)) {
	r.NewMachine("console").Do(id, 4*patience, func(p *machine.Process) {
		do(p, anchoradmin.Caller{Runtime: p, Network: p, Timeout: time.Second})
	})
}

func (s *server) info() *pb.AnchorInfo { return &pb.AnchorInfo{Name: s.name, Address: s.Name} }

func (r *rig) inspect(s *server) (report *pb.AnchorReport) {
	r.as(adminID, func(p *machine.Process, c anchoradmin.Caller) { report = must.Get(c.Inspect(p.Context(), s.info())) })
	return report
}

func (r *rig) attest(s *server, word *pb.AnchorCall_Attest) (err error) {
	r.as(adminID, func(p *machine.Process, c anchoradmin.Caller) { _, err = c.Attest(p.Context(), s.info(), word) })
	return err
}

// giveWord attests the anchors' present lives.
func (r *rig) giveWord(budget uint32, anchors ...*server) {
	for _, s := range anchors {
		must.Do(r.attest(s, &pb.AnchorCall_Attest{Life: r.inspect(s).Id, Budget: budget}))
	}
}

// successor starts an empty anchor in another's place, at a new address, which the node's map then has. The old one runs on.
func (r *rig) successor(place int) *server {
	old := r.cluster.Anchors[place]
	s := &server{Machine: r.NewMachine(old.Address + "'"), name: old.Name}
	r.cluster.Anchors = slices.Clone(r.cluster.Anchors)
	r.cluster.Anchors[place] = &pb.AnchorInfo{Name: s.name, Address: s.Name, Moves: old.Moves + 1}
	s.set, r.anchors = r.cluster.AnchorSetOf(s.name), append(r.anchors, s)
	r.restart(s, r.NewDisk("empty"))
	return s
}

// twin starts a copy of an anchor's disk at an address that nobody dials. The original runs on.
func (r *rig) twin(original *server) *server {
	s := &server{Machine: r.NewMachine(original.Name + "-twin"), name: original.name, set: original.set}
	r.restart(s, original.disk.Copy())
	return s
}
