package transport_test

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAStreamThatIsGivenUpIsResetAndNotFinished(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	as := func(role pki.Role) transport.TLS {
		return transport.TLS{Credentials: must.Get(issuer.Issue(pki.Identity{Role: role, Name: "a"}, time.Now()))}
	}
	listener := must.Get(as(pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler)))
	defer listener.Close()
	accepted := make(chan transport.Stream)
	go func() { _ = listener.Serve(func(s transport.Stream) { accepted <- s }) }()
	stream := must.Get(as(pki.Client).Dial(t.Context(), listener.(interface{ Addr() net.Addr }).Addr().String(), pki.Node, time.Minute))
	peer := <-accepted
	defer peer.Close()
	must.Get(peer.Write([]byte{1}))
	must.Get(stream.Read(make([]byte, 1))) // Anything left unread would cause a reset too.

	transport.DiscardOnClose(stream)
	must.Do(stream.Close())
	if _, err := peer.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the peer's read ends with %v", err)
	}
}
