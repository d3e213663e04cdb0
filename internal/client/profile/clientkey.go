package profile

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/ledgerlock/ledgerlock/internal/client/tpm"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// NewKey makes a client's key, of a type as the user names it. The empty type is Ed25519. KeyPEM can encode each of them.
func NewKey(keyType string) (crypto.Signer, error) {
	if device, ok := strings.CutPrefix(keyType, "tpm:"); ok && device != "" && !strings.ContainsFunc(device, unicode.IsControl) {
		device, err := filepath.Abs(device)
		if err != nil {
			return nil, err
		}
		return tpm.NewKey(device)
	}
	switch keyType {
	case "", "ed25519":
		_, key, err := ed25519.GenerateKey(nil)
		return key, err
	case "p256":
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	case "tpm":
		return tpm.NewKey(tpm.DefaultDevice)
	}
	return nil, fmt.Errorf("%q is no type of key: use ed25519, p256, tpm or tpm:DEVICE", keyType)
}

// CheckKeyType refuses the key in a file unless it has the type that NewKey would give it. The empty type fits any key.
// Otherwise a plain key that is left over would pass for one in a TPM.
func CheckKeyType(path string, key crypto.Signer, keyType string) error {
	has := "ed25519"
	switch key.(type) {
	case *ecdsa.PrivateKey:
		has = "p256"
	case *tpm.Key:
		has = "tpm"
	}
	if wanted, _, _ := strings.Cut(keyType, ":"); keyType != "" && wanted != has {
		return fmt.Errorf("%s already has a key of the type %s, not %q. To use that key, leave out --key-type. To make another, move the file away", path, has, wanted)
	}
	return nil
}

// SecretOf returns 32 bytes that only the holder of a private key can work out, for one purpose.
// It fails for a signer of the caller's own, which can do nothing but sign.
func SecretOf(key crypto.Signer, purpose string) ([]byte, error) {
	switch key := key.(type) {
	case *tpm.Key:
		return key.Secret(purpose)
	case ed25519.PrivateKey:
		return hkdf.Key(sha256.New, key.Seed(), nil, purpose, 32)
	case *ecdsa.PrivateKey:
		private, err := key.Bytes()
		if err != nil {
			return nil, err
		}
		return hkdf.Key(sha256.New, private, nil, purpose, 32)
	}
	return nil, errors.ErrUnsupported
}

// ParseClientKey reads the key of a client, an operator or an admin.
func ParseClientKey(text []byte) (crypto.Signer, error) {
	if block := firstBlock(text); block != nil && block.Type == tpm.BlockType {
		return tpm.Parse(block)
	} else if block != nil && strings.HasPrefix(block.Type, "EC P") {
		return nil, errors.New("it is in the form of SEC 1: convert it to PKCS #8, with openssl pkey")
	}
	der, err := decodePEM(text, keyBlock)
	if err != nil {
		return nil, err
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(crypto.Signer)
	if !ok || pki.CheckKey(pki.Client, key.Public()) != nil {
		return nil, errors.New("it is not an Ed25519 or P-256 key in PKCS #8")
	}
	return key, nil
}
