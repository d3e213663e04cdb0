package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"net/url"
	"slices"
)

// Applicant is the role of whoever asks the online issuer for a certificate. It has proved only that it holds a key.
const Applicant Role = "applicant"

// ApplicantCertificate makes the self-signed certificate that carries an applicant's key in a handshake.
func ApplicantCertificate(key crypto.Signer) (*x509.Certificate, error) {
	template := &x509.Certificate{URIs: []*url.URL{Identity{Role: Applicant}.uri()}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// ApplicantOf returns the identity in such a certificate. It takes nothing from that but the key.
func ApplicantOf(cert *x509.Certificate) (Identity, bool) {
	if len(cert.URIs) != 1 || Role(cert.URIs[0].Host) != Applicant || CheckKey(Client, cert.PublicKey) != nil {
		return Identity{}, false
	}
	return Identity{Role: Applicant, ApplicantKey: cert.PublicKey}, true
}

// ClientKeyFor is ClientKeyOf for a certificate that has yet to be made.
func ClientKeyFor(public crypto.PublicKey, id Identity) ClientKey {
	return ClientKeyOf(&x509.Certificate{RawSubjectPublicKeyInfo: keyInfo(public)}, id)
}

func keyInfo(public crypto.PublicKey) []byte {
	der, _ := x509.MarshalPKIXPublicKey(public) // It fails only for a key that CheckKey refuses.
	return der
}

// A token is a private key, which never travels. Whoever sees its signature can do no more than join that name with that key.

// SignJoin is a token's consent that a key may join a CA's cluster under a name.
func SignJoin(token ed25519.PrivateKey, ca ed25519.PublicKey, name string, public crypto.PublicKey) []byte {
	return ed25519.Sign(token, joinMessage(ca, name, public))
}

// SignedJoin checks what SignJoin made.
func SignedJoin(token, ca ed25519.PublicKey, name string, public crypto.PublicKey, signature []byte) bool {
	return len(token) == ed25519.PublicKeySize && ed25519.Verify(token, joinMessage(ca, name, public), signature)
}

func joinMessage(ca ed25519.PublicKey, name string, public crypto.PublicKey) []byte {
	return slices.Concat([]byte("ledgerlock join\x00"), ca, keyInfo(public), []byte(name))
}

// Consent is what the access log keeps of a join, so that a replacement of the CA need not take any node's word for it.
func Consent(signature []byte, public crypto.PublicKey) []byte {
	return slices.Concat(signature, keyInfo(public))
}

// ConsentedHash returns the hash of the key in a Consent, and checks nothing.
func ConsentedHash(consent []byte) KeyHash {
	return hashKeyInfo(consent[min(len(consent), ed25519.SignatureSize):])
}

// ConsentedKey returns the key in a Consent, or nil unless the token has signed for that key and the name.
func ConsentedKey(consent []byte, token, ca ed25519.PublicKey, name string) crypto.PublicKey {
	if len(consent) < ed25519.SignatureSize {
		return nil
	}
	public, err := x509.ParsePKIXPublicKey(consent[ed25519.SignatureSize:])
	if err != nil || !SignedJoin(token, ca, name, public, consent[:ed25519.SignatureSize]) {
		return nil
	}
	return public
}
