package anchor_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestAnchorsThatAreEmptiedInTurnFillThemselvesWhileTheNodeIsDown(t *testing.T) {
	for _, size := range []int{3, 5, 6, 9} {
		r := newWarmRig(t, size)
		r.life(1, 2, 0)
		for _, s := range r.anchors {
			s.disk = r.NewDisk("empty")
			r.reboot(s)
			r.become(warm, s)
		}
		r.life(2, 3)
	}
}

func TestSnapshotsOfEveryAnchorGiveNoAnswer(t *testing.T) {
	r := newWarmRig(t, 3)
	original := r.start().joinsWith(1)
	putBack := r.snapshot(r.anchors...)
	heal := original.part(0, 1, 2)
	r.life(1, 2)
	putBack()
	r.reboot(r.anchors...)
	r.stay(cold, r.anchors...)
	r.waits("ledgerlock resume")
	heal() // A node that has run all along must not refill them either.
	must.Equal(t, original.stores(3), false)
	must.Equal(t, original.confirms(), false)
	must.Equal(t, original.set.Cold(), true)
}

func TestAFillNeedsEnoughWarmPeers(t *testing.T) {
	for _, c := range []struct {
		size, peers  int
		empty, fills bool
	}{
		{size: 3, peers: 1}, {size: 3, peers: 2, empty: true, fills: true},
		{size: 5, peers: 2}, {size: 5, peers: 3, empty: true, fills: true},
		{size: 6, peers: 3}, {size: 6, peers: 4, empty: true, fills: true},
		{size: 6, peers: 2}, {size: 6, peers: 3, empty: true},
		{size: 9, peers: 4}, {size: 9, peers: 5, empty: true, fills: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			r := newWarmRig(t, c.size)
			r.switchOff(r.anchors[1+c.peers:]...)
			if c.empty {
				r.anchors[0].disk = r.NewDisk("empty")
			}
			r.reboot(r.anchors[0])
			r.RunFor(patience)
			must.Equal(t, r.anchors[0].state() == warm, c.fills)
			must.Equal(t, r.start().joins(), c.fills)
		})
	}
}

func TestTheWordAllowsForAsManyAnchorsAsItsBudget(t *testing.T) {
	r := newWarmRig(t, 3)
	putBack := r.snapshot(r.anchors[0])
	r.life(1, 2, 1)
	putBack()
	r.reboot(r.anchors...)
	r.giveWord(1, r.anchors[:2]...) // Neither has term 2.
	r.stay(attested, r.anchors[:2]...)
	r.giveWord(1, r.anchors[2])
	r.become(warm, r.anchors...)
	r.life(2, 3, 2)

	r.switchOff(r.anchors[2])
	r.reboot(r.anchors[:2]...)
	r.giveWord(0, r.anchors[:2]...)
	r.life(3, 4)
}

// Otherwise a later life of anchor 0 could fill itself under a lower rank, while a peer still counted this one.
func TestTheWordWaitsUntilEnoughPeersKnowTheRank(t *testing.T) {
	r := newWarmRig(t, 3)
	heal := r.isolate(r.anchors[0], r.anchors[2])
	r.reboot(r.anchors...)
	word := &pb.AnchorCall_Attest{Life: r.inspect(r.anchors[0]).Id, Budget: 1}
	must.Fail(t, r.attest(r.anchors[0], word), "too few of the other anchors have answered")
	heal()
	r.RunFor(patience)
	must.Do(r.attest(r.anchors[0], word))
}

func TestTheWordHoldsForOneLife(t *testing.T) {
	r := newWarmRig(t, 3)
	r.reboot(r.anchors...)
	word := &pb.AnchorCall_Attest{Life: r.inspect(r.anchors[0]).Id}
	must.Do(r.attest(r.anchors[0], word))
	r.restart(r.anchors[0], r.anchors[0].disk)
	r.stay(attested, r.anchors[0])
	r.reboot(r.anchors[0])
	must.Fail(t, r.attest(r.anchors[0], word), "restarted since it was inspected")
	r.stay(cold, r.anchors...)
}

func TestAFirstStartOnEmptyDisksTakesTheWord(t *testing.T) {
	r := newUnstartedRig(t, 6)
	for _, s := range r.anchors {
		r.restart(s, r.NewDisk("empty"))
	}
	r.waits("ledgerlock resume")
	for _, s := range r.anchors {
		report := r.inspect(s)
		must.Equal(t, report.Life.Disk == pb.DiskEvidence_DISK_EMPTY || report.Life.State == warm, true)
		must.Do(r.attest(s, &pb.AnchorCall_Attest{Life: report.Id, Budget: 1, First: r.cluster.FirstRecords(s.name)}))
	}
	r.life(0, 1)
}

