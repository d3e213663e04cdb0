package anchor_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// amongReplacedAnchors has every anchor replaced in turn, and term 2 anchored on the new ones. The old ones run on.
// Two of them are then given other disks, and a node starts that knows only the old addresses.
func amongReplacedAnchors(t *testing.T, disk func(r *rig, earlier *machine.Disk, s *server) *machine.Disk) *node {
	r := newWitnessedRig(t, 3)
	earlier := []*machine.Disk{nil, r.anchors[1].disk.Copy(), r.anchors[2].disk.Copy()}
	n := r.start().joinsWith(1)
	for _, old := range r.anchors {
		successor, empty := r.NewMachine("new-"+old.Name), r.NewDisk("new")
		successor.Start(pki.Identity{Role: pki.Anchor, Name: old.Name}, func(p *machine.Process) {
			_ = anchor.Serve(p.Context(), anchor.Config{Runtime: p, Listener: p.Listen(successor.Name), Dir: p.Dir(empty), Logger: slog.New(slog.DiscardHandler)})
		})
		n.set.Move([]*pb.AnchorInfo{{Name: old.Name, Address: successor.Name, Moves: 1}})
		r.RunFor(time.Second)
	}
	must.Equal(t, n.stores(2), true)
	n.crash()
	for i, s := range r.anchors[1:] {
		r.restart(s, disk(r, earlier[i+1], s))
	}
	return r.start()
}

func TestReplacedAnchorsThatAreWipedOrCopiedMisleadNoNode(t *testing.T) {
	wiped := func(r *rig, _ *machine.Disk, _ *server) *machine.Disk { return r.NewDisk("wiped") }
	copied := func(_ *rig, earlier *machine.Disk, _ *server) *machine.Disk { return earlier }
	must.Equal(t, amongReplacedAnchors(t, wiped).joins(), false)
	must.Equal(t, amongReplacedAnchors(t, copied).joins(), false)
}
