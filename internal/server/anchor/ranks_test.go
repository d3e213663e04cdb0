package anchor_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// isolate keeps an anchor from greeting the others, and them from greeting it.
func (r *rig) isolate(s *server, from ...*server) (heal func()) {
	var machines []*machine.Machine
	for _, other := range from {
		machines = append(machines, other.Machine)
	}
	return r.Part(s.Machine, machines...)
}

// Anchor 0 acknowledges a record, and loses it. It copies the others before the record reaches anchor 1.
func TestAWriteDoesNotCountALifeThatHasEnded(t *testing.T) {
	r := newWarmRig(t, 3)
	n := r.start().joinsWith(1)
	r.RunFor(100 * time.Millisecond)
	n.part(2)
	deliver := r.Cut(n.machine, r.anchors[1].Machine)
	counter, confirmation := n.set.Store(new(pb.Record), []*pb.Promise{{Term: 2}}), n.set.Confirm(func() {})
	r.RunFor(50 * time.Millisecond)

	n.part(0)
	r.anchors[0].disk = r.NewDisk("empty")
	r.reboot(r.anchors[0])
	r.become(warm, r.anchors[0])
	deliver()
	r.RunFor(100 * time.Millisecond)
	must.Equal(t, n.anchored < counter, true)
	must.Equal(t, n.set.Confirmed(confirmation), false)
}

// The original of anchor 0 does not hear that a twin has its place. With anchor 1, it would make a majority for an old record.
func TestAnOutrankedLifeCountsInNoRound(t *testing.T) {
	r := newWarmRig(t, 3)
	r.isolate(r.anchors[0], r.anchors[1:]...)
	r.become(warm, r.twin(r.anchors[0]))
	r.stay(warm, r.anchors[0])
	must.Equal(t, r.start(2).joins(), false)
}

func TestAnOutrankedLifeFillsNobody(t *testing.T) {
	r := newWarmRig(t, 3)
	original := r.anchors[0]
	heal := r.isolate(original, r.anchors[1])
	r.isolate(original, r.anchors[2])
	twin := r.twin(original)
	r.become(warm, twin)
	r.switchOff(twin, r.anchors[1])
	r.anchors[1].disk = r.NewDisk("empty")
	hold := r.isolate(r.anchors[1], r.anchors[2])
	heal()
	r.reboot(r.anchors[1])
	r.RunFor(patience) // It has copied the original.
	r.isolate(original, r.anchors[1])
	hold()
	r.stay(cold, r.anchors[1])
}

func TestTwinsBackOff(t *testing.T) {
	r := newWarmRig(t, 3)
	n := r.start().joinsWith(1)
	original := r.anchors[0]
	twin := r.twin(original)
	r.RunFor(3 * time.Minute)
	before := original.metrics.Outranked.Load()
	r.RunFor(3 * time.Minute)
	if lost := original.metrics.Outranked.Load() - before; lost == 0 || lost > 10 {
		t.Errorf("the original has lost %d lives in three minutes", lost)
	}
	must.Equal(t, n.stores(2), true)
	r.switchOff(twin)
	r.RunFor(time.Minute)
	r.stay(warm, original)
}

func TestAReplacedAnchorLeavesItsSuccessorAlone(t *testing.T) {
	r := newWarmRig(t, 3)
	old, successor := r.anchors[0], r.successor(0)
	r.become(warm, successor)
	r.become(outranked, old)
	before := successor.metrics.Outranked.Load() // Its first rank may have been too low.
	for _, old.disk = range []*machine.Disk{old.disk, successor.disk.Copy()} {
		r.reboot(old)
		r.RunFor(time.Minute)
	}
	must.Equal(t, successor.metrics.Outranked.Load(), before)
	must.Equal(t, old.metrics.Serving.Load(), false)
	r.life(1, 2, 1)

	r.cluster.Anchors[0] = &pb.AnchorInfo{Name: old.name, Address: old.Name, Moves: 2}
	r.life(2, 3, 1) // The node tells the anchors that the old one has its place back.
	r.become(outranked, successor)
}

func TestReplacedAnchorsOnSnapshotsMisleadNoNode(t *testing.T) {
	r := newWarmRig(t, 3)
	old, oldMap := r.anchors[:3], r.cluster.Anchors
	putBack := r.snapshot(old[1:]...)
	r.isolate(old[0], old[1:]...)
	for place := range 3 {
		successor := r.successor(place)
		r.isolate(successor, old[0])
		r.become(warm, successor)
	}
	r.life(1, 2)
	putBack()
	r.reboot(old[1:]...)
	r.cluster.Anchors = oldMap
	must.Equal(t, r.start().joins(), false)
}

// Two processes have claimed one incarnation, and the one with a majority may still run.
func TestAFillRefusesBothClaimsOfOneIncarnation(t *testing.T) {
	r := newWarmRig(t, 3)
	filled := r.anchors[0]
	for nonce := range uint64(2) {
		r.anchors[0], r.anchors[1+nonce] = r.anchors[1+nonce], r.anchors[0]
		r.answers(claim(1<<60, nonce+1), pb.AnchorReply_OK)
		r.anchors[0], r.anchors[1+nonce] = r.anchors[1+nonce], r.anchors[0]
	}
	r.reboot(filled)
	r.become(warm, filled)
	r.answers(claim(1<<60, 1), pb.AnchorReply_SUPERSEDED)
	r.answers(claim(1<<60, 2), pb.AnchorReply_SUPERSEDED)
}
