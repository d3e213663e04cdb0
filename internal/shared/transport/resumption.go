package transport

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A client that returns to a node resumes its TLS session, which spares both ends their signatures. See journal/resuming-tls.md.
//
//   - The key exchange is made afresh, and stays post-quantum.
//   - A ticket holds the client's certificate, and each end judges the other's again, as in a full handshake.
//   - The keys of the tickets never leave the listener's memory. The package crypto/tls replaces them daily, and drops them after a week.
//   - Only clients resume. Everyone else proves on each connection that they hold their key.

// wrapSession gives anyone but a client a ticket that opens nothing. The package crypto/tls has no way to send none.
func (l *tlsListener) wrapSession(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	if id, err := pki.IdentityOf(state.PeerCertificates[0]); err != nil || id.Role != pki.Client {
		return []byte{0}, err
	}
	return l.config.EncryptTicket(state, session)
}

// These bound how many nodes a client remembers, and how many certificates a listener does, at about 50 bytes each.
const maxKnownNodes, maxKnownCallers = 8, 1 << 18

// Sessions is what one client remembers of its handshakes. The zero value is ready.
type Sessions struct {
	checked checkedCertificates

	mu      sync.Mutex
	tickets map[string]ticket // These are keyed by address.
}

// ticket resumes a session, but only for a client that still has the same certificate and CA.
type ticket struct {
	session *tls.ClientSessionState
	own     *pki.Credentials
	ca      *pki.CA
}

// ticketSlot is the tls.ClientSessionCache of one dial.
type ticketSlot struct {
	all     *Sessions
	address string
	own     *pki.Credentials
	ca      *pki.CA
}

// Get hands each ticket out once, so that an observer can't link connections by it.
func (s ticketSlot) Get(string) (*tls.ClientSessionState, bool) {
	s.all.mu.Lock()
	defer s.all.mu.Unlock()
	t := s.all.tickets[s.address]
	delete(s.all.tickets, s.address)
	return t.session, t.own == s.own && t.ca == s.ca
}

func (s ticketSlot) Put(_ string, session *tls.ClientSessionState) {
	s.all.mu.Lock()
	defer s.all.mu.Unlock()
	s.all.tickets = withRoom(s.all.tickets, maxKnownNodes)
	s.all.tickets[s.address] = ticket{session, s.own, s.ca}
}

// withRoom returns a map that has fewer entries than a limit. It drops any one if it must.
func withRoom[K comparable, V any](m map[K]V, limit int) map[K]V {
	if m == nil {
		return map[K]V{}
	}
	for key := range m {
		if len(m) < limit {
			break
		}
		delete(m, key)
	}
	return m
}

// checkedCertificates has the digests of certificates that one CA is known to have issued or listed. That fact never changes.
// Whether a certificate still counts is for the caller to judge.
type checkedCertificates struct {
	mu      sync.Mutex
	ca      *pki.CA
	digests map[[sha256.Size]byte]struct{}
}

func (c *checkedCertificates) has(ca *pki.CA, cert *x509.Certificate) bool {
	digest := sha256.Sum256(cert.Raw)
	c.mu.Lock()
	defer c.mu.Unlock()
	_, found := c.digests[digest]
	return found && c.ca == ca
}

func (c *checkedCertificates) add(ca *pki.CA, cert *x509.Certificate, limit int) {
	digest := sha256.Sum256(cert.Raw)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ca != ca {
		c.ca, c.digests = ca, nil
	}
	c.digests = withRoom(c.digests, limit)
	c.digests[digest] = struct{}{}
}

// checkNode is CA.Check, without the signature's cost for a certificate that has passed before. The receiver may be nil.
func (s *Sessions) checkNode(ca *pki.CA, cert *x509.Certificate) (pki.Identity, error) {
	if s != nil && s.checked.has(ca, cert) {
		return pki.IdentityOf(cert)
	}
	id, err := ca.Check(cert)
	if s != nil && err == nil {
		s.checked.add(ca, cert, maxKnownNodes)
	}
	return id, err
}

// checkCaller does the same for Credentials.CheckCaller. It remembers no certificate of the former CA.
func (l *tlsListener) checkCaller(own *pki.Credentials, cert *x509.Certificate) (pki.Identity, ed25519.PublicKey, error) {
	if l.checked.has(own.CA, cert) {
		id, err := pki.IdentityOf(cert)
		return id, own.CA.Key(), err
	}
	id, issuer, err := own.CheckCaller(cert)
	if err == nil && issuer.Equal(own.CA.Key()) {
		l.checked.add(own.CA, cert, maxKnownCallers)
	}
	return id, issuer, err
}
