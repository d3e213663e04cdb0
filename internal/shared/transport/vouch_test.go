package transport

import (
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// online returns a dialer whose certificate is from an online issuer of its own.
func (p *porch) online(role pki.Role) TLS {
	as := holder(p.issuer, role)
	c := as.Credentials
	der := must.Get(pki.CertifyOnline(c.Key.(ed25519.PrivateKey), c.CA, c.CA.Key(), c.Identity, c.Key.Public(), time.Hour, nil))
	c.Certificate.Raw, as.Sessions = der, new(Sessions)
	return as
}

func TestEachConnectionOfAnOnlineIssuersClientIsVouchedFor(t *testing.T) {
	var refusal atomic.Pointer[error]
	refusal.Store(new(error))
	p := newPorch(t, func(l Listener) { l.Vouch(func(pki.Identity) (_, _ error) { return *refusal.Load(), nil }) })
	client := p.online(pki.Client)
	must.Do(p.visit(t.Context(), client))
	must.Equal(t, p.last.Swap(nil).Name, "a")

	refusal.Store(new(errors.New("no such key")))
	conn := NewConn(host.Real, must.Get(client.Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute)), new(pb.Hello))
	defer conn.Close()
	_, err := conn.ReceiveHello()
	must.Fail(t, err, "no such key")
	must.Equal(t, IsRefusal(err) && p.last.Load() == nil, true)
	must.Equal(t, p.Handshakes(), Handshakes{Full: 1, Resumed: 1})

	for _, role := range []pki.Role{pki.Admin, pki.Operator, pki.Archiver, pki.Node, pki.Anchor} {
		must.Equal(t, IsRefusal(p.visit(t.Context(), p.online(role))), true)
	}
}

func TestAListenerWithoutARegisterTakesNoApplicantAndNoOnlineCertificate(t *testing.T) {
	p := newPorch(t)
	s := must.Get(Applicant{Key: holder(p.issuer, pki.Client).Credentials.Key}.Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute))
	defer s.Close()
	_, err := s.Read(make([]byte, 1))
	must.Equal(t, IsRefusal(err), true)
	must.Equal(t, p.visit(t.Context(), p.online(pki.Client)) != nil && p.last.Load() == nil, true)

	must.Equal(t, CheckNode(s, p.issuer.CA), nil)
	must.Fail(t, CheckNode(s, must.Get(pki.NewIssuer(time.Now())).CA), "was not issued")
}
