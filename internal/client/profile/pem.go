package profile

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/tpm"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// The types of PEM blocks.
const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	requestBlock     = "CERTIFICATE REQUEST"
)

// CertificatePEM encodes a certificate.
func CertificatePEM(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: cert.Raw})
}

// isEncodable reports whether KeyPEM takes a key.
func isEncodable(key crypto.Signer) bool {
	switch key.(type) {
	case ed25519.PrivateKey, *ecdsa.PrivateKey, *tpm.Key:
		return true
	}
	return false
}

// KeyPEM encodes a private key, as PKCS #8, or else the reference to one in a TPM.
func KeyPEM(key crypto.Signer) []byte {
	if kept, ok := key.(*tpm.Key); ok {
		return pem.EncodeToMemory(kept.Block())
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // Only the key's type can be wrong.
	}
	return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der})
}

// indentation is what an editor or a template adds to a block inside another file.
var indentation = regexp.MustCompile(`(?m)^[ \t]+`)

func firstBlock(text []byte) *pem.Block {
	block, _ := pem.Decode(indentation.ReplaceAll(Text(text), nil))
	return block
}

func decodePEM(text []byte, kind string) ([]byte, error) {
	block := firstBlock(text)
	if block == nil || block.Type != kind {
		return nil, fmt.Errorf("it holds no intact PEM block of type %s", kind)
	}
	return block.Bytes, nil
}

// ParseCertificate returns the DER of a certificate in PEM.
func ParseCertificate(text []byte) ([]byte, error) { return decodePEM(text, certificateBlock) }

// ParseCA reads a CA's certificate in PEM.
func ParseCA(text []byte) (*pki.CA, error) {
	der, err := ParseCertificate(text)
	if err != nil {
		return nil, err
	}
	return pki.ParseCA(der)
}

// ParseKey reads the key of a machine or a CA.
func ParseKey(text []byte) (ed25519.PrivateKey, error) {
	der, err := decodePEM(text, keyBlock)
	if err != nil {
		return nil, err
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, errors.New("it is not an Ed25519 key in PKCS #8")
	}
	return key, nil
}

var certificateText = regexp.MustCompile(`-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----`)

// ReplaceCertificate changes the holder's certificate in a profile or a PEM file, and keeps all else, such as comments.
func ReplaceCertificate(text []byte, replace func(der []byte) (*pki.Credentials, error)) ([]byte, error) {
	text = Text(text)
	for _, at := range certificateText.FindAllIndex(text, -1) {
		der, err := ParseCertificate(text[at[0]:at[1]])
		if _, notCA := pki.ParseCA(der); err != nil || notCA == nil {
			continue
		}
		c, err := replace(der)
		if err != nil {
			return nil, err
		}
		return slices.Concat(text[:at[0]], bytes.TrimSpace(CertificatePEM(c.Certificate)), text[at[1]:]), nil
	}
	return nil, errors.New("it holds no intact certificate of a client, an admin or a machine")
}

// ReplaceCA changes the CA's certificate in a profile, and keeps all else.
func ReplaceCA(text []byte, ca *pki.CA) []byte {
	return certificateText.ReplaceAllFunc(text, func(block []byte) []byte {
		if found, err := ParseCA(block); err == nil && !found.Certificate.Equal(ca.Certificate) {
			return bytes.TrimSpace(CertificatePEM(ca.Certificate))
		}
		return block
	})
}

// RequestPEM makes a certificate request (PKCS #10), which shows that its maker has the key.
func RequestPEM(name string, key crypto.Signer) ([]byte, error) {
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}, key)
	return pem.EncodeToMemory(&pem.Block{Type: requestBlock, Bytes: der}), err
}

// ParseRequest returns the key in a client's certificate request. Whatever else the request asks for is ignored.
func ParseRequest(text []byte, name string) (crypto.PublicKey, error) {
	der, err := decodePEM(text, requestBlock)
	if err != nil {
		return nil, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, fmt.Errorf("it is not a certificate request: %w", err)
	}
	switch err := pki.CheckKey(pki.Client, request.PublicKey); {
	case err != nil:
		return nil, err
	case request.CheckSignature() != nil:
		return nil, errors.New("its signature is wrong")
	case request.Subject.CommonName != name:
		return nil, fmt.Errorf("it is the request of %q, not of %q", request.Subject.CommonName, name)
	}
	return request.PublicKey, nil
}