// Anchor 2 has missed term 2, and the other two go back to the word that init left.
func TestTheFirstWordIsVoidOnceTheClusterHasRun(t *testing.T) {
	r := newUnstartedRig(t, 3)
	first := []*machine.Disk{r.anchors[0].disk.Copy(), r.anchors[1].disk.Copy()}
	r.reboot(r.anchors...)
	r.life(0, 1)
	r.life(1, 2, 2)
	r.anchors[0].disk, r.anchors[1].disk = first[0], first[1]
	r.reboot(r.anchors[:2]...)
	r.stay(cold, r.anchors[:2]...)
}

func TestALifeOutlastsItsProcessWhateverTheDiskSays(t *testing.T) {
	r := newWarmRig(t, 3)
	putBack := r.snapshot(r.anchors...)
	r.life(1, 2)
	putBack()
	r.anchors[0].disk = r.NewDisk("empty")
	r.RunFor(anchor.MemoryExpiry / 2)
	for _, s := range r.anchors {
		r.restart(s, s.disk)
	}
	r.RunFor(2 * anchor.MemoryExpiry)
	for _, s := range r.anchors {
		r.restart(s, s.disk)
	}
	r.reboot(r.anchors...) // They have mended their disks from their memory.
	r.giveWord(0, r.anchors...)
	r.life(2, 3)

	for _, s := range r.anchors {
		s.process.Kill()
	}
	r.RunFor(anchor.MemoryExpiry + time.Second)
	for _, s := range r.anchors {
		r.restart(s, s.disk)
	}
	r.stay(cold, r.anchors...)
}

func TestAMemoryThatFailsIsNotTrustedLater(t *testing.T) {
	for name, spoil := range map[string]func(*machine.Disk){
		"failed write": func(memory *machine.Disk) { memory.Full = true },
		"damaged":      func(memory *machine.Disk) { memory.Delete("alive") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newWarmRig(t, 3)
			for _, s := range r.anchors {
				spoil(s.Memory())
			}
			r.life(1, 1<<60) // This record is longer.
			for _, s := range r.anchors {
				s.process.Kill()
			}
			for _, s := range r.anchors {
				r.restart(s, s.disk)
			}
			r.stay(cold, r.anchors...)
		})
	}
}

func TestEvidenceOfACopyLastsUntilALifeIsWarm(t *testing.T) {
	r := newWarmRig(t, 3)
	r.RunFor(2 * time.Second)
	r.anchors[0].disk, r.anchors[1].disk = r.anchors[0].disk.Copy(), r.NewDisk("empty")
	evidence := func() (all [3]pb.DiskEvidence) {
		r.reboot(r.anchors...)
		r.RunFor(patience)
		for i, s := range r.anchors {
			all[i] = r.inspect(s).Life.Disk
		}
		return all
	}
	for range 2 {
		must.Equal(t, evidence(), [3]pb.DiskEvidence{pb.DiskEvidence_DISK_COPY, pb.DiskEvidence_DISK_EMPTY})
	}
	r.giveWord(1, r.anchors...)
	r.stay(warm, r.anchors...)
	must.Equal(t, evidence(), [3]pb.DiskEvidence{})
}

func TestReadErrorsThatPassLeaveNoMark(t *testing.T) {
	r := newWarmRig(t, 3)
	for _, s := range r.anchors {
		s.badReads = map[string]int{"witness": math.MaxInt}
		r.restart(s, s.disk)
	}
	r.life(1, 2)
	r.reboot(r.anchors...)
	r.RunFor(time.Minute)
	for _, s := range r.anchors {
		must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_UNREADABLE)
		clear(s.badReads)
		r.restart(s, s.disk)
		must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_OWN)
	}
}

func TestARetirementSpreadsAndLasts(t *testing.T) {
	r := newWarmRig(t, 3)
	n := r.start().joinsWith(1)
	retire := func(id pki.Identity) (err error) {
		r.as(id, func(p *machine.Process, c anchoradmin.Caller) {
			_, err = c.Retire(p.Context(), r.anchors[0].info(), "restored")
		})
		return err
	}
	must.Fail(t, retire(nodeID), "only the first admin")
	must.Fail(t, retire(pki.Identity{Role: pki.Admin, Name: "bob", Named: true}), "serves only")
	must.Equal(t, n.stores(2), true)
	must.Do(retire(adminID))
	r.RunFor(time.Second)
	must.Equal(t, n.stores(3), false)
	must.Equal(t, n.confirms(), false)

	r.anchors[0].disk = r.NewDisk("empty")
	r.reboot(r.anchors...)
	r.waits("retired")
	for _, s := range r.anchors {
		must.Equal(t, errors.Is(r.attest(s, &pb.AnchorCall_Attest{Life: r.inspect(s).Id}), anchoradmin.ErrRefused), true)
	}
}

func TestANodeIsAddedWhileAnAnchorIsDown(t *testing.T) {
	r := newWarmRig(t, 3)
	r.switchOff(r.anchors[0])
	must.Do(r.introduce("node-2"))
	must.Equal(t, errors.Is(r.introduce(nodeID.Name), anchor.ErrKnown), true)
	r.reboot(r.anchors[1])
	must.Fail(t, r.introduce("node-3"), "can't prove that it is new")
}

