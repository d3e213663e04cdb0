package anchor_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// confirms reports whether the node gets its incarnation confirmed.
func (n *node) confirms() bool {
	called := false
	number := n.set.Confirm(func() { called = true })
	must.Equal(n.t, n.set.Confirmed(number), false)
	n.RunUntil(patience, func() bool { return called })
	must.Equal(n.t, n.set.Confirmed(number), called)
	return called
}

func TestConfirmationNeedsAMajorityAndWritesNothing(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	r.RunFor(10 * time.Millisecond)
	contents := func() (all []byte) {
		for _, s := range r.anchors {
			for _, name := range s.disk.Names() {
				all = append(all, s.disk.Durable(name)...)
			}
		}
		return all
	}
	before := contents()
	must.Equal(t, n.confirms(), true)
	must.Equal(t, bytes.Equal(contents(), before), true)
	n.part(0)
	must.Equal(t, n.confirms(), true)
	n.part(1)
	must.Equal(t, n.confirms(), false)
}

func TestConfirmationOutlastsItsConnections(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	heal := n.part(0, 1, 2)
	number := n.set.Confirm(func() {})
	r.Sever(n.machine)
	heal()
	must.Equal(t, r.RunUntil(patience, func() bool { return n.set.Confirmed(number) }), true)
}

func TestSupersededCloneIsNeverConfirmed(t *testing.T) {
	r := newRig(t, 3)
	original := r.start().joinsWith(0)
	r.RunFor(10 * time.Millisecond)
	r.start().joinsWith(0)
	must.Equal(t, original.confirms(), false)
	must.Equal(t, errors.Is(original.stopped, anchor.ErrSuperseded), true)
}

// Anchor 0 forgets the clone's claim, and anchor 1 never heard of it. Together they are a majority.
func TestRestoredAnchorConfirmsNoSupersededClone(t *testing.T) {
	r := newRig(t, 3)
	original := r.start().joinsWith(0)
	r.RunFor(10 * time.Millisecond)
	saved := r.anchors[0].disk.Copy()
	original.part(2)
	heal := original.part(0)
	r.start(1).joinsWith(0).crash()
	r.rebootOn(r.anchors[0], saved)
	heal()
	r.RunFor(patience)
	must.Equal(t, original.confirms(), false)
}

// Two anchors restart, and the node reaches each of them alone, so no majority ever answers one round of its claim.
func TestRestartedAnchorsCountOnlyOnceAMajorityHasAnsweredOneRound(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	r.RunFor(10 * time.Millisecond)
	heals := []func(){n.part(0), n.part(1), n.part(2)}
	r.restart(r.anchors[0], r.anchors[0].disk)
	r.restart(r.anchors[1], r.anchors[1].disk)
	number, counter := n.set.Confirm(func() {}), n.set.Store(new(pb.Record), []*pb.Promise{{Term: 1}})
	for i := range 2 {
		heals[i]()
		r.RunFor(patience)
		heals[i] = n.part(i)
	}
	must.Equal(t, n.set.Confirmed(number), false)
	must.Equal(t, n.anchored >= counter, false)
	heals[0]()
	heals[1]()
	must.Equal(t, r.RunUntil(patience, func() bool { return n.set.Confirmed(number) && n.anchored >= counter }), true)
}
