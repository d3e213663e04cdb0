package anchor_test

import (
	"io"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// newLevel1Rig starts anchors on folders and disks as release 0.3 leaves them, with term 1 anchored.
func newLevel1Rig(t *testing.T, copies uint32, counter string) *rig {
	r := newEmptyRig(t, 3)
	record := &pb.Record{Version: &pb.Stamp{Incarnation: 5, Counter: 1}, Promises: []*pb.Promise{{Term: 1}}}
	state := &pb.AnchorState{Sequence: 8, Nodes: []*pb.AnchorState_Node{{Name: nodeID.Name, Claimed: 5, Record: record, Copies: copies}}}
	for _, s := range r.anchors {
		s.Do(pki.Identity{}, patience, func(p *machine.Process) {
			must.Do(host.WriteFile(p.Dir(s.disk), "promises-0", checksummed(1, must.Get(state.MarshalVT()))))
			must.Do(host.WriteFile(p.Dir(s.disk), counter, nil))
		})
	}
	r.reboot(r.anchors...)
	return r
}

const ownCounter, laterCounter = "counter-00000000000000000008-ab", "counter-00000000000000000009-ab"

func TestDisksOfLevel1ServeOnlyAfterAWordEachTime(t *testing.T) {
	r := newLevel1Rig(t, 0, ownCounter)
	putBack := r.snapshot(r.anchors...)
	r.waits("ledgerlock resume")
	r.reboot(r.anchors...)
	must.Equal(t, r.inspect(r.anchors[0]).Life.Disk, pb.DiskEvidence_DISK_LEVEL_1)
	r.giveWord(1, r.anchors...)
	r.life(1, 2)
	putBack()
	r.reboot(r.anchors...)
	r.waits("ledgerlock resume")
}

func TestWhatLevel1KnewOfACopyIsEvidence(t *testing.T) {
	for _, r := range []func() *rig{
		func() *rig { return newLevel1Rig(t, 1, ownCounter) }, func() *rig { return newLevel1Rig(t, 0, laterCounter) },
	} {
		r := r()
		r.waits("ledgerlock resume")
		must.Equal(t, r.inspect(r.anchors[0]).Life.Disk, pb.DiskEvidence_DISK_COPY)
	}
}

func TestAnEmptiedAnchorWithAnOldFolderLearnsItsSetFromItsPeers(t *testing.T) {
	r := newLevel1Rig(t, 0, ownCounter)
	r.waits("ledgerlock resume")
	r.giveWord(1, r.anchors...)
	r.become(warm, r.anchors...)
	for _, s := range r.anchors {
		r.rebootOn(s, r.NewDisk("empty"))
		r.become(warm, s)
	}
	r.life(1, 2)
}

func TestANodeBelowTheLevelInUseGivesNoWord(t *testing.T) {
	r := newWarmRig(t, 1)
	s := r.anchors[0]
	r.reboot(s)
	r.answers(&pb.AnchorRequest{LevelInUse: pb.Level + 1}, pb.AnchorReply_NOT_WARM)
	r.reboot(s)
	word := &pb.AnchorCall_Attest{Life: r.inspect(s).Id}
	var err error
	r.as(nodeID, func(p *machine.Process, c anchoradmin.Caller) { _, err = c.Attest(p.Context(), s.info(), word) })
	must.Fail(t, err, "earlier release")
	r.stay(cold, s)
}

func TestANodeRefusesAnAnchorOfAnOldRelease(t *testing.T) {
	r := newEmptyRig(t, 3)
	for _, s := range r.anchors {
		s.Start(pki.Identity{Role: pki.Anchor, Name: s.name}, func(p *machine.Process) {
			_ = p.Listen(s.Name).Serve(func(stream transport.Stream) {
				must.Get(stream.Write(transport.AppendFrame(nil, &pb.Hello{WireFormat: transport.Format, Purpose: pb.Hello_ANCHOR, Boot: 1, Level: 1}, 0)))
				_, _ = io.Copy(io.Discard, stream)
			})
		})
	}
	n := r.start()
	must.Equal(t, n.joins(), false)
	var status pb.NodeStatus
	n.set.Describe(&status)
	must.Equal(t, strings.Contains(status.Anchors[0].Problem, "runs a release before 0.6"), true)
}
