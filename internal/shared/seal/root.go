package seal

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// RootKey wraps the cluster's other keys wherever they are stored. It lives outside the data directories.
// A wrapped key starts with the ID of its root key.
type RootKey key

// NewRootKey makes a random root key.
func NewRootKey() (r RootKey) {
	rand.Read(r[:])
	return r
}

const rootIDSize = 12 // This counts hexadecimal digits.

// ID names the key, and tells nothing about it.
func (r RootKey) ID() string {
	sum := sha256.Sum256(append([]byte("ledgerlock/1/root-id\x00"), r[:]...))
	return hex.EncodeToString(sum[:rootIDSize/2])
}

// RootOf returns the ID of the root key that a key is wrapped under.
func RootOf(wrapped []byte) string { return string(wrapped[:min(len(wrapped), rootIDSize)]) }

// RootKeys are a node's root keys. A new cluster starts with the first.
type RootKeys []RootKey

// Roots gives a node's root keys, which may change while it runs.
type Roots interface {
	// Current returns all that it has.
	Current() RootKeys
	// Saved returns those that its next start would have.
	Saved() RootKeys
	// Unreadable says why its next start could not read them or its certificates, or is empty.
	Unreadable() string
}

// Current implements Roots, for keys that never change.
func (roots RootKeys) Current() RootKeys { return roots }

// Saved implements Roots.
func (roots RootKeys) Saved() RootKeys { return roots }

// Unreadable implements Roots.
func (RootKeys) Unreadable() string { return "" }

// Named returns the key with an ID, or none.
func (roots RootKeys) Named(id string) RootKeys {
	for _, root := range roots {
		if root.ID() == id {
			return RootKeys{root}
		}
	}
	return nil
}

// MissingRootError names a root key that a node lacks.
type MissingRootError struct{ ID string }

func (e MissingRootError) Error() string {
	return fmt.Sprintf("it needs the root key %s: add that to the file root-keys in its folder, or empty a data directory from before that key was given up", e.ID)
}

// Require fails unless there is a key for each ID.
func (roots RootKeys) Require(ids ...string) error {
	for _, id := range ids {
		if roots.Named(id) == nil {
			return MissingRootError{id}
		}
	}
	return nil
}

// MasterKey is a generation's key, from which each object's key derives.
// The one of generation 0 never rotates, and gives the objects' secrets.
type MasterKey struct{ macs *macs }

// NewWrapped makes a generation's key at random, and returns it wrapped under the first root key, or nil if there is none.
func (roots RootKeys) NewWrapped(generation proof.KeyGeneration) []byte {
	if len(roots) == 0 {
		return nil
	}
	var k key
	rand.Read(k[:])
	return roots[0].wrap(newNonce(), generation, k[:])
}

// Unwrap opens what NewWrapped made, under any of the root keys.
func (roots RootKeys) Unwrap(generation proof.KeyGeneration, wrapped []byte) (*MasterKey, error) {
	k, err := roots.unwrap(generation, wrapped)
	if err != nil {
		return nil, err
	}
	return &MasterKey{newMACs(k)}, nil
}

func (roots RootKeys) unwrap(generation proof.KeyGeneration, wrapped []byte) ([]byte, error) {
	id := RootOf(wrapped)
	for _, root := range roots {
		if k, err := decrypt(nil, root, wrapped[len(id):], masterLabel(generation)); err == nil && len(k) == KeySize {
			return k, nil
		}
	}
	err := fmt.Errorf("none of this node's root keys unwraps key generation %d", generation)
	if missing := roots.Require(id); missing != nil {
		err = fmt.Errorf("%w: %w", err, missing)
	}
	return nil, err
}

// Rewrap returns a wrapped key under the root key with an ID. Every replica gets the same bytes:
// the random nonce stays, and is only ever used for this one key.
func (roots RootKeys) Rewrap(generation proof.KeyGeneration, wrapped []byte, id string) ([]byte, error) {
	if RootOf(wrapped) == id {
		return wrapped, nil
	}
	if err := roots.Require(id); err != nil {
		return nil, fmt.Errorf("this node can't wrap key generation %d: %w", generation, err)
	}
	k, err := roots.unwrap(generation, wrapped)
	if err != nil {
		return nil, err
	}
	nonce := slices.Clone(wrapped[rootIDSize:][:chacha20poly1305.NonceSize])
	return roots.Named(id)[0].wrap(nonce, generation, k), nil
}

func (r RootKey) wrap(nonce []byte, generation proof.KeyGeneration, k []byte) []byte {
	return append([]byte(r.ID()), encrypt(nonce, r, k, masterLabel(generation))...)
}

func masterLabel(generation proof.KeyGeneration) []byte {
	return binary.BigEndian.AppendUint64([]byte("ledgerlock/1/generation\x00"), uint64(generation))
}

// ObjectKey derives an object's key.
func (m *MasterKey) ObjectKey(object string) ObjectKey {
	return m.macs.of([]byte("ledgerlock/1/object-key\x00"), nil, object)
}

// ObjectSecret derives an object's secret.
func (m *MasterKey) ObjectSecret(object string) ObjectSecret {
	return m.macs.of([]byte("ledgerlock/1/object-secret\x00"), nil, object)
}
