package anchor_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// identify gives the files of each disk an identity of their own. Real file systems are tested in package deploy.
func (r *rig) identify(disk *machine.Disk) anchor.Identify {
	if r.witnessed == nil {
		return nil
	}
	if !slices.Contains(r.witnessed, disk) {
		r.witnessed = append(r.witnessed, disk)
	}
	return func(string) (string, error) { return fmt.Sprint(slices.Index(r.witnessed, disk)), nil }
}

// newWitnessedRig upgrades anchors that had no witness, and has the node anchor term 1.
func newWitnessedRig(t *testing.T, anchors int) *rig {
	r := newRig(t, anchors)
	r.witnessed, r.budget = []*machine.Disk{}, min(1, anchors/2)
	r.copyAnchors(r.anchors...) // which leaves no mark on data that never had a witness
	r.life(0, 1)
	return r
}

func (r *rig) copyAnchors(anchors ...*server) {
	for _, s := range anchors {
		r.restart(s, s.disk.Copy())
	}
}

// waits requires that a new start of the node does not join, and that its status says why.
func (r *rig) waits(reason string) {
	r.t.Helper()
	n := r.start()
	must.Equal(r.t, n.joins(), false)
	var status pb.NodeStatus
	if n.set.Describe(&status); !strings.Contains(status.Problem, reason) {
		r.t.Errorf("the node's problem is %q", status.Problem)
	}
	n.crash()
}

func TestMoreCopiesThanTheBudgetMakeANodeWait(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.copyAnchors(r.anchors[:2]...)
	r.waits("anchor-0, anchor-1 run on copies")
	for _, s := range r.anchors {
		s.process.PowerOff()
		r.restart(s, s.disk)
	}
	r.waits("anchor-0, anchor-1 run on copies")
}

func TestANodesWriteClearsItsMark(t *testing.T) {
	r := newWitnessedRig(t, 3)
	for i, s := range r.anchors {
		r.copyAnchors(s)
		for _, other := range r.anchors { // so that only the marks tell them apart
			r.restart(other, other.disk)
		}
		r.life(uint64(i+1), uint64(i+2))
	}
}

func TestAnotherNodesWriteLeavesTheMark(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.copyAnchors(r.anchors[0])
	must.Get(r.ask(pki.Identity{Role: pki.Node, Name: "node-2"}, write(1)))
	r.copyAnchors(r.anchors[1])
	r.waits("run on copies")
}

// Anchors 0 and 1 forget the clone's claim, and anchor 2 never heard it.
func TestCopiesDoNotLetASupersededCloneBackIn(t *testing.T) {
	r := newWitnessedRig(t, 3)
	original := r.start().joinsWith(1)
	r.RunFor(time.Second)
	saved := []*machine.Disk{r.anchors[0].disk.Copy(), r.anchors[1].disk.Copy()}
	heal := original.part(0, 1)
	r.life(1, 2, 2)
	for i, disk := range saved {
		r.restart(r.anchors[i], disk)
	}
	heal()
	must.Equal(t, original.stores(3), false)
}

// Two copies among five break the budget, so a third anchor that has restarted may be a restore that left no trace.
func TestBeyondTheBudgetOnlyAnchorsThatNeverRestartedCount(t *testing.T) {
	r := newWitnessedRig(t, 5)
	r.copyAnchors(r.anchors[:2]...)
	r.life(1, 2)
	r.copyAnchors(r.anchors[:2]...)
	r.restart(r.anchors[2], r.anchors[2].disk)
	r.waits("run on copies")
}

// Anchor 2 missed the last record, and the two that had it forget it.
func TestEmptyAnchorsCountAgainstTheBudget(t *testing.T) {
	for _, wiped := range []int{1, 2} {
		r := newWitnessedRig(t, 3)
		saved := r.anchors[1].disk.Copy()
		r.life(1, 2, 2)
		r.restart(r.anchors[1], saved)
		for _, s := range r.anchors[:wiped] {
			r.restart(s, r.NewDisk("empty"))
		}
		r.waits("its record is lost on anchor-0, anchor-1")
	}
}

func TestALossOfPowerLeavesNoMark(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	s.disk.SyncTime = 20 * time.Millisecond
	for step := range 200 { // at every point of a start's witness, and of the next one
		r.restart(s, s.disk)
		r.RunFor(time.Duration(step%100)*2*time.Millisecond + time.Duration(step/100)*time.Second)
		s.process.PowerOff()
		s.disk.LosePower()
	}
	r.restart(s, s.disk)
	r.life(1, 2)
}

func TestALossOfPowerNeverLosesAMark(t *testing.T) {
	for step := range 60 {
		r := newWitnessedRig(t, 1)
		s := r.anchors[0]
		disk := s.disk.Copy()
		disk.SyncTime = 20 * time.Millisecond
		r.restart(s, disk)
		r.RunFor(time.Duration(step) * 4 * time.Millisecond)
		s.process.PowerOff()
		disk.LosePower()
		r.restart(s, disk)
		r.waits("run on copies")
	}
}

func TestAFullDiskDoesNotStopAnAnchor(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	s.disk.Full = true
	r.RunFor(patience)
	r.restart(s, s.disk)
	r.life(1, 2)
}

// badSector fails some reads of some files.
type badSector struct {
	host.Dir
	left map[string]int
}

func (d badSector) Open(name string) (host.File, error) {
	if d.left[name] > 0 {
		d.left[name]--
		return nil, syscall.EIO
	}
	return d.Dir.Open(name)
}

func TestAnUnreadableWitnessCountsAsACopy(t *testing.T) {
	r := newWitnessedRig(t, 3)
	restart := func(badReads int, anchors ...*server) {
		for _, s := range anchors {
			s.badReads = map[string]int{"witness": badReads}
			r.restart(s, s.disk)
			must.Equal(t, s.err, nil)
		}
	}
	restart(1, r.anchors...) // An error that passes leaves no mark.
	r.life(1, 2)
	restart(100, r.anchors[:2]...)
	r.waits("anchor-0, anchor-1 run on copies")
}

func TestAnUnreadableFileOfRecordsIsSetAside(t *testing.T) {
	for _, name := range []string{"promises-0", "promises-1"} {
		r := newWitnessedRig(t, 3)
		r.life(1, 2)
		for i, s := range r.anchors {
			s.badReads = map[string]int{name: []int{12, 8, 8}[i]} // On the last two the error passes, and must leave no mark.
			r.restart(s, s.disk)
		}
		r.RunFor(11 * time.Second)
		for i, s := range r.anchors {
			must.Equal(t, s.err, nil)
			must.Equal(t, slices.Contains(s.disk.Names(), name+".unreadable"), i == 0)
		}
		r.life(2, 3)
	}
}

func TestAnAnchorThatCanReadNoRecordsKeepsThem(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s := r.anchors[0]
	s.badReads = map[string]int{"promises-0": 2, "promises-1": 2}
	r.restart(s, s.disk)
	must.Equal(t, errors.Is(s.err, syscall.EIO), true)
	s.badReads = nil
	r.restart(s, s.disk)
	r.life(1, 2)
}
