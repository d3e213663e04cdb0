package seal

import (
	"crypto/ed25519"
	"math"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// issuerGeneration labels the online issuer's wrapped key. No rotation reaches it, so that key can't pass for a generation's.
const issuerGeneration proof.KeyGeneration = math.MaxUint64

// NewIssuerKey makes a key for the online issuer, and returns it wrapped under the root key with an ID.
func (roots RootKeys) NewIssuerKey(id string) (public ed25519.PublicKey, wrapped []byte, _ error) {
	if err := roots.Require(id); err != nil {
		return nil, nil, err
	}
	wrapped = roots.Named(id).NewWrapped(issuerGeneration)
	key, err := roots.UnwrapIssuerKey(wrapped)
	if err != nil {
		return nil, nil, err
	}
	return key.Public().(ed25519.PublicKey), wrapped, nil
}

// UnwrapIssuerKey opens what NewIssuerKey made.
func (roots RootKeys) UnwrapIssuerKey(wrapped []byte) (ed25519.PrivateKey, error) {
	if err := roots.Require(RootOf(wrapped)); err != nil {
		return nil, err
	}
	seed, err := roots.unwrap(issuerGeneration, wrapped)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
