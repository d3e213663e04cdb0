package anchor_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// replace starts an empty anchor-0 at another address, as the last of the anchors. The old one runs on, and the map keeps its address.
func (r *rig) replace() []*pb.AnchorInfo {
	old := r.cluster.Anchors
	defer func() { r.cluster.Anchors = old }()
	r.successor(0)
	return r.cluster.Anchors[:1]
}

// The old process has its memory, and with a lagging second anchor it would make a majority for an old record.
func TestNodeThatKnowsOnlyAnAnchorsOldAddressIsNotRolledBack(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	must.Equal(t, n.stores(1), true)
	n.set.Move(r.replace())
	r.RunFor(time.Second)
	n.part(1)
	must.Equal(t, n.stores(2), true)
	n.crash()

	r.start(2).joinsWith(2)
}

func TestAnchorThatGetsItsOldAddressBackFillsItselfFirst(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	r.RunFor(time.Second)
	n.set.Move(r.replace())
	r.RunFor(time.Second)
	n.part(1)
	must.Equal(t, n.stores(1), true)
	n.crash()

	r.cluster.Anchors = slices.Clone(r.cluster.Anchors)
	r.cluster.Anchors[0] = &pb.AnchorInfo{Name: "anchor-0", Address: "anchor-0", Moves: 2}
	r.start(2).joinsWith(1)
}

func (r *rig) introduce(name string) (err error) {
	r.NewMachine("admin").Do(pki.Identity{Role: pki.Node, Name: name}, patience, func(p *machine.Process) {
		err = anchor.Introduce(p.Context(), anchor.SetConfig{Runtime: p, Network: p, Anchors: r.cluster.Anchors, Budget: r.budget, Timeout: time.Second})
	})
	return err
}

func TestIntroductionNeverReplacesANodesRecord(t *testing.T) {
	r := newRig(t, 3)
	must.Do(r.introduce("node-2"))
	must.Do(r.introduce("node-2"))
	must.Equal(t, errors.Is(r.introduce(nodeID.Name), anchor.ErrKnown), true) // although it has never started

	r.life(0, 1)
	for _, s := range r.anchors[:2] {
		r.rebootOn(s, r.NewDisk("wiped"))
	}
	must.Equal(t, errors.Is(r.introduce(nodeID.Name), anchor.ErrKnown), true)
	r.anchors[2].process.Kill()
	must.Equal(t, r.introduce(nodeID.Name) != nil, true)
}

// Until the map has a move back, the word goes to the successor. Afterwards a node's dial is all that the old anchor needs.
func TestAMoveBackGoesOnAfterAPowerCut(t *testing.T) {
	r := newWarmRig(t, 3)
	old, successor := r.anchors[0], r.successor(0)
	r.become(warm, successor)
	r.become(outranked, old)
	r.life(1, 2)
	r.reboot(r.anchors...)
	r.giveWord(1, r.anchors[1:]...)
	r.become(warm, r.anchors[1:]...)

	n := r.start().joinsWith(2)
	n.set.Move([]*pb.AnchorInfo{{Name: old.name, Address: old.Name, Moves: 2}})
	r.become(warm, old)
	r.become(outranked, successor)
}
