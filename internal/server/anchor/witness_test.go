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

// Anchors 0 and 1 forget the clone's claim, and anchor 2 never heard it.
func TestCopiesDoNotLetASupersededCloneBackIn(t *testing.T) {
	r := newWarmRig(t, 3)
	original := r.start().joinsWith(1)
	r.RunFor(time.Second)
	saved := []*machine.Disk{r.anchors[0].disk.Copy(), r.anchors[1].disk.Copy()}
	heal := original.part(0, 1)
	r.life(1, 2, 2)
	r.switchOff(r.anchors[:2]...)
	for i, disk := range saved {
		r.restart(r.anchors[i], disk)
	}
	heal()
	must.Equal(t, original.stores(3), false)
}

func TestALossOfPowerLeavesNoMark(t *testing.T) {
	r := newWarmRig(t, 1)
	s := r.anchors[0]
	s.disk.SyncTime = 20 * time.Millisecond
	for step := range 200 { // at every point of a life's first witness, and of the next one
		r.restart(s, s.disk)
		must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_OWN)
		r.giveWord(0, s)
		r.RunFor(time.Duration(step%100)*2*time.Millisecond + time.Duration(step/100)*time.Second)
		s.process.PowerOff()
		s.disk.LosePower()
	}
	r.restart(s, s.disk)
	r.giveWord(0, s)
	r.life(1, 2)
}

func TestALossOfPowerNeverLosesAMark(t *testing.T) {
	for step := range 60 {
		r := newWarmRig(t, 1)
		s := r.anchors[0]
		disk := s.disk.Copy()
		disk.SyncTime = 20 * time.Millisecond
		r.rebootOn(s, disk)
		r.RunFor(time.Duration(step) * 4 * time.Millisecond)
		s.process.PowerOff()
		disk.LosePower()
		r.restart(s, disk)
		must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_COPY)
	}
}

func TestAFullDiskDoesNotStopAnAnchor(t *testing.T) {
	r := newWarmRig(t, 1)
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

func TestAWitnessIsUnreadableOnlyIfTheErrorLasts(t *testing.T) {
	r := newWarmRig(t, 3)
	r.anchors[0].badReads, r.anchors[1].badReads = map[string]int{"witness": 1}, map[string]int{"witness": 100}
	r.reboot(r.anchors...)
	must.Equal(t, r.inspect(r.anchors[0]).Life.Disk, pb.DiskEvidence_DISK_OWN)
	must.Equal(t, r.inspect(r.anchors[1]).Life.Disk, pb.DiskEvidence_DISK_UNREADABLE)
}

func TestAnUnreadableFileOfRecordsIsSetAside(t *testing.T) {
	for _, name := range []string{"promises-0", "promises-1"} {
		r := newWarmRig(t, 3)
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
	r := newWarmRig(t, 1)
	s := r.anchors[0]
	s.badReads = map[string]int{"promises-0": 2, "promises-1": 2}
	r.restart(s, s.disk)
	must.Equal(t, errors.Is(s.err, syscall.EIO), true)
	s.badReads = nil
	r.restart(s, s.disk)
	r.life(1, 2)
}
