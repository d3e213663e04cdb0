package deploy

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// listening serves each connection to a port of its own, and returns the address.
func listening(t *testing.T, serve func(net.Conn)) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serve(conn)
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

func asNodeOf(issuer *pki.Issuer) func(net.Conn) {
	node := must.Get(issuer.Issue(pki.Identity{Role: pki.Node, Name: "node-1"}, time.Now()))
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{node.Certificate.Raw}, PrivateKey: node.Key}}}
	return func(conn net.Conn) { _ = tls.Server(conn, config).Handshake() }
}

func survivors(ctx context.Context, issuer *pki.Issuer, address string) string {
	admin := must.Get(issuer.Issue(pki.Identity{Role: pki.Admin, Name: pki.FirstAdminName}, time.Now()))
	rescuer := must.Get(Rescuer(&profile.Profile{Addresses: []string{address}, Credentials: admin}, time.Minute, func(string) {}))
	defer rescuer.Close()
	return strings.Join(rescuer.FindOld(ctx).Running, ", ")
}

func TestOnlyTheClustersOwnNodesAreSurvivors(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	for name, serve := range map[string]func(net.Conn){
		"another cluster":                   asNodeOf(must.Get(pki.NewIssuer(time.Now()))),
		"a rehearsal":                       asNodeOf(must.Get(pki.NewRehearsalIssuer(issuer.CA.Cluster, "abcdef", time.Now()))),
		"a load balancer with no node left": func(net.Conn) {},
	} {
		if found := survivors(t.Context(), issuer, listening(t, serve)); found != "" {
			t.Errorf("%s is taken for %s", name, found)
		}
	}
	must.Equal(t, survivors(t.Context(), issuer, listening(t, asNodeOf(issuer))), "node-1")
}

func TestAnInterruptedSearchRulesOutNoSurvivor(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	address := listening(t, asNodeOf(issuer))
	must.Equal(t, strings.Contains(survivors(ctx, issuer, address), address), true)
}

// The system accepts connections for a node that is paused, and it may go on at any time.
func TestAPausedNodeIsASurvivor(t *testing.T) {
	t.Parallel()
	address := listening(t, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	must.Equal(t, strings.Contains(survivors(t.Context(), must.Get(pki.NewIssuer(time.Now())), address), address), true)
}
