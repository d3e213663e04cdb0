package scenario

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// These tests are about what one client can take from the others. They see a node only through its connections.

// rawConn is a connection on which a test sends any requests that it likes.
type rawConn struct {
	cluster  *cluster
	conn     *transport.Conn
	hello    *pb.Hello
	last     *pb.Reply
	statuses map[pb.Reply_Status]int
	closed   bool // by the node
}

func (c *cluster) connect(as pki.Identity, to *server) *rawConn {
	r := &rawConn{cluster: c, statuses: map[pb.Reply_Status]int{}}
	c.NewMachine("caller").Start(as, func(p *machine.Process) {
		defer func() { r.closed = true }()
		var err error
		if r.conn, err = transport.DialMachine(p.Context(), p, p, to.Name, to.identity, pb.Hello_REQUESTS, patience); err != nil {
			return
		}
		for r.hello, err = r.conn.ReceiveHello(); err == nil; {
			reply := new(pb.Reply)
			if err = r.conn.Receive(reply, transport.MaxFrame); err == nil && reply.Tag != 0 {
				r.last = reply
				r.statuses[reply.Status]++
			}
		}
	})
	c.RunUntil(patience, func() bool { return r.hello != nil || r.closed })
	return r
}

// ask returns the next reply, or nil.
func (r *rawConn) ask(request *pb.Request) *pb.Reply {
	request.Tag, r.last = math.MaxUint32, nil
	r.conn.Send(request)
	r.cluster.RunUntil(patience, func() bool { return r.last.GetTag() == request.Tag || r.closed })
	return r.last
}

// settle returns once the node has read all that was sent.
func (r *rawConn) settle() { r.ask(&pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}}) }

func watchRequest(tag int, name string, watch *pb.Watch) *pb.Request {
	return &pb.Request{Tag: uint64(tag), Object: name, Call: &pb.Request_Watch{Watch: watch}}
}

// keptBy returns the number of bytes by which f grows the live heap.
func keptBy(f func()) int {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := live()
	f()
	return live() - before
}

// Go's parser ignores bytes after a certificate's signature, so a client can spell one certificate in endless ways.
func TestCertificatesInEvidenceAreNotKept(t *testing.T) {
	const spellings, padding = 1500, 2900
	c := newCluster(t)
	r := c.connect(applianceID, c.a)
	read := r.ask(readRequest())
	kept := keptBy(func() {
		for i := range spellings {
			der := binary.BigEndian.AppendUint64(slices.Concat(read.Certificates[0], make([]byte, padding)), uint64(i))
			binary.BigEndian.PutUint16(der[2:], uint16(len(der)-4))
			evidence := read.Proofs[0].CloneVT()
			evidence.Certificate, evidence.Signer, evidence.Format = der, proof.SignerID(der), proof.Format
			reply := r.ask(&pb.Request{Object: object + "/other", Call: &pb.Request_Evidence{Evidence: evidence}})
			must.Equal(t, reply.Detail, "the evidence is about another object") // so its proof was found good
		}
	})
	if kept > spellings*padding/4 {
		t.Errorf("%d spellings of a certificate have left %d KiB on the heap", spellings, kept>>10)
	}
}

func TestWithdrawnWatchesAreNotKept(t *testing.T) {
	const connections, watches = 8, 20_000
	c := newCluster(t)
	leaveOneWatch := func(name string) {
		r := c.connect(applianceID, c.b)
		send := func(request *pb.Request) {
			if r.conn.Send(request); request.Tag%200 == 0 { // so that no buffer on the way grows
				r.settle()
			}
		}
		for tag := 1; tag <= watches; tag++ {
			send(watchRequest(tag, name, new(pb.Watch)))
		}
		for tag := 2; tag <= watches; tag++ {
			send(&pb.Request{Tag: uint64(tag), Call: &pb.Request_Unwatch{Unwatch: new(pb.Unwatch)}})
		}
	}
	kept := keptBy(func() {
		for n := range connections {
			leaveOneWatch(fmt.Sprint(object, n))
		}
	})
	if kept > connections*watches*6 {
		t.Errorf("watches that were withdrawn have left %d KiB on the heap", kept>>10)
	}
}

// entriesIn returns the number of entries that the shard commits in some time.
func (c *cluster) entriesIn(d time.Duration) uint64 {
	before := c.a.replica().GetApplied()
	c.RunFor(d)
	return c.a.replica().GetApplied() - before
}

func TestAWatchOnVersion0WithAHashIsRefused(t *testing.T) {
	c := newCluster(t)
	reply := c.send(applianceID, c.b, watchRequest(1, object, &pb.Watch{Hash: bytes.Repeat([]byte{7}, len(proof.Hash{}))})).wait()
	must.Equal(t, reply.GetStatus(), pb.Reply_INVALID)
}

// A watched shard commits an entry every few election time-outs, to show that its leader still leads.
func TestNoWatchKeepsAShardBusy(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 2)
	k := c.newClient()
	head, wrong := get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).Hash, bytes.Repeat([]byte{7}, len(proof.Hash{}))
	r, tag := c.connect(applianceID, c.b), 0
	for _, name := range []string{object, object + "/absent"} {
		for _, version := range []uint64{0, 1, 2, 3, math.MaxUint64} {
			for _, hash := range [][]byte{nil, head[:], wrong, wrong[:5], make([]byte, len(wrong))} {
				for _, newest := range []bool{false, true} {
					tag++
					r.conn.Send(watchRequest(tag, name, &pb.Watch{Version: version, Hash: hash, Newest: newest}))
				}
			}
		}
	}
	c.RunFor(time.Second)
	if entries := c.entriesIn(2 * time.Second); entries > 4 {
		t.Errorf("with no request, the shard committed %d entries", entries)
	}
}

func TestWatchOnVersionZeroWithAHashIsRefused(t *testing.T) {
	c := newCluster(t)
	c.newClient().watch(ledgerlock.Head{Hash: proof.Hash{7}}).endsWith(ledgerlock.ErrInvalid)
}
