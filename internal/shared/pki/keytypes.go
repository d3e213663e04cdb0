package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"errors"
	"fmt"
)

// CheckKey refuses a type of key that a role may not have. Anyone may have Ed25519.
// Those who only connect may also have P-256, which is what TPMs offer.
func CheckKey(role Role, public crypto.PublicKey) error {
	if _, ok := public.(ed25519.PublicKey); ok {
		return nil
	}
	if role == Node || role == Anchor || role == Signer {
		return fmt.Errorf("the key of each %s must be Ed25519", role)
	}
	if key, ok := public.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() {
		return errors.New("a client's key must be Ed25519 or P-256")
	}
	return nil
}

// SameKey reports whether two public keys are equal.
func SameKey(a, b crypto.PublicKey) bool {
	key, ok := a.(interface{ Equal(crypto.PublicKey) bool })
	return ok && key.Equal(b)
}
