package anchor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// busy stores records one after another for a while. It returns their number, and the longest that one took.
func (n *node) busy(d time.Duration) (records int, worst time.Duration) {
	for end := n.Now() + d; n.Now() < end; records++ {
		began := n.Now()
		must.Equal(n.t, n.stores(1), true)
		worst = max(worst, n.Now()-began)
	}
	return records, worst
}

// countSyncs counts each anchor's fsyncs from now on.
func (r *rig) countSyncs() []int {
	syncs := make([]int, len(r.anchors))
	for i, s := range r.anchors {
		s.disk.OnSync = func(_ *machine.Process, durable bool) {
			if durable {
				syncs[i]++
			}
		}
	}
	return syncs
}

func TestBusyNodeWritesToAMajorityAndRefreshesTheSpares(t *testing.T) {
	for _, anchors := range []int{3, 5} {
		r := newRig(t, anchors)
		n := r.start().joinsWith(0)
		syncs := r.countSyncs()
		records, _ := n.busy(2 * time.Second)
		total := 0
		for _, count := range syncs {
			total += count
		}
		if perRecord := float64(total) / float64(records); perRecord > float64(anchors/2+1)+0.2 || slices.Min(syncs) < 10 {
			t.Errorf("%d records took these fsyncs: %v", records, syncs)
		}
	}
}

func TestLosingAnyAnchorCostsOneShortWait(t *testing.T) {
	for name, lose := range map[string]func(*node, int){
		"killed":  func(n *node, i int) { n.anchors[i].process.Kill() },
		"paused":  func(n *node, i int) { n.anchors[i].process.Pause() },
		"cut off": func(n *node, i int) { n.part(i) },
		"slow":    func(n *node, i int) { n.anchors[i].disk.SyncTime = 20 * time.Millisecond },
	} {
		for scene := range 6 {
			i, n := scene%3, newRig(t, 3).start().joinsWith(0)
			n.busy(time.Duration(scene/3) * 40 * time.Millisecond) // A spare's refresh, which comes at a fixed time, could hide the wait.
			before, _ := n.busy(time.Second)
			lose(n, i)
			if after, worst := n.busy(time.Second); worst > 10*time.Millisecond || after < before*3/4 {
				t.Errorf("anchor %d %s: %d records before, %d after, and one took %v", i, name, before, after, worst)
			}
		}
	}
}

func TestSparesGetTheLastRecordOfANodeThatGoesQuiet(t *testing.T) {
	r := newRig(t, 3)
	r.anchors[0].disk.SyncTime = 5 * time.Millisecond // This makes it the spare.
	n := r.start().joinsWith(0)
	n.busy(time.Second)
	must.Equal(t, n.stores(7), true)
	r.RunFor(time.Second / 4)
	n.crash()
	must.Equal(t, r.answers(claim(1<<60, 1), pb.AnchorReply_OK).Record.Promises[0].Term, 7)
}
func TestARestartedSpareIsWrittenToAgain(t *testing.T) {
	r := newRig(t, 3)
	spare := r.anchors[0]
	spare.disk.SyncTime = 5 * time.Millisecond
	n := r.start().joinsWith(0)
	n.busy(time.Second)
	r.restart(spare, spare.disk)
	before := n.anchored
	n.busy(time.Second / 4)
	n.crash()
	must.Equal(t, r.answers(claim(1<<60, 1), pb.AnchorReply_OK).Record.Version.Counter > before, true)
}

func TestAStalledAnchorCostsANodeWithTimeToSpareNothing(t *testing.T) {
	for i := range 5 {
		r := newRig(t, 5)
		r.round = func() time.Duration { return 0 }
		n := r.start().joinsWith(0)
		_, before := n.busy(time.Second)
		n.anchors[i].process.Pause()
		if _, worst := n.busy(time.Second / 4); worst > before*5/4 {
			t.Errorf("without anchor %d a record took %v, and with it %v", i, worst, before)
		}
	}
}

func TestBusyAnchorsAskForARound(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	n.busy(time.Second / 2)
	must.Equal(t, n.set.AskedRound(), 0)
	r.busyCores = 0.5
	n.busy(time.Second / 2)
	must.Equal(t, n.set.AskedRound(), 250*time.Microsecond)
}
