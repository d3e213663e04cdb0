package wire_test

import (
	"bytes"
	"net"
	"runtime"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/must"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

func TestSharedTailsArriveInPlaceAndAreNotCopied(t *testing.T) {
	left, right := net.Pipe()
	out, in := wire.NewConn(host.Real, piped{left}, new(pb.Hello)), wire.NewConn(host.Real, piped{right}, new(pb.Hello))
	defer out.Close()
	defer in.Close()
	sizes := []int{1 << 20, 0, 100, 1 << 20, 1<<20 + 1, 0}
	var tails [][]byte
	for i, size := range sizes {
		tails = append(tails, must.Get((&pb.Reply{Certificates: [][]byte{bytes.Repeat([]byte{byte(i)}, size)}}).MarshalVT()))
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i, tail := range tails {
		out.SendShared(&pb.Reply{Tag: uint64(i)}, tail)
	}
	runtime.ReadMemStats(&after)
	must.Equal(t, after.TotalAlloc-before.TotalAlloc < 1<<20, true)
	must.Equal(t, out.Backlog() > 3<<20, true)

	must.Get(in.ReceiveHello())
	for i, size := range sizes {
		reply := new(pb.Reply)
		must.Do(in.Receive(reply, wire.MaxFrame))
		must.Equal(t, reply.Tag, uint64(i))
		must.Equal(t, bytes.Equal(reply.Certificates[0], bytes.Repeat([]byte{byte(i)}, size)), true)
	}
	must.Do(out.Drain(t.Context(), 0))
}
