package transport

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Applicant is the real network for whoever asks for a certificate. Its handshakes queue as a client's do.
// It may not have the CA's certificate yet, so its streams have no peer. The caller sends nothing until CheckNode has passed.
type Applicant struct {
	Key      crypto.Signer
	DialFunc DialFunc
	Isolated bool // This is as for TLS.
}

// applyingProtocol says that a handshake needs none of the room for clients. No listener picks it.
const applyingProtocol = "ledgerlock-applies"

// Dial implements Network, but leaves the role to CheckNode.
func (a Applicant) Dial(ctx context.Context, address string, _ pki.Role, timeout time.Duration) (Stream, error) {
	cert, err := pki.ApplicantCertificate(a.Key)
	if err != nil {
		return nil, err
	}
	connecting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	raw, err := a.DialFunc.Dial(connecting, address)
	if err != nil {
		return nil, err
	}
	t := TLS{Credentials: &pki.Credentials{Certificate: cert, Key: a.Key, Identity: pki.Identity{Role: pki.Client}}, Isolated: a.Isolated}
	s, config := &tlsStream{raw: &corked{Conn: raw}}, t.dialConfig(address, nil)
	config.NextProtos = append(config.NextProtos, applyingProtocol)
	s.Conn = tls.Client(s.raw, config)
	deadline, _ := connecting.Deadline()
	if err = t.handshake(ctx, s, deadline); err != nil {
		return nil, errors.Join(explainHandshake(err, config.ServerName), ignoreClosed(raw.Close()))
	}
	return s, nil
}

// CheckNode fails unless a node of a CA's cluster holds the other end of an applicant's stream.
func CheckNode(stream Stream, ca *pki.CA) (err error) {
	peer := stream.Peer()
	if s, ok := stream.(*tlsStream); ok {
		peer, err = ca.Check(PeerCertificate(s))
	}
	if err == nil && peer.Role != pki.Node {
		err = fmt.Errorf("it is %s, whose role is not %s", peer, pki.Node)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	return nil
}

// NodeName returns the name that the other end of an applicant's stream claims.
func NodeName(stream Stream) string {
	if s, ok := stream.(*tlsStream); ok {
		id, _ := pki.IdentityOf(PeerCertificate(s)) // CheckNode refuses a malformed certificate.
		return id.Name
	}
	return stream.Peer().Name
}
