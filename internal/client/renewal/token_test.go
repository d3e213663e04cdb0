package renewal

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestATokenSurvivesWrappingAndShowsAnyTypo(t *testing.T) {
	token := NewToken(make([]byte, ed25519.PublicKeySize), []string{"a:1"})
	text := token.Text()
	must.Equal(t, must.Get(ParseToken(" "+text[:40]+"\r\n"+text[40:]+"\n")).Text(), text)
	for i := len(tokenMark); i < len(text)-1; i++ {
		_, err := ParseToken(text[:i] + string(text[i]^1) + text[i+1:])
		must.Fail(t, err, "mistyped")
		_, err = ParseToken(text[:i])
		must.Fail(t, err, "cut short")
	}
}

func TestAServerThatIsNotTheClusterGetsNoApplication(t *testing.T) {
	now := time.Now()
	cluster, other := must.Get(pki.NewIssuer(now)), must.Get(pki.NewIssuer(now))
	impostor := must.Get(other.Issue(pki.Identity{Role: pki.Node, Name: "n"}, now))
	listing := must.Get(other.CA.Successor([]pki.Holder{must.Get(pki.HolderOf(impostor.Certificate))}, now))
	for why, test := range map[string]struct {
		own *pki.Credentials
		ca  []byte
	}{
		"not the cluster that the token is for": {impostor, other.CA.Certificate.Raw},
		"was not issued":                        {impostor, cluster.CA.Certificate.Raw},
		"whose role is not node":                {must.Get(cluster.Issue(pki.Identity{Role: pki.Client, Name: "n"}, now)), cluster.CA.Certificate.Raw},
		"has not signed its own": {
			impostor, must.Get(x509.CreateCertificate(rand.Reader, listing.CA.Certificate, listing.CA.Certificate, cluster.CA.Key(), listing.Key)),
		},
	} {
		listener, heard := must.Get(transport.TLS{Credentials: test.own}.Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))), make(chan error, 1)
		listener.Vouch(func(pki.Identity) (_, _ error) { return nil, nil })
		go listener.Serve(func(s transport.Stream) { //nolint:errcheck // It returns once it is closed.
			conn := transport.NewConn(host.Real, s, new(pb.Hello))
			conn.Send(&pb.Reply{Ca: test.ca})
			_, _ = conn.ReceiveHello()
			heard <- conn.Receive(new(pb.Application), transport.MaxRequest)
			conn.Send(&pb.Reply{Status: pb.Reply_DENIED})
		})
		token := NewToken(cluster.CA.Key(), []string{listener.(net.Listener).Addr().String()})
		_, err := token.Join(t.Context(), host.Real, transport.Applicant{Key: token.Key}, "a", token.Key)
		must.Fail(t, err, why)
		must.Equal(t, <-heard != nil, true)
		must.Do(listener.Close())
	}
}
