package transport_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// recorded is a stream that plays some bytes, and drops what is written to it.
type recorded struct{ *bytes.Reader }

func (recorded) Write(b []byte) (int, error) { return len(b), nil }
func (recorded) Close() error                { return nil }
func (recorded) Peer() pki.Identity          { return pki.Identity{} }

func playing(data []byte) *transport.Conn {
	return transport.NewConn(host.Real, recorded{bytes.NewReader(data)}, new(pb.Hello))
}

func frame(m interface{ MarshalVT() ([]byte, error) }) []byte {
	body := must.Get(m.MarshalVT())
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func TestBadHello(t *testing.T) {
	for cause, data := range map[string][]byte{
		"speaks wire format 2": frame(&pb.Hello{WireFormat: transport.Format + 1}),
		"go away":              frame(&pb.Hello{WireFormat: transport.Format, Refusal: "go away"}),
		"over the limit":       []byte("GET "), // refused without waiting for the rest
		"malformed frame":      {0, 0, 0, 1, 0xff},
		"unexpected EOF":       {0, 0, 0, 9, 1},
	} {
		_, err := playing(data).ReceiveHello()
		must.Fail(t, err, cause)
	}
}

type piped struct{ net.Conn }

func (piped) Peer() pki.Identity { return pki.Identity{} }

func TestFramesOfManySendersArriveWholeAndInOrder(t *testing.T) {
	const senders, each = 4, 300
	left, right := net.Pipe()
	out, in := transport.NewConn(host.Real, piped{left}, new(pb.Hello)), transport.NewConn(host.Real, piped{right}, new(pb.Hello))
	defer out.Close()
	defer in.Close()
	for sender := range uint32(senders) {
		go func() {
			for n := range uint64(each) {
				out.Send(&pb.Request{Shard: sender, Tag: n, Object: string(make([]byte, n))})
			}
		}()
	}
	must.Get(in.ReceiveHello())
	var next [senders]uint64
	for range senders * each {
		var r pb.Request
		must.Do(in.Receive(&r, transport.MaxRequest))
		must.Equal(t, [2]uint64{r.Tag, uint64(len(r.Object))}, [2]uint64{next[r.Shard], next[r.Shard]})
		next[r.Shard]++
	}
	must.Do(out.Drain(t.Context(), 0))

	cause := errors.New("given up")
	in.CloseWith(cause)
	must.Equal(t, in.Receive(new(pb.Request), 0), cause)
}

type message interface {
	transport.Incoming
	MarshalVT() ([]byte, error)
}

// Whatever is accepted can be sent on, and then means the same.
func FuzzFrames(f *testing.F) {
	hello := frame(&pb.Hello{WireFormat: transport.Format})
	f.Add(slices.Concat(hello, frame(&pb.Request{Tag: 1, Object: "a", Call: &pb.Request_Commit{Commit: &pb.Transaction{Wraps: []*pb.Wrap{{Generation: 1}}}}})))
	f.Add(slices.Concat(hello, frame(&pb.Reply{Proofs: []*pb.Proof{{Leaves: 1}}}), []byte{0xff, 0xff, 0xff, 0xff}))
	f.Add(slices.Concat(hello, frame(&pb.AnchorRequest{Record: &pb.Record{Promises: []*pb.Promise{{Term: 1}}}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, empty := range []func() message{
			func() message { return new(pb.Request) },
			func() message { return new(pb.Reply) },
			func() message { return new(pb.AnchorRequest) },
			func() message { return new(pb.Transfer) },
		} {
			conn := playing(data)
			_, err := conn.ReceiveHello()
			for err == nil {
				m, again := empty(), empty()
				if err = conn.Receive(m, 1<<16); err == nil {
					must.Do(playing(frame(m)).Receive(again, transport.MaxFrame))
					must.Equal(t, string(frame(again)), string(frame(m)))
				}
			}
			if !slices.ContainsFunc([]error{io.EOF, io.ErrUnexpectedEOF, transport.ErrProtocol, transport.ErrRefused}, func(kind error) bool { return errors.Is(err, kind) }) {
				t.Fatalf("an error of no known kind: %v", err)
			}
		}
	})
}
