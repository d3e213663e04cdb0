package anchor_test

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// ask sends one request to the first anchor. Unless it names a boot, it names the current one.
func (r *rig) ask(as pki.Identity, request *pb.AnchorRequest) (reply *pb.AnchorReply, err error) {
	s, reply := r.anchors[0], new(pb.AnchorReply)
	r.NewMachine("asker").Do(as, patience, func(p *machine.Process) {
		var conn *transport.Conn
		var hello *pb.Hello
		if conn, err = transport.DialMachine(p.Context(), p, p, s.Name, s.process.Identity, pb.Hello_ANCHOR, time.Second); err != nil {
			return
		}
		if hello, err = conn.ReceiveHello(); err != nil {
			return
		}
		if request.Boot == 0 {
			request.Boot = hello.Boot
		}
		conn.Send(request)
		err = conn.Receive(reply, transport.MaxFrame)
	})
	return reply, err
}

func claim(incarnation, nonce uint64) *pb.AnchorRequest {
	return &pb.AnchorRequest{Incarnation: incarnation, Nonce: nonce}
}

func write(counter uint64) *pb.AnchorRequest {
	return &pb.AnchorRequest{Incarnation: 5, Nonce: 1, Record: &pb.Record{Version: &pb.Stamp{Incarnation: 5, Counter: counter}}}
}

func (r *rig) answers(request *pb.AnchorRequest, want pb.AnchorReply_Status) *pb.AnchorReply {
	r.t.Helper()
	reply := must.Get(r.ask(nodeID, request))
	must.Equal(r.t, reply.Status, want)
	return reply
}

func (r *rig) storedCounter() uint64 {
	return r.answers(claim(5, 1), pb.AnchorReply_OK).Record.GetVersion().GetCounter()
}

func TestClaimFencesLowerIncarnationsAndItsTwin(t *testing.T) {
	r := newRig(t, 1)
	r.answers(claim(5, 1), pb.AnchorReply_OK)
	r.restart(r.anchors[0], r.anchors[0].disk)
	must.Equal(t, r.answers(claim(4, 1), pb.AnchorReply_SUPERSEDED).Claimed, 5)
	r.answers(claim(5, 2), pb.AnchorReply_SUPERSEDED)
	r.answers(claim(6, 2), pb.AnchorReply_OK)
	r.answers(write(1), pb.AnchorReply_SUPERSEDED)
}

func TestLateWriteChangesNothing(t *testing.T) {
	r := newRig(t, 1)
	first := write(8)
	r.answers(first, pb.AnchorReply_OK)
	r.answers(write(7), pb.AnchorReply_OK)
	must.Equal(t, r.storedCounter(), 8)

	r.restart(r.anchors[0], r.anchors[0].disk)
	r.answers(first, pb.AnchorReply_OTHER_BOOT)
	r.answers(write(7), pb.AnchorReply_OK)
	must.Equal(t, r.storedCounter(), 8)
}

func TestOnlyANodeSpeaksForItself(t *testing.T) {
	r := newRig(t, 1)
	_, err := r.ask(pki.Identity{Role: pki.Client, Name: nodeID.Name}, claim(9, 9))
	must.Fail(t, err, "serves only nodes")
	must.Get(r.ask(pki.Identity{Role: pki.Node, Name: "node-2"}, claim(9, 9)))
	r.answers(claim(5, 1), pb.AnchorReply_OK)
}

func TestAnswerSurvivesALossOfPower(t *testing.T) {
	r := newRig(t, 1)
	s := r.anchors[0]
	s.disk.SyncTime = 100 * time.Millisecond // much longer than an answer takes
	r.RunFor(patience)
	for counter := uint64(2); counter < 20; counter++ {
		r.answers(write(counter), pb.AnchorReply_OK)
		s.process.PowerOff()
		r.restart(s, s.disk)
		r.RunFor(patience)
		r.giveWord(0, s)
		must.Equal(t, r.storedCounter(), counter)
	}
}

func TestFailedWriteStopsTheAnchorWithoutAnAnswer(t *testing.T) {
	r := newRig(t, 1)
	s := r.anchors[0]
	for i, failure := range []machine.Failure{machine.Lost, machine.StoredAnyway} {
		counter := uint64(10 * (i + 1))
		r.answers(write(counter), pb.AnchorReply_OK)
		s.disk.FailNext = failure
		_, err := r.ask(nodeID, write(counter+1))
		must.Fail(t, err, "EOF")
		r.RunFor(time.Second)
		must.Fail(t, s.err, "cannot write")
		r.reboot(s)
		r.giveWord(0, s)
		must.Equal(t, r.storedCounter(), counter+uint64(i))
	}
}

func TestTornWriteLeavesTheOneBefore(t *testing.T) {
	r := newRig(t, 1)
	s := r.anchors[0]
	r.answers(write(7), pb.AnchorReply_OK)
	r.answers(write(8), pb.AnchorReply_OK)
	var found []uint64
	for intact, i := s.disk.Copy(), 0; i < 2; i++ {
		torn := intact.Copy()
		torn.Damage(torn.Names()[i], func(b []byte) []byte { return b[:20] })
		r.rebootOn(s, torn)
		r.giveWord(0, s)
		found = append(found, r.storedCounter())
	}
	must.Equal(t, [2]uint64{slices.Min(found), slices.Max(found)}, [2]uint64{7, 8})
}

// restartOnFile starts the first anchor on a disk with one file.
func (r *rig) restartOnFile(data []byte) *server {
	s, disk := r.anchors[0], r.NewDisk("made up")
	s.Do(pki.Identity{}, patience, func(p *machine.Process) { must.Do(host.WriteFile(p.Dir(disk), "promises-0", data)) })
	r.rebootOn(s, disk)
	return s
}

func checksummed(format uint32, state []byte) []byte {
	rest := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(state))), format), state...)
	return append(binary.BigEndian.AppendUint32(nil, crc32.Checksum(rest, crc32.MakeTable(crc32.Castagnoli))), rest...)
}

func TestNewerFormatIsRefused(t *testing.T) {
	must.Fail(t, newRig(t, 1).restartOnFile(checksummed(3, nil)).err, "has anchor format 3")
}

// On any file, an anchor without its memory either refuses to start, or serves nobody. Only init's word is an exception.
func FuzzFile(f *testing.F) {
	state := must.Get((&pb.AnchorState{Sequence: 2, Nodes: []*pb.AnchorState_Node{{Name: nodeID.Name, Claimed: 3, Record: write(1).Record}}}).MarshalVT())
	f.Add(state, true)
	f.Add(checksummed(1, state)[:20], false)
	f.Fuzz(func(t *testing.T, data []byte, intact bool) {
		first := new(pb.AnchorState)
		_ = first.UnmarshalVT(data)
		if intact {
			data = checksummed(1, data)
		}
		if r := newRig(t, 1); r.restartOnFile(data).err == nil {
			reply := must.Get(r.ask(nodeID, claim(5, 1)))
			must.Equal(t, reply.Status != pb.AnchorReply_OK || first.FirstWord, true)
		}
	})
}
