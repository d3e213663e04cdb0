package seal

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// After a rotation an idle client holds the active key, but not the next. Its transaction is then provisional: the second
// wrap names the next generation, and is blank. So one more rotation does not close it, as it would with the first wrap
// alone. It can't commit under that generation either, and its client wraps it again. See journal/provisional-wraps.md.

var blankWrap [KeySize + Overhead]byte

// Rotated returns the keys that seal provisional transactions, once the next generation has become the active one.
func (k *Keys) Rotated() *Keys {
	return &Keys{Secret: k.Secret, Active: k.Next, ActiveKey: k.NextKey, Next: k.Next + 1, TakesCompressed: k.TakesCompressed}
}

// IsProvisional reports whether a transaction's second wrap is blank.
func IsProvisional(t *pb.Transaction) bool {
	return len(t.GetWraps()) == 2 && bytes.Equal(t.Wraps[1].DataKey, blankWrap[:])
}

// Key returns the object's key in a generation, if that is the active or the next one.
func (k *Keys) Key(generation proof.KeyGeneration) (_ ObjectKey, ok bool) {
	if generation == k.Active {
		return k.ActiveKey, true
	}
	return k.NextKey, generation == k.Next
}

// Rewrap replaces a transaction's wraps with those for these keys. First is the key that opens its first wrap.
func (k *Keys) Rewrap(t *pb.Transaction, object string, first ObjectKey) error {
	old := t.Wraps[0]
	dataKey, err := decrypt(nil, first, old.DataKey, label(nil, t, object, proof.KeyGeneration(old.Generation)))
	defer clear(dataKey)
	if err != nil {
		return errors.New("the key wrap does not open")
	}
	wrap := func(generation proof.KeyGeneration, under ObjectKey) *pb.Wrap {
		nonce := slices.Grow(make([]byte, chacha20poly1305.NonceSize), len(blankWrap))
		rand.Read(nonce)
		return &pb.Wrap{Generation: uint64(generation), DataKey: encrypt(nonce, under, dataKey, label(nil, t, object, generation))}
	}
	t.Wraps = []*pb.Wrap{wrap(k.Active, k.ActiveKey), wrap(k.Next, k.NextKey)}
	return nil
}
