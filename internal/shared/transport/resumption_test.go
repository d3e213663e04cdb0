package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// regular returns a client that has resumed a session, and holds the ticket for the next.
func (p *porch) regular(t *testing.T) TLS {
	t.Helper()
	client := holder(p.issuer, pki.Client)
	client.Sessions = new(Sessions)
	must.Do(p.visit(t.Context(), client))
	must.Do(p.visit(t.Context(), client))
	must.Equal(t, p.Handshakes(), Handshakes{Full: 1, Resumed: 1})
	return client
}

func TestResumedSessionKeepsThePostQuantumKeyExchange(t *testing.T) {
	p := newPorch(t)
	s := must.Get(p.regular(t).Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute)).(*tlsStream)
	defer s.Close()
	must.Equal(t, s.ConnectionState().DidResume, true)
	must.Equal(t, s.ConnectionState().CurveID, tls.X25519MLKEM768)
	must.Equal(t, s.Peer().Role, pki.Node)
}

func TestOnlyClientsResume(t *testing.T) {
	p := newPorch(t)
	for _, role := range []pki.Role{pki.Client, pki.Admin, pki.Operator, pki.Node, pki.Anchor} {
		config := holder(p.issuer, role).config(func(tls.ConnectionState) error { return nil })
		config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		for visit := range 2 {
			conn := must.Get((&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", p.Addr().String())).(*tls.Conn)
			must.Get(conn.Read(make([]byte, 1)))
			must.Equal(t, conn.ConnectionState().DidResume, visit == 1 && role == pki.Client)
			_ = conn.Close()
		}
	}
}

func TestTicketOpensNothingAtAnotherListenerOfTheSameNode(t *testing.T) {
	p, restarted := newPorch(t), newPorch(t)
	restarted.renewed.Store(p.own)
	client := p.regular(t)
	client.Sessions.tickets[restarted.Addr().String()] = client.Sessions.tickets[p.Addr().String()]
	must.Do(restarted.visit(t.Context(), client))
	must.Equal(t, restarted.Handshakes(), Handshakes{Full: 1})
}

func TestResumptionRepeatsTheCheckOfExpiry(t *testing.T) {
	p := newPorch(t)
	client := p.regular(t)
	p.now.Store(new(client.Credentials.Identity.Expires.Add(time.Second))) // This is the cluster's time, which crypto/tls does not go by.
	must.Fail(t, p.visit(t.Context(), client), "bad certificate")
}

func TestResumptionRepeatsTheCheckOfTheCA(t *testing.T) {
	for name, retired := range map[string]bool{"the former CA is retired": true, "the client is not on the former CA's list": false} {
		t.Run(name, func(t *testing.T) {
			p := newPorch(t, func(l Listener) {
				JudgeFormerClients(l, func(ed25519.PublicKey, pki.ClientKey) (listed, whole bool) { return false, true })
			})
			client := p.regular(t)
			next := must.Get(p.issuer.CA.Successor([]pki.Holder{must.Get(pki.HolderOf(p.own.Certificate))}, time.Now()))
			if p.renewed.Store(must.Get(pki.NewCredentials(next.CA, p.own.Certificate.Raw, p.own.Key))); retired {
				p.renewed.Store(holder(next, pki.Node).Credentials)
			}
			must.Fail(t, p.visit(t.Context(), client), "bad certificate")
		})
	}
}

func TestClientWithANewCAChecksItsNodeAgain(t *testing.T) {
	p := newPorch(t)
	client := holder(p.issuer, pki.Client)
	client.Sessions, client.Credentials.CA = new(Sessions), must.Get(pki.ParseCA(p.issuer.CA.Certificate.Raw))
	must.Do(p.visit(t.Context(), client))
	client.Credentials.CA.Follow(must.Get(p.issuer.CA.Successor(nil, time.Now())).CA)
	must.Fail(t, p.visit(t.Context(), client), "has been replaced")
}

func TestClientWithANewCertificateShowsIt(t *testing.T) {
	p := newPorch(t)
	client := p.regular(t)
	var renewed atomic.Pointer[pki.Credentials]
	client.Credentials.Renewed = renewed.Load
	renewed.Store(must.Get(p.issuer.Issue(pki.Identity{Role: pki.Client, Name: "a", Read: []string{"more/"}}, time.Now())))
	must.Do(p.visit(t.Context(), client))
	must.Equal(t, len(p.last.Load().Read), 1)
}