func TestAnAnchorWaitsForRoomOnItsDisk(t *testing.T) {
	r := newWarmRig(t, 3)
	s := r.anchors[0]
	s.disk = r.NewDisk("empty")
	s.disk.Full = true
	r.reboot(s)
	r.life(1, 2)
	must.Equal(t, s.metrics.DiskFull.Load() && !s.metrics.Serving.Load() && s.process.Alive(), true)
	s.disk.Full = false
	r.become(warm, s)
	r.life(2, 3, 1)
}

func TestInitsWordIsUsedUp(t *testing.T) {
	for _, witnessed := range [][]*machine.Disk{{}, nil} { // Without a witness, a disk that no node has written to looks unused again.
		r := newUnstartedRig(t, 3)
		r.witnessed = witnessed
		r.reboot(r.anchors...)
		r.become(warm, r.anchors...)
		for range 2 {
			r.reboot(r.anchors...)
			r.stay(cold, r.anchors...)
		}
	}
}

func TestAnUnreadableWitnessIsKeptAsEvidence(t *testing.T) {
	r := newWarmRig(t, 3)
	s := r.anchors[0]
	s.disk, s.badReads = s.disk.Copy(), map[string]int{"witness": 2}
	r.reboot(r.anchors...)
	r.stay(cold, s)
	r.restart(s, s.disk)
	must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_COPY)
}

func TestADiskIsUnusedUntilALifeOnItIsWarm(t *testing.T) {
	r := newEmptyRig(t, 3)
	r.witnessed = []*machine.Disk{}
	for _, s := range r.anchors {
		s.Do(pki.Identity{}, patience, func(p *machine.Process) { must.Do(anchor.Register(p.Dir(s.disk), r.cluster, s.name, false)) })
	}
	for _, want := range []pb.DiskEvidence{pb.DiskEvidence_DISK_UNUSED, pb.DiskEvidence_DISK_OWN} {
		for range 2 {
			r.reboot(r.anchors...)
			must.Equal(t, r.inspect(r.anchors[0]).Life.Disk, want)
		}
		r.giveWord(1, r.anchors...)
		r.become(warm, r.anchors...)
		r.life(0, 0)
	}
}

func TestADiskThatIsPreparedForAFirstStartIsInUse(t *testing.T) {
	r := newUnstartedRig(t, 3)
	s := r.anchors[0]
	r.rebootOn(s, r.NewDisk("empty"))
	must.Do(r.attest(s, &pb.AnchorCall_Attest{Life: r.inspect(s).Id, First: r.cluster.FirstRecords(s.name), Prepare: true}))
	r.stay(cold, s)
	r.reboot(s)
	must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_OWN)
	must.Equal(t, len(r.inspect(s).Nodes), 1)
	r.rebootOn(s, s.disk.Copy())
	must.Equal(t, r.inspect(s).Life.Disk, pb.DiskEvidence_DISK_COPY)
}

func TestAnchorsThatAreEmptiedInTurnBesideARunningNodeKeepItsRecord(t *testing.T) {
	r := newRig(t, 3)
	n := r.start().joinsWith(0)
	must.Equal(t, n.stores(1), true)
	for _, s := range r.anchors {
		r.rebootOn(s, r.NewDisk("empty"))
		r.RunFor(time.Second)
	}
	n.crash()
	r.start(0).joinsWith(1)
}

func TestAFillingAnchorWaitsForASlowPeersState(t *testing.T) {
	r := newWarmRig(t, 3)
	r.start().joinsWith(1)
	slow := r.anchors[0]
	r.as(pki.Identity{Role: pki.Anchor, Name: r.anchors[1].name}, func(p *machine.Process, _ anchoradmin.Caller) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, slow.Name, pki.Identity{Role: pki.Anchor, Name: slow.name}, pb.Hello_ANCHOR_PEER, time.Second))
		must.Get(conn.ReceiveHello())
		greet := func(wantsNodes bool) *pb.AnchorGreeting {
			conn.Send(&pb.AnchorGreeting{Set: slow.set, WantsNodes: wantsNodes})
			answer := new(pb.AnchorGreeting)
			must.Do(conn.Receive(answer, transport.MaxFrame))
			return answer
		}
		greet(false)
		release, released := slow.disk.Stall(), false
		p.Go(func() {
			host.Sleep(p.Context(), p, patience)
			released = true
			release()
		})
		host.Sleep(p.Context(), p, patience/2) // The node's next sign of life holds the anchor's loop up.
		for range 3 {
			must.Equal(t, greet(false).Life.State, warm)
		}
		must.Equal(t, released, false)
		must.Equal(t, len(greet(true).Nodes), 1)
		must.Equal(t, released, true)
	})
}
