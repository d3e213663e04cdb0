package anchor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// putBackInPlace writes a copy's bytes over the files that have the same names, and restarts the anchor.
func (r *rig) putBackInPlace(s *server, saved *machine.Disk) {
	for _, name := range s.disk.Names() {
		saved.CopyFile(name, s.disk)
	}
	r.restart(s, s.disk)
}

func TestRecordsThatArePutBackInPlaceAreNoticedAtOnce(t *testing.T) {
	for _, full := range []bool{false, true} {
		for seed := range 8 {
			r := newWitnessedRig(t, 1)
			for range seed { // The disk loses another choice of its unsynced changes each time.
				r.Rand.Uint64()
			}
			s := r.anchors[0]
			s.disk.Full = full
			n := r.start().joinsWith(1)
			saved := s.disk.Copy()
			must.Equal(t, n.stores(2), true)
			s.process.PowerOff()
			s.disk.LosePower()
			n.crash()
			s.disk.Full = false // A simulated disk has no space set aside for the marks.
			r.putBackInPlace(s, saved)
			r.waits("run on copies")
		}
	}
}

func TestALossOfPowerDuringAWriteLeavesNoMark(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	for step := range 80 {
		n := r.start()
		must.Equal(t, n.joins(), true)
		r.RunFor(patience / 100)
		n.set.Store(0, n.record.Promises)
		r.RunFor(s.disk.SyncTime / 20 * time.Duration(step))
		s.process.PowerOff()
		s.disk.LosePower()
		n.crash()
		r.restart(s, s.disk)
	}
	r.life(1, 2)
}

func TestAnAnchorThatCannotMoveItsCounterAcknowledgesNothing(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	n := r.start().joinsWith(1)
	r.RunFor(patience)
	names := s.disk.Names()
	s.disk.Delete(names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "counter-") })])
	must.Equal(t, n.stores(2), false)
	must.Equal(t, s.err != nil, true)
}

// runSecondRelease stops the anchor, and writes the witness that a release without a counter would leave on its disk.
func (r *rig) runSecondRelease(s *server) {
	s.process.Kill()
	identity := must.Get(r.identify(s.disk)(""))
	s.Do(pki.Identity{}, patience, func(p *machine.Process) {
		must.Do(host.Replace(p.Dir(s.disk), "witness", "witness.tmp", func(f host.File) error {
			_, err := f.WriteAt(must.Get((&pb.AnchorWitness{Files: []string{identity, identity, identity}}).MarshalVT()), 0)
			return err
		}))
	})
}

func TestOnlyTheWitnessOfAnEarlierReleaseExcusesAMovedCounter(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	s.disk = s.disk.Copy()
	r.runSecondRelease(s)
	r.restart(s, s.disk)
	r.life(1, 2)

	saved := s.disk.Copy()
	r.life(2, 3)
	s.process.Kill()
	saved.CopyFile("promises-0", s.disk)
	saved.CopyFile("promises-1", s.disk)
	r.runSecondRelease(s)
	r.restart(s, s.disk)
	r.waits("run on copies") // A counter that is ahead is never excused.
}

func TestAnAnchorAnswersNothingUnderTheWitnessOfAnEarlierRelease(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	r.runSecondRelease(s)
	s.disk.Full = true
	r.restart(s, s.disk)
	r.waits("Start anchor-0")
	must.Equal(t, s.err != nil && strings.Contains(s.err.Error(), "free space"), true)
	s.disk.Full = false
	r.restart(s, s.disk)
	r.life(1, 2)
}
