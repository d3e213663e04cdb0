package anchor_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// amongReplacedAnchors has every anchor replaced in turn, and term 2 anchored on the new ones. The old ones run on.
// Two of them are then given other disks, and a node starts that knows only the old addresses.
func amongReplacedAnchors(t *testing.T, disk func(r *rig, earlier *machine.Disk, s *server) *machine.Disk) *node {
	r := newWarmRig(t, 3)
	earlier := []*machine.Disk{nil, r.anchors[1].disk.Copy(), r.anchors[2].disk.Copy()}
	n := r.start().joinsWith(1)
	old := r.cluster.Anchors
	for place := range old {
		r.successor(place)
		n.set.Move(r.cluster.Anchors)
		r.RunFor(time.Second)
	}
	must.Equal(t, n.stores(2), true)
	n.crash()
	r.cluster.Anchors = old
	for i, s := range r.anchors[1:3] {
		r.rebootOn(s, disk(r, earlier[i+1], s))
	}
	return r.start()
}

func TestReplacedAnchorsThatAreWipedOrCopiedMisleadNoNode(t *testing.T) {
	wiped := func(r *rig, _ *machine.Disk, _ *server) *machine.Disk { return r.NewDisk("wiped") }
	copied := func(_ *rig, earlier *machine.Disk, _ *server) *machine.Disk { return earlier }
	amongReplacedAnchors(t, wiped).joinsWith(2) // The old anchor that has run on sends it to the new ones.
	amongReplacedAnchors(t, copied).joinsWith(2)
}
