package transport_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// trickling brings at most 1,000 bytes at a time.
type trickling struct{ net.Conn }

func (c trickling) Read(p []byte) (int, error) { return c.Conn.Read(p[:min(len(p), 1000)]) }

func TestBytesAreNoticedBeforeTheirRecordIsWhole(t *testing.T) {
	now := time.Now()
	issuer := must.Get(pki.NewIssuer(now))
	address := echo(t, must.Get(issuer.Issue(pki.Identity{Role: pki.Node, Name: "node-1"}, now)))
	network := transport.TLS{Credentials: must.Get(issuer.Issue(pki.Identity{Role: pki.Client, Name: "a"}, now))}
	network.DialFunc = func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return trickling{raw}, err
	}
	stream, noticed := must.Get(network.Dial(t.Context(), address, pki.Node, time.Minute)), 0
	transport.OnBytes(stream, func() { noticed++ })
	conn := transport.NewConn(host.Real, stream, new(pb.Hello))
	defer conn.Close()
	conn.Send(&pb.Request{Object: strings.Repeat("x", 15_000)})
	must.Get(conn.ReceiveHello())
	must.Do(conn.Receive(new(pb.Reply), transport.MaxFrame))
	must.Equal(t, noticed >= 15, true)
}
