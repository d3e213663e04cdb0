package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
)

// An admin signs what lies outside the cluster: the entries of the record, and the manifests of backups.
// Each message starts with its purpose, so it can't be the start of another, of a handshake's, of a certificate or of a statement.

// SignFor signs a hash for a purpose.
func (c *Credentials) SignFor(purpose string, hash []byte) ([]byte, error) {
	digest := crypto.SHA256
	if c.Certificate.PublicKeyAlgorithm == x509.Ed25519 {
		digest = 0
	}
	return crypto.SignMessage(c.Key, rand.Reader, append([]byte(purpose+"\x00"), hash...), digest)
}

// CheckSigned returns the certificate, given in DER, if its key has signed a hash for a purpose, and a CA's key has signed that.
// It does not ask whether the certificate has expired since. The caller must judge the CA.
func CheckSigned(purpose string, hash, signature, certificate []byte, ca ed25519.PublicKey) (*x509.Certificate, error) {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil || len(ca) != ed25519.PublicKeySize || !ed25519.Verify(ca, cert.RawTBSCertificate, cert.Signature) {
		return nil, errors.New("has no valid certificate")
	}
	algorithm := x509.ECDSAWithSHA256
	if cert.PublicKeyAlgorithm == x509.Ed25519 {
		algorithm = x509.PureEd25519
	}
	if cert.CheckSignature(algorithm, append([]byte(purpose+"\x00"), hash...), signature) != nil {
		return nil, errors.New("has no valid signature")
	}
	return cert, nil
}
