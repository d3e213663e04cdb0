package anchor_test

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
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

func TestAMemoryThatIsDeletedIsWrittenAgain(t *testing.T) {
	r := newWarmRig(t, 3)
	for i, s := range r.anchors {
		s.remakeMemory = func() error { return nil }
		r.restart(s, s.disk)
		for _, name := range [][]string{{"life"}, {"alive"}, {"life", "alive"}}[i] {
			s.Memory().Delete(name)
		}
	}
	r.RunFor(patience)
	for _, s := range r.anchors {
		s.process.Kill()
	}
	for _, s := range r.anchors {
		r.restart(s, s.disk)
		must.Equal(t, s.state(), warm)
	}
	r.life(1, 2)
}

func TestANodeHearsWhatWouldKeepAnAnchorFromReturning(t *testing.T) {
	r := newWarmRig(t, 3)
	n := r.start().joinsWith(1)
	risks := func() (all [3]string) {
		r.RunFor(4 * patience)
		node := &pb.NodeStatus{Id: 1}
		n.set.Describe(node)
		for i, s := range r.anchors {
			all[i] = (&pb.ClusterStatus{Nodes: []*pb.NodeStatus{node}}).AnchorRisk(r.cluster, s.name)
		}
		return all
	}
	heal := r.isolate(r.anchors[0], r.anchors[1])
	r.anchors[2].Memory().Full = true
	must.Equal(t, n.stores(1<<60), true) // This record is longer.
	const forgets = "it can't use its memory directory, so a restart counts as a reboot: see its log"
	misses := func(peer string) string {
		return "its last try to reach " + peer + ", which it needs after a reboot, failed or timed out"
	}
	must.Equal(t, risks(), [3]string{misses("anchor-1"), misses("anchor-0"), forgets})
	heal()
	r.switchOff(r.anchors[2]) // One that is down has a problem of its own.
	must.Equal(t, risks(), [3]string{})
}

func TestAMemoryThatNoDiskNamesContinuesNoLife(t *testing.T) {
	returns := func(snapshot bool) bool {
		r := newWarmRig(t, 1)
		s, report := r.anchors[0], r.inspect(r.anchors[0])
		old := &pb.AnchorState{Sequence: 1000, Level: pb.Level2, Set: report.Set, Life: report.Life, Nodes: report.Nodes}
		s.process.Kill()
		s.Do(pki.Identity{}, patience, func(p *machine.Process) {
			file := checksummed(2, must.Get(old.MarshalVT()))
			must.Do(errors.Join(host.WriteFile(p.Dir(s.disk), "promises-0", file), host.WriteFile(p.Dir(s.Memory()), "life", file)))
		})
		r.expiry = 0
		putBack := r.snapshot(s)
		r.switchMemory(s)
		r.giveWord(0, s)
		r.life(1, 2)
		if putBack(); !snapshot {
			s.disk = s.disk.Copy()
		}
		r.switchMemory(s)
		return s.state() == warm
	}
	must.Equal(t, returns(false), false)
	must.Equal(t, returns(true), false)
}
