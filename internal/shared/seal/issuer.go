package seal

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"slices"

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

// IssuerMark returns what shows that a holder of the root key with an ID has made an issuer's key, or nil without that root key.
// A cluster that was restored from before the issuer's key was made has no other way to tell.
func (roots RootKeys) IssuerMark(id string, public []byte) []byte {
	const size = 16
	root := roots.Named(id)
	if root == nil {
		return nil
	}
	mac := hmac.New(sha256.New, root[0][:])
	mac.Write(append([]byte("ledgerlock/1/issuer-mark\x00"), public...))
	return mac.Sum(nil)[:size]
}

// MarkedIssuer reports whether any of the root keys gives an issuer's key this mark.
func (roots RootKeys) MarkedIssuer(public, mark []byte) bool {
	return slices.ContainsFunc(roots, func(root RootKey) bool { return hmac.Equal(mark, roots.IssuerMark(root.ID(), public)) })
}
