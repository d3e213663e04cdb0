package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"slices"
)

// The clients of a CA that has been replaced are too many for its successor's certificate. So the successor signs a list of them,
// which the cluster keeps. The thief can sign any certificate, but has no listed private key, and can't change what a listed one may do.

// ClientKey stands for a public key with its holder's role, name, rights and revocation number. A renewal keeps it.
type ClientKey [16]byte

// ClientKeyOf returns that of a certificate, given the identity in it.
func ClientKeyOf(cert *x509.Certificate, id Identity) ClientKey {
	sum := sha256.Sum256(slices.Concat(cert.RawSubjectPublicKeyInfo, []byte(id.uri().String())))
	return ClientKey(sum[:len(ClientKey{})])
}

// KeyHash stands for a public key alone. The zero value stands for none.
type KeyHash [16]byte

// HashKey returns that of a key.
func HashKey(public crypto.PublicKey) KeyHash { return hashKeyInfo(keyInfo(public)) }

func hashKeyInfo(der []byte) KeyHash {
	sum := sha256.Sum256(der)
	return KeyHash(sum[:])
}

// RenewedKey is the entry of that list which says that the admin has certified a name's key again, and so holds that it has not leaked.
func RenewedKey(public crypto.PublicKey, name string) ClientKey {
	return ClientKeyFor(public, Identity{Role: "renewed", Name: name})
}

// AllJoined is the entry which says the same of every listed key that has joined. It is the hash of no key.
var AllJoined = ClientKey{0: 1}

// clientListMessage can't be the start of a certificate or of a statement.
func clientListMessage(keys []byte, last bool) []byte {
	if last {
		return append([]byte("ledgerlock former clients, last part\x00"), keys...)
	}
	return append([]byte("ledgerlock former clients\x00"), keys...)
}

// SignClientList signs a part of the list. Keys are ClientKeys in a row.
func (i *Issuer) SignClientList(keys []byte, last bool) []byte {
	return ed25519.Sign(i.Key, clientListMessage(keys, last))
}

// SignedClientList reports whether the CA with a key has signed a part of the list.
func SignedClientList(ca ed25519.PublicKey, keys []byte, last bool, signature []byte) bool {
	return len(ca) == ed25519.PublicKeySize && ed25519.Verify(ca, clientListMessage(keys, last), signature)
}
