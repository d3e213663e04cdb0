package anchor_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func (r *rig) prepare() (err error) {
	r.as(nodeID, func(p *machine.Process, c anchoradmin.Caller) { err = c.PrepareUpgrade(p.Context(), r.cluster) })
	return err
}

// upgrade does what finish-upgrade does, while the node is down.
func (r *rig) upgrade() {
	must.Do(r.prepare())
	r.as(nodeID, func(p *machine.Process, c anchoradmin.Caller) { must.Do(c.FinishUpgrade(p.Context(), r.cluster)) })
	r.stay(warm, r.anchors...)
}

func (s *server) format() uint32 {
	return max(binary.BigEndian.Uint32(s.disk.Durable("promises-0")[8:]), binary.BigEndian.Uint32(s.disk.Durable("promises-1")[8:]))
}

func TestOnlyTheMapsLevelEndsLevel1(t *testing.T) {
	r := newWitnessedRig(t, 3)
	n := r.start().joinsWith(1)
	must.Do(r.prepare())
	for _, s := range r.anchors { // The command is interrupted, and a power cut still needs no admin.
		must.Equal(t, s.format(), 1)
	}
	r.reboot(r.anchors...)
	must.Equal(t, n.stores(2), true)

	must.Do(r.prepare())
	r.reboot(r.anchors[0]) // This one is no longer prepared, and fills itself.
	n.set.UseLevel(pb.LivesLevel)
	if _, worst := n.busy(time.Second); worst > 100*time.Millisecond {
		t.Errorf("a record took %v", worst)
	}
	r.stay(warm, r.anchors...)
	for _, s := range r.anchors {
		must.Equal(t, s.format(), 2)
	}
}

func TestAnUpgradeNeedsEveryAnchorReady(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.reboot(r.anchors[0])
	must.Fail(t, r.prepare(), "no write from node-1")
	r.life(1, 2)
	heal := r.isolate(r.anchors[0], r.anchors[1])
	must.Fail(t, r.prepare(), "anchors must be able to dial each other")
	heal()
	r.switchOff(r.anchors[2])
	must.Fail(t, r.prepare(), "anchor-2 at anchor-2")
}

// The node's map, and the disks of two anchors, are from before the upgrade. Anchor 2 has missed term 2.
func TestDisksFromLevel1GiveNoAnswerAfterTheUpgrade(t *testing.T) {
	r := newWitnessedRig(t, 3)
	putBack := r.snapshot(r.anchors[:2]...)
	r.upgrade()
	r.life(1, 2, 2)
	putBack()
	r.isolate(r.anchors[2], r.anchors[:2]...)
	r.reboot(r.anchors[:2]...)
	r.waits("ledgerlock resume")
	must.Equal(t, r.inspect(r.anchors[0]).Life.Disk, pb.DiskEvidence_DISK_LEVEL_1)
}

// This also covers a copy that undoes a run of an earlier release, which leaves no trace in the directory.
func TestANodeOfLevel2TrustsNoAnchorOfLevel1(t *testing.T) {
	r := newWitnessedRig(t, 3)
	putBack := r.snapshot(r.anchors...)
	r.upgrade()
	r.level = pb.LivesLevel
	r.life(1, 2)
	putBack()
	r.reboot(r.anchors...)
	r.waits("ledgerlock resume")
}

func TestAnEmptiedAnchorWithAnOldFolderLearnsItsSetFromItsPeers(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.upgrade()
	for _, s := range r.anchors {
		s.disk = r.NewDisk("empty")
		r.reboot(s)
		r.become(warm, s)
	}
	r.life(1, 2)
}

func TestAtLevel1TheWordConfirmsOneMove(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.copyAnchors(r.anchors...)
	n := r.start()
	must.Equal(t, n.joins(), false)
	r.giveWord(1, r.anchors...)
	n.joinsWith(1).crash()
	r.copyAnchors(r.anchors...)
	r.waits("resume --moved")
}

func TestAnUpgradedFolderHasLevel2OnAnyDisk(t *testing.T) {
	r := newWitnessedRig(t, 3)
	putBack := r.snapshot(r.anchors...)
	must.Do(r.prepare())
	must.Equal(t, r.anchors[0].kept, nil)
	r.upgrade()
	r.life(1, 2)
	putBack()
	for _, s := range r.anchors {
		s.set = s.kept
	}
	r.reboot(r.anchors...)
	r.waits("ledgerlock resume")
}

func TestAnAnchorThatLooksLikeLevel1IsReadyOnlyOnceANodeHasWritten(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.anchors[0].disk = r.NewDisk("empty")
	r.reboot(r.anchors[:2]...)
	r.RunFor(patience)
	must.Equal(t, r.anchors[0].metrics.Serving.Load() || r.anchors[1].metrics.Serving.Load(), false)
	r.life(1, 2)
	must.Equal(t, r.anchors[0].metrics.Serving.Load() && r.anchors[1].metrics.Serving.Load(), true)
}
