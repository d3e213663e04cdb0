package profile

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/keycommand"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const (
	// CAKeyFile is the file, beside the first admin's profile, that holds the CA's key.
	CAKeyFile = "ca.key"
	// CAKeyVariable is the environment variable that gives that file another path.
	CAKeyVariable = "LEDGERLOCK_CA_KEY"
)

// ErrNotIssuer is for a profile other than the first admin's.
var ErrNotIssuer = errors.New("can't issue certificates")

// Issuer returns the CA, with the key from the profile or else from the key's own file, which nothing else reads.
// Only the first admin may issue: anyone else could be revoked, and yet make themselves a new certificate.
func (p *Profile) Issuer() (*pki.Issuer, error) {
	ca, who := p.Credentials.CA, p.Credentials.Identity
	if !who.FirstAdmin() {
		return nil, fmt.Errorf("the profile of %s has no ca_key, and %w: use the admin.toml that init wrote, with its %s", who, ErrNotIssuer, CAKeyFile)
	}
	if p.CAKey != nil {
		return &pki.Issuer{CA: ca, Key: p.CAKey, Restore: p.Credentials.Restore()}, nil
	}
	key, err := ParseSecret(p.CAKeyPath(), func(text []byte) (ed25519.PrivateKey, error) { return parseCAKey(text, ca) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("issuing a certificate needs the CA's key: put %s beside the profile, or its path in %s (%w)", CAKeyFile, CAKeyVariable, err)
	} else if err != nil {
		return nil, err
	}
	return &pki.Issuer{CA: ca, Key: key, Restore: p.Credentials.Restore()}, nil
}

// CAKeyPath is where the CA's key is kept, unless it is in the profile.
func (p *Profile) CAKeyPath() string {
	if path := os.Getenv(CAKeyVariable); path != "" || p.Path == "" {
		return path
	}
	return filepath.Join(filepath.Dir(p.Path), CAKeyFile)
}

// MarshalCAKey returns the contents of CAKeyFile. The key is encrypted if the admin has named commands for that.
func MarshalCAKey(key ed25519.PrivateKey) ([]byte, error) {
	text, err := keycommand.Encrypt(strings.TrimSpace(string(KeyPEM(key))))
	return []byte(text + "\n"), err
}

// UnmarshalCAKey reads what MarshalCAKey wrote.
func UnmarshalCAKey(data []byte) (ed25519.PrivateKey, error) {
	text, err := keycommand.Decrypt(string(Text(data)))
	if err != nil {
		return nil, err
	}
	return ParseKey([]byte(text))
}

func parseCAKey(text []byte, ca *pki.CA) (ed25519.PrivateKey, error) {
	key, err := UnmarshalCAKey(text)
	if err == nil && !key.Public().(ed25519.PublicKey).Equal(ca.Certificate.PublicKey) {
		return nil, errors.New("it does not belong to the CA's certificate")
	}
	return key, err
}
