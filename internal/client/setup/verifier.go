package setup

import (
	"fmt"
	"maps"
	"sync"
	"weak"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// verifiers lets the clients of one cluster share the signatures that they have checked.
var verifiers = struct {
	sync.Mutex
	byCA map[verifierKey]weak.Pointer[proof.Verifier]
}{byCA: map[verifierKey]weak.Pointer[proof.Verifier]{}}

// verifierKey keeps clients' verifiers, which follow their profiles to a new CA, apart from those that check files.
type verifierKey struct {
	certificate string
	forClients  bool
}

func verifierFor(ca *pki.CA, forClients bool) *proof.Verifier {
	verifiers.Lock()
	defer verifiers.Unlock()
	key := verifierKey{string(ca.Certificate.Raw), forClients}
	v := verifiers.byCA[key].Value()
	if v == nil {
		maps.DeleteFunc(verifiers.byCA, func(_ verifierKey, old weak.Pointer[proof.Verifier]) bool { return old.Value() == nil })
		if forClients {
			v = proof.NewVerifier(copyOfCA(ca))
		} else {
			v = proof.NewFileVerifier(ca)
		}
		verifiers.byCA[key] = weak.Make(v)
	}
	return v
}

// OfflineVerifier returns the verifier for files, from a CA certificate in PEM.
func OfflineVerifier(caPEM []byte) (*proof.Verifier, error) {
	ca, err := profile.ParseCA(caPEM)
	if err != nil {
		return nil, fmt.Errorf("the CA certificate: %w", err)
	}
	return verifierFor(ca, false), nil
}

// Verifier returns the verifier for a new client.
func (s *Client) Verifier(ca *pki.CA) *proof.Verifier {
	if s.Isolated {
		return proof.NewSmallVerifier(copyOfCA(ca))
	}
	return verifierFor(ca, true)
}

// copyOfCA returns a CA that follows a successor independently of the original.
func copyOfCA(ca *pki.CA) *pki.CA {
	return &pki.CA{Cluster: ca.Cluster, Certificate: ca.Certificate, Former: ca.Former, Listed: ca.Listed}
}

// leading returns the same credentials, which take a verifier along if they are renewed by a new CA.
func leading(v *proof.Verifier, loaded *pki.Credentials) *pki.Credentials {
	if loaded.Renewed == nil {
		return loaded
	}
	c := *loaded
	c.Renewed = func() *pki.Credentials {
		now := loaded.Current()
		if !now.CA.Certificate.Equal(loaded.CA.Certificate) {
			v.CA().Follow(now.CA)
		}
		return now
	}
	return &c
}
