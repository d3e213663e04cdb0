package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// dialAt reaches the porch under any address, and first sends a header.
func (p *porch) dialAt(ctx context.Context, role pki.Role, address, header string) error {
	as := holder(p.issuer, role)
	as.DialFunc = func(ctx context.Context, _ string) (net.Conn, error) {
		conn := must.Get(DialFunc(nil).Dial(ctx, p.Addr().String()))
		_, err := io.WriteString(conn, header)
		return conn, err
	}
	s, err := as.Dial(ctx, address, pki.Node, time.Minute)
	if err == nil {
		err = s.Close()
	}
	return err
}

func TestEveryDialerAsksForTheHostInItsAddress(t *testing.T) {
	p, asked := newPorch(t), make(chan string, 1)
	p.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		asked <- hello.ServerName
		return nil, nil
	}
	for _, role := range []pki.Role{pki.Client, pki.Operator, pki.Admin, pki.Node} {
		for _, address := range []string{"lock.example:7400", "lock.example.:7400"} {
			must.Do(p.dialAt(t.Context(), role, address, ""))
			must.Equal(t, <-asked, "lock.example")
		}
	}
	for _, address := range []string{"192.0.2.1:7400", "[2001:db8::1]:7400", "[fe80::1%eth0]:7400"} {
		must.Do(p.dialAt(t.Context(), pki.Client, address, ""))
		must.Equal(t, <-asked, "")
	}
}

func TestANodeThatAsksForAHostStillGoesAheadOfClients(t *testing.T) {
	p := newPorch(t)
	defer take(p.limiter).end()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	must.Do(p.dialAt(ctx, pki.Node, "lock.example:7400", ""))
}

// lines passes on each line of a log.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(bytes.Clone(line))
	return len(line), nil
}

func TestBothEndsNameAProxyHeader(t *testing.T) {
	for _, header := range []string{
		"PROXY TCP4 192.0.2.7 192.0.2.1 40000 7400\r\n", "PROXY UNKNOWN\r\n", "\r\n\r\n\x00\r\nQUIT\n\x20\x00\x00\x00",
	} {
		issuer, log := must.Get(pki.NewIssuer(time.Now())), make(lines, 9)
		listener := must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.NewTextHandler(log, nil))))
		defer listener.Close()
		go func() { _ = listener.Serve(func(Stream) {}) }()
		p := &porch{tlsListener: listener.(*tlsListener), issuer: issuer}
		err := p.dialAt(t.Context(), pki.Client, "lock.example:7400", header)
		must.Equal(t, errors.Is(err, ErrBalancer), true)
		must.Fail(t, err, "PROXY protocol header")
		must.Equal(t, strings.Contains(<-log, "PROXY protocol header"), true)
	}
}

func TestADialerNamesAnIngressThatHasNoRoute(t *testing.T) {
	ingress := must.Get(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return nil, nil }, //nolint:nilnil // This is how TLS is told that there is none.
	}))
	defer ingress.Close()
	go func() {
		conn := must.Get(ingress.Accept())
		_, _ = conn.Read(make([]byte, 1))
		_ = conn.Close()
	}()
	p := &porch{tlsListener: &tlsListener{Listener: ingress}, issuer: must.Get(pki.NewIssuer(time.Now()))}
	must.Fail(t, p.dialAt(t.Context(), pki.Client, "lock.example:7400", ""), `no route for the server name "lock.example"`)
}
