package anchor_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// switchMemory restarts the anchors together, each with the other memory directory of its host.
func (r *rig) switchMemory(anchors ...*server) {
	for _, s := range anchors {
		s.process.Kill()
		s.SwitchMemory()
	}
	for _, s := range anchors {
		r.restart(s, s.disk)
	}
}

func TestAMemoryThatWasSkippedEndsWithTheWord(t *testing.T) {
	r := newWarmRig(t, 3)
	putBack := r.snapshot(r.anchors...)
	r.switchMemory(r.anchors...)
	r.restart(r.anchors[0], r.anchors[0].disk)
	r.giveWord(1, r.anchors...)
	r.life(1, 2)
	putBack()
	r.switchMemory(r.anchors...)
	r.stay(cold, r.anchors...)
}

func TestTheWordWaitsUntilASkippedMemoryHasEnded(t *testing.T) {
	r := newWarmRig(t, 3)
	s := r.anchors[0]
	s.memoryDenied = true
	r.switchMemory(s)
	r.become(warm, s) // Its peers know that the earlier life is outranked, so a fill need not wait.
	r.switchOff(r.anchors[1:]...)
	s.process.Kill()
	must.Do(s.EndMemory(s.MemoryLocation()))
	for _, s := range r.anchors {
		r.restart(s, s.disk)
	}
	word := &pb.AnchorCall_Attest{Life: r.inspect(s).Id, Budget: 1}
	must.Fail(t, r.attest(s, word), "permission denied")
	s.memoryDenied = false
	must.Do(r.attest(s, word))
}
