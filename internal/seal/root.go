package seal

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// RootKey wraps the cluster's other keys wherever they are stored. It lives outside the data directories.
type RootKey key

// NewRootKey makes a random root key.
func NewRootKey() (r RootKey) {
	rand.Read(r[:])
	return r
}

// RootKeys are a node's root keys, the current one first.
type RootKeys []RootKey

// Roots gives the root keys that a node has now. They may change while it runs.
type Roots interface{ Current() RootKeys }

// Current implements Roots, for keys that never change.
func (roots RootKeys) Current() RootKeys { return roots }

// MasterKey is a generation's key, from which each object's key derives.
// The one of generation 0 never rotates, and gives the objects' secrets.
type MasterKey struct{ macs *macs }

// NewWrapped makes a generation's key at random, and returns it wrapped.
func (roots RootKeys) NewWrapped(generation proof.KeyGeneration) []byte {
	var k key
	rand.Read(k[:])
	return encrypt(newNonce(), roots[0], k[:], masterLabel(generation))
}

// Unwrap opens what NewWrapped made, under any of the root keys.
func (roots RootKeys) Unwrap(generation proof.KeyGeneration, wrapped []byte) (*MasterKey, error) {
	for _, root := range roots {
		if k, err := decrypt(nil, root, wrapped, masterLabel(generation)); err == nil && len(k) == KeySize {
			return &MasterKey{newMACs(k)}, nil
		}
	}
	return nil, fmt.Errorf("none of this node's root keys unwraps key generation %d", generation)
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
