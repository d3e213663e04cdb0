package transport

import (
	"bytes"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// alwaysQuiet lets a second pass at each look at its clock, and counts its goroutines.
type alwaysQuiet struct {
	host.Runtime
	now, started atomic.Int64
}

func (r *alwaysQuiet) Elapsed() time.Duration { return time.Duration(r.now.Add(int64(time.Second))) }

func (r *alwaysQuiet) Go(fn func()) {
	r.started.Add(1)
	go fn()
}

func quietPair(t *testing.T) (rt *alwaysQuiet, sender, receiver *Conn) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	listener := must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	accepted := make(chan Stream)
	go func() { _ = listener.Serve(func(s Stream) { accepted <- s }) }()
	rt = &alwaysQuiet{Runtime: host.Real}
	sender = NewConn(rt, must.Get(holder(issuer, pki.Node).Dial(t.Context(), listener.Addr().String(), pki.Node, time.Minute)), &pb.Hello{Purpose: pb.Hello_RAFT})
	receiver = NewConn(host.Real, <-accepted, new(pb.Hello))
	t.Cleanup(func() {
		sender.Close()
		receiver.Close()
		_ = listener.Close()
	})
	must.Get(receiver.ReceiveHello())
	must.Do(sender.Drain(t.Context(), 0))
	rt.started.Store(0)
	return rt, sender, receiver
}

func TestASenderWritesDirectlyUntilTheKernelIsFullAndLosesNothing(t *testing.T) {
	t.Parallel()
	rt, sender, receiver := quietPair(t)
	contents := func(tag uint64) []byte { return bytes.Repeat([]byte{byte(tag)}, 20_001) }
	sent := uint64(0)
	send := func() {
		if sent++; sent%2 == 0 {
			sender.Send(&pb.Reply{Tag: sent, Padding: contents(sent)})
		} else {
			sender.SendParts(must.Get((&pb.Reply{Tag: sent, Padding: contents(sent)}).MarshalVT()))
		}
	}
	for rt.started.Load() == 0 {
		send()
	}
	if sent < 2 {
		t.Fatalf("a goroutine was started after %d frames", sent)
	}
	for range 100 {
		send()
	}
	for tag := uint64(1); tag <= sent; tag++ {
		got := new(pb.Reply)
		if must.Do(receiver.Receive(got, MaxFrame)); got.Tag != tag || !bytes.Equal(got.Padding, contents(tag)) {
			t.Fatalf("frame %d came as frame %d, with %d bytes", tag, got.Tag, len(got.Padding))
		}
	}
	must.Do(sender.Drain(t.Context(), 0))
}

func TestADirectWriteThatFailsClosesTheConnection(t *testing.T) {
	t.Parallel()
	_, sender, _ := quietPair(t)
	must.Do(sender.stream.(*tlsStream).raw.Conn.(*net.TCPConn).CloseWrite())
	if sender.Send(new(pb.Reply)); sender.Drain(t.Context(), 0) == nil {
		t.Error("a frame that could not be sent counts as written")
	}
}
