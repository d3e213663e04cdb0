package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A machine's CA may be replaced while it runs. This file ends the connections that were made on the word of the old one.

// recheckEvery is how often a listener looks for new credentials.
const recheckEvery = 100 * time.Millisecond

var errCAReplaced = errors.New("the CA has been replaced since this connection was made")

// identify notes who has called, once the handshake has checked the certificate against some credentials: these, or newer ones.
func (l *tlsListener) identify(s *tlsStream, before *pki.Credentials) (err error) {
	cert := s.ConnectionState().PeerCertificates[0]
	if now := l.own.Current(); now != before || now.ServesFormer() {
		s.peer, s.issuer, err = now.CheckCaller(cert)
		return err
	}
	s.issuer = before.CA.Key()
	s.peer, err = pki.IdentityOf(cert)
	return err
}

// closeDistrusted closes the connections that the listener's newest credentials would refuse, until ctx ends.
func (l *tlsListener) closeDistrusted(ctx context.Context) {
	if l.own.Renewed == nil {
		return
	}
	for checked := l.own; host.Sleep(ctx, host.Real, recheckEvery); {
		if now := l.own.Current(); now != checked {
			checked = now
			for _, c := range l.sockets.where(func(c *socket) bool { return !now.StillTrusts(c.role, c.issuer) }) {
				_ = c.Close()
			}
		}
	}
}

// FormerClients returns the names of a listener's connected clients whose certificates are from a CA that has been replaced.
func FormerClients(listener Listener) (names []string) {
	l, ok := listener.(*tlsListener)
	if !ok || !l.own.Current().ServesFormer() {
		return nil
	}
	former := l.own.Current().CA.Former
	for _, c := range l.sockets.where(func(c *socket) bool { return c.role == pki.Client && c.issuer.Equal(former) }) {
		names = append(names, c.name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// where returns the admitted sockets for which a condition holds.
func (s *sockets) where(condition func(*socket) bool) (found []*socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for e := s.admitted.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*socket); condition(c) {
			found = append(found, c)
		}
	}
	return found
}

// PeerCertificate returns the certificate of the machine that a TLS network has dialed.
func PeerCertificate(s Stream) *x509.Certificate {
	return s.(interface{ ConnectionState() tls.ConnectionState }).ConnectionState().PeerCertificates[0]
}

// Reload has a network look for renewed credentials now, as its next dial would.
func Reload(network Network) {
	if t, ok := network.(TLS); ok {
		t.Credentials.Current()
	}
}
