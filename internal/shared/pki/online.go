package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// The online issuer certifies the clients that join or renew. No CA has signed its key, so its certificates prove nothing by themselves,
// and CA.Check refuses them. Each names that key, and the CA whose client its holder is. It counts only on a node
// whose access log lists both the issuer and the holder's key. See journal/joining.md.

// Online is what a certificate of an online issuer claims, beside an identity.
type Online struct {
	Issuer, CA ed25519.PublicKey
	Key        ClientKey
	// Mark ties the issuer to a root key; see seal.RootKeys.IssuerMark. Release 0.4 made none.
	Mark []byte
}

// onlineName starts the issuer's common name in such a certificate. The key follows, and the CA's key is the organization.
const onlineName = "online issuer "

// KeyID names a token or an online issuer by its public key.
func KeyID(public []byte) string {
	sum := sha256.Sum256(public)
	return hex.EncodeToString(sum[:8])
}

// onlineOf returns nil for a certificate that does not claim to be an online issuer's.
func onlineOf(cert *x509.Certificate, id Identity) (*Online, error) {
	encoded, claims := strings.CutPrefix(cert.Issuer.CommonName, onlineName)
	if !claims {
		return nil, nil
	}
	issuer, _ := base64.RawURLEncoding.DecodeString(encoded) // A malformed key is short.
	ca, _ := base64.RawURLEncoding.DecodeString(strings.Join(cert.Issuer.Organization, ""))
	if len(issuer) != ed25519.PublicKeySize || len(ca) != ed25519.PublicKeySize {
		return nil, errors.New("the certificate names a malformed issuer")
	}
	if staff := id.Role != Client; staff {
		return nil, fmt.Errorf("an online issuer certifies only clients, and not %s", id)
	}
	mark, _ := base64.RawURLEncoding.DecodeString(strings.Join(cert.Issuer.Locality, "")) // A malformed mark matches no key.
	return &Online{Issuer: issuer, CA: ca, Key: ClientKeyOf(cert, id), Mark: mark}, nil
}

// OnlineIdentity returns the identity in a certificate that has the signature of the online issuer that it names. Anyone can make one.
func OnlineIdentity(cert *x509.Certificate) (Identity, bool) {
	id, err := IdentityOf(cert)
	if err != nil || id.Online == nil || !ed25519.Verify(id.Online.Issuer, cert.RawTBSCertificate, cert.Signature) {
		return Identity{}, false
	}
	return id, true
}

// checkOwn is Check for a holder's own certificate, which may be an online issuer's.
func (ca *CA) checkOwn(cert *x509.Certificate) (Identity, error) {
	if id, ok := OnlineIdentity(cert); ok && id.Online.CA.Equal(ca.Current().Key()) {
		return id, nil
	}
	return ca.Check(cert)
}

// CertifyOnline makes an online issuer's certificate, in DER, for a client of a CA or of the one that this has replaced.
// Of the identity's Online, which may be nil, it takes only the mark. Disowned is as in Issuer.
func CertifyOnline(issuer ed25519.PrivateKey, ca *CA, under ed25519.PublicKey, id Identity, public crypto.PublicKey, term time.Duration, disowned []byte) ([]byte, error) {
	name := pkix.Name{
		CommonName:   onlineName + base64.RawURLEncoding.EncodeToString(issuer.Public().(ed25519.PublicKey)),
		Organization: []string{base64.RawURLEncoding.EncodeToString(under)}, SerialNumber: ca.Cluster.String(),
	}
	if id.Online != nil && len(id.Online.Mark) > 0 {
		name.Locality = []string{base64.RawURLEncoding.EncodeToString(id.Online.Mark)}
	}
	return x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: subjectOf(id.Name, disowned), URIs: []*url.URL{id.uri()},
		NotBefore: id.Expires.Add(-term - backdate), NotAfter: id.Expires, KeyUsage: x509.KeyUsageDigitalSignature,
	}, &x509.Certificate{Subject: marked(name, rehearsalMark, ca.Rehearsal())}, public, issuer)
}
