package seal_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var keys = seal.Keys{Secret: seal.ObjectSecret{1}, Active: 7, ActiveKey: seal.ObjectKey{7}, Next: 8, NextKey: seal.ObjectKey{8}}

func sealed(contents string) *pb.Transaction {
	t := &pb.Transaction{Id: bytes.Repeat([]byte{3}, 16)}
	keys.Seal(t, "a", []byte(contents), new(seal.Scratch))
	return t
}

func TestContentsOpenUnderTheActiveAndTheNextGeneration(t *testing.T) {
	for _, contents := range []string{"", "contents"} {
		tx := sealed(contents)
		must.Equal(t, string(must.Get(seal.Open([]byte("kept:"), tx, "a", 7, keys.ActiveKey, keys.Secret))), "kept:"+contents)
		must.Equal(t, string(must.Get(seal.Open(nil, tx, "a", 8, keys.NextKey, keys.Secret))), contents)
	}
}

func TestSealHoldsOnlyInItsPlace(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*pb.Transaction)
		cause  string
	}{
		"another ID":           {func(t *pb.Transaction) { t.Id[0]++ }, "wrap does not open"},
		"no wraps":             {func(t *pb.Transaction) { t.Wraps = nil }, "wrap does not open"},
		"the other wrap":       {func(t *pb.Transaction) { t.Wraps[0].DataKey = t.Wraps[1].DataKey }, "wrap does not open"},
		"another seal's wrap":  {func(t *pb.Transaction) { t.Wraps = sealed("x").Wraps }, "contents do not open"},
		"a changed ciphertext": {func(t *pb.Transaction) { t.Ciphertext[12]++ }, "contents do not open"},
		"another digest":       {func(t *pb.Transaction) { t.Digest = sealed("y").Digest }, "do not have the digest"},
	} {
		t.Run(name, func(t *testing.T) {
			tx := sealed("x")
			c.change(tx)
			_, err := seal.Open(nil, tx, "a", 7, keys.ActiveKey, keys.Secret)
			must.Fail(t, err, c.cause)
		})
	}
	_, err := seal.Open(nil, sealed("x"), "b", 7, keys.ActiveKey, keys.Secret)
	must.Fail(t, err, "wrap does not open")
}

// A restored client seals the same thing again. It must get the same digest, and never the same nonce.
func TestSealingAgainKeepsOnlyTheDigest(t *testing.T) {
	a, b := sealed("x"), sealed("x")
	must.Equal(t, string(a.Digest), string(b.Digest))
	if bytes.Equal(a.Ciphertext[:12], b.Ciphertext[:12]) || bytes.Equal(a.Wraps[0].DataKey[:12], b.Wraps[0].DataKey[:12]) {
		t.Error("a nonce was used twice")
	}
}

// Stored digests depend on these. They were computed with Python's hmac and hashlib.
func TestDigestVectors(t *testing.T) {
	salt := keys.Secret.Salt("a", proof.ID{2})
	must.Equal(t, hex.EncodeToString(salt[:]), "b3851fb5947f8cb84842065ed2838f9cb7e0d7dc869af0d0200a3b71461bf0c6")
	must.Equal(t, salt.Digest([]byte("x")).String(), "b50c889a13ed6ba243a5ff11f66294d0e857266ec30e836156e7a96e6bea83d7")
	must.Equal(t, salt.ChangeDigest([]byte("x")).String(), "557eedbc9d24ea7c07220a467c299d7867dae7bbc47f23a5efaf612c2bd8fea8")
}

func TestRootKeys(t *testing.T) {
	old, current := seal.NewRootKey(), seal.NewRootKey()
	wrapped := seal.RootKeys{old}.NewWrapped(3)
	key := must.Get(seal.RootKeys{current, old}.Unwrap(3, wrapped))
	other := must.Get(seal.RootKeys{old}.Unwrap(3, seal.RootKeys{old}.NewWrapped(3)))
	if a := key.ObjectKey("a"); a == key.ObjectKey("b") || a == other.ObjectKey("a") || a == seal.ObjectKey(key.ObjectSecret("a")) {
		t.Error("two objects, generations or purposes share a key")
	}
	_, err := seal.RootKeys{current}.Unwrap(3, wrapped)
	must.Fail(t, err, "key generation 3")
	_, err = seal.RootKeys{old}.Unwrap(4, wrapped)
	must.Fail(t, err, "key generation 4")
}
