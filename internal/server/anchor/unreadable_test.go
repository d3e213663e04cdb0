package anchor_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// forEachFile runs a test on three anchors that hold term 2, once for each file that an anchor reads as it starts.
func forEachFile(t *testing.T, test func(t *testing.T, r *rig, name string)) {
	for _, name := range []string{"witness", "promises-0", "promises-1"} {
		t.Run(name, func(t *testing.T) {
			r := newWitnessedRig(t, 3)
			r.life(1, 2)
			test(t, r, name)
		})
	}
}

// restartUnreadable restarts anchors that can't read a file, and lets a minute pass.
func (r *rig) restartUnreadable(name string, anchors ...*server) (mend func()) {
	for _, s := range anchors {
		s.badReads = map[string]int{name: math.MaxInt}
		r.restart(s, s.disk)
	}
	r.RunFor(time.Minute)
	return func() {
		for _, s := range anchors {
			clear(s.badReads)
		}
	}
}

func (s *server) files() (all string) {
	for _, name := range s.disk.Names() {
		all += fmt.Sprintf("%s %x\n", name, s.disk.Durable(name))
	}
	return all
}

func TestReadErrorsThatPassLeaveNoMark(t *testing.T) {
	forEachFile(t, func(t *testing.T, r *rig, name string) {
		mend := r.restartUnreadable(name, r.anchors[:2]...)
		n := r.start()
		must.Equal(t, n.joins(), false)
		mend()
		must.Equal(t, n.joinsWith(2).stores(3), true)

		for _, s := range r.anchors[:2] { // Now the node runs throughout.
			s.process.Kill()
		}
		mend = r.restartUnreadable(name, r.anchors[:2]...)
		must.Equal(t, n.stores(4), false)
		mend()
		must.Equal(t, n.stores(5), true)
	})
}

func TestReadErrorsThatEndWithARestartLeaveNoMark(t *testing.T) {
	forEachFile(t, func(t *testing.T, r *rig, name string) {
		before := r.anchors[0].files()
		mend := r.restartUnreadable(name, r.anchors[:2]...)
		r.waits("run on copies")
		must.Equal(t, r.anchors[0].files(), before)
		for _, s := range r.anchors {
			s.process.PowerOff()
			s.disk.LosePower()
		}
		mend()
		for _, s := range r.anchors {
			r.restart(s, s.disk)
		}
		r.life(2, 3)
	})
}

func TestReadErrorsThatPassHideNoCopy(t *testing.T) {
	for _, inPlace := range []bool{false, true} {
		forEachFile(t, func(t *testing.T, r *rig, name string) {
			saved := []*machine.Disk{r.anchors[0].disk.Copy(), r.anchors[1].disk.Copy()}
			r.life(2, 3, 2)
			for i, s := range r.anchors[:2] {
				if s.process.Kill(); !inPlace {
					s.disk = saved[i].Copy()
				}
				for _, file := range s.disk.Names() {
					saved[i].CopyFile(file, s.disk)
				}
			}
			mend := r.restartUnreadable(name, r.anchors[:2]...)
			r.waits("anchor-0, anchor-1 run on copies")
			mend()
			r.waits("anchor-0, anchor-1 run on copies")
		})
	}
}

func TestAnchorsWithLastingBadSectorsMendOneByOne(t *testing.T) {
	forEachFile(t, func(t *testing.T, r *rig, name string) {
		for i, s := range r.anchors {
			r.restartUnreadable(name, s)
			for _, other := range slices.Delete(slices.Clone(r.anchors), i, i+1) { // The node then needs an answer from all three.
				r.restart(other, other.disk)
			}
			n := r.start().joinsWith(uint64(i + 2))
			r.RunFor(time.Second) // The node claims again on the anchor's new boot.
			n.part((i + 1) % 3)
			must.Equal(t, n.stores(uint64(i+3)), true)
			must.Equal(t, slices.Contains(s.disk.Names(), name+".unreadable"), name != "witness")
			n.crash()
		}
	})
}

func TestARunningNodeCostsNoFileWhoseErrorsPassInSeconds(t *testing.T) {
	r := newWitnessedRig(t, 3)
	s, n := r.anchors[0], r.start().joinsWith(1)
	s.badReads = map[string]int{"promises-0": 8}
	r.restart(s, s.disk)
	r.RunFor(11 * time.Second)
	n.part(1)
	must.Equal(t, n.stores(2), true)
	must.Equal(t, slices.Contains(s.disk.Names(), "promises-0.unreadable"), false)
}

func TestAnUndecidedAnchorAcknowledgesNothingThatItMustKeep(t *testing.T) {
	stranger := pki.Identity{Role: pki.Node, Name: "node-2"}
	for _, c := range []struct {
		who     pki.Identity
		request *pb.AnchorRequest
	}{
		{nodeID, &pb.AnchorRequest{Record: &pb.Record{Version: &pb.Stamp{Incarnation: math.MaxInt64}}}},
		{nodeID, &pb.AnchorRequest{Confirm: true}},
		{nodeID, &pb.AnchorRequest{Moved: []*pb.AnchorInfo{{Name: "anchor-1", Moves: 1}}}},
		{stranger, new(pb.AnchorRequest)},
	} {
		forEachFile(t, func(t *testing.T, r *rig, name string) {
			r.restartUnreadable(name, r.anchors[0])
			c.request.Incarnation = math.MaxInt64
			if reply, err := r.ask(c.who, c.request.CloneVT()); err == nil {
				t.Fatalf("%v is answered with %v", c.request, reply)
			}
			must.Equal(t, must.Get(r.ask(c.who, c.request.CloneVT())).Status, pb.AnchorReply_OK)
		})
	}
}
