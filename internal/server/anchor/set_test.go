package anchor_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRecordCountsOnceAMajorityHasIt(t *testing.T) {
	for first := range 3 { // Any of them may be the spare.
		r := newRig(t, 3)
		n := r.start().joinsWith(0)
		n.part(first)
		must.Equal(t, n.stores(1), true)
		heal := n.part((first + 1) % 3)
		must.Equal(t, n.stores(2), false)
		heal()
		must.Equal(t, n.stores(3), true)
	}
}

func TestARoundNeedsAMajority(t *testing.T) {
	for _, size := range []int{3, 5, 6} {
		for replies := 1; replies <= size; replies++ {
			r := newWarmRig(t, size)
			r.switchOff(r.anchors[replies:]...)
			must.Equal(t, r.start().joins(), 2*replies > size)
		}
	}
}

// A plain majority of claims would be anchors 0 and 2, and neither has the last record.
func TestRestoredAnchorCannotHideARecord(t *testing.T) {
	r := newRig(t, 3)
	r.life(0, 1)
	saved := r.anchors[0].disk.Copy()
	r.life(1, 2, 2)
	heal := r.isolate(r.anchors[0], r.anchors[1])
	r.rebootOn(r.anchors[0], saved)

	first := r.start(1)
	must.Equal(t, first.joins(), false)
	first.crash()
	second := r.start(1)
	must.Equal(t, second.joins(), false)
	heal()
	second.heal()
	second.joinsWith(2)
}

func TestStartWritesItsRecordBackBeforeRelyingOnIt(t *testing.T) {
	r := newRig(t, 3)
	r.life(0, 1)
	n := r.start().joinsWith(1)
	n.part(1, 2)
	must.Equal(t, n.stores(2), false) // only anchor 0 has it
	n.crash()

	r.start(2).joinsWith(2).crash()
	r.start(0).joinsWith(2)
}

func TestSupersededCloneAnchorsNothingAndStops(t *testing.T) {
	r := newRig(t, 3)
	original := r.start().joinsWith(0)
	clone := r.start()
	clone.machine.Skew = -time.Hour // it takes its incarnation from the anchors, whatever its clock says
	clone.joinsWith(0)
	must.Equal(t, original.stores(1), false)
	must.Equal(t, original.stopped, anchor.ErrSuperseded)
	must.Equal(t, clone.stores(2), true)
}

// Anchor 0 forgets the clone's claim, and anchor 2 never heard it. Together they are a majority.
func TestRestoredAnchorDoesNotLetASupersededCloneBackIn(t *testing.T) {
	r := newRig(t, 3)
	original := r.start().joinsWith(0)
	r.RunFor(time.Second)
	saved := r.anchors[0].disk.Copy()
	heal := original.part(0)
	original.part(1)
	r.life(0, 1, 2)

	r.rebootOn(r.anchors[0], saved)
	heal()
	must.Equal(t, original.stores(2), false)
}

// A start with a wild clock reached only the slowest anchor. If later starts joined before they heard
// from that one, each would take itself for a superseded clone.
func TestHalfMadeClaimDoesNotStopLaterStarts(t *testing.T) {
	r := newRig(t, 3)
	r.answers(claim(1<<60, 1), pb.AnchorReply_OK)
	r.anchors[0].disk.SyncTime = 20 * time.Millisecond
	n := r.start().joinsWith(0)
	r.RunFor(patience)
	must.Equal(t, n.stopped, nil)
	must.Equal(t, n.stores(1), true)
}

func TestNoRecordNeverMeansANewNode(t *testing.T) {
	r := newRig(t, 3)
	must.Fail(t, r.register(r.anchors[0]), `already knows node "node-1"`)
	for _, s := range r.anchors {
		s.disk = r.NewDisk("empty")
	}
	r.reboot(r.anchors...)
	r.giveWord(1, r.anchors...)
	n := r.start()
	must.Equal(t, n.joins(), false)
	var status pb.NodeStatus
	n.set.Describe(&status)
	must.Equal(t, strings.HasPrefix(status.Problem, "no anchor has a record"), true)
}

func TestAStartTakesTheHighestRecordOfItsMajority(t *testing.T) {
	for behind := range 2 {
		r := newWarmRig(t, 3)
		r.life(1, 2, behind)
		r.start(2).joinsWith(2)
	}
}
