package transport

import (
	"net"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyUnacknowledgedBytesExcuseASilentNode(t *testing.T) {
	t.Parallel()
	hung := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer hung.Close()
	conn := must.Get(DialFunc(nil).Dial(t.Context(), hung.Addr().String()))
	defer conn.Close()
	must.Get(conn.Write(make([]byte, 1500)))
	await(func() bool { return !isCongested(conn) })

	go func() { _, _ = conn.Write(make([]byte, 8<<20)) }() // This is more than the other end takes in.
	await(func() bool { return isCongested(conn) })
	excused := make(chan time.Duration)
	excuseCongestion(WhileQueued(t.Context(), func(patience time.Duration) { excused <- patience }), conn)
	must.Equal(t, <-excused, congestionPatience)
}
