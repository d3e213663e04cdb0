package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestClientConnectionHasKeepAlives(t *testing.T) {
	p := newPorch(t)
	stream := must.Get(holder(p.issuer, pki.Client).Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute))
	defer stream.Close()
	must.Do(must.Get(stream.(*tlsStream).raw.Conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		must.Equal(t, must.Get(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)), 1)
		must.Equal(t, must.Get(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)) <= 120, true)
	}))
}
