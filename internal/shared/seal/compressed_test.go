package seal_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var text = strings.Repeat("mtu = 9000\n", 100)

func compressed(contents string) *pb.Transaction {
	t, k := &pb.Transaction{Id: bytes.Repeat([]byte{3}, 16)}, keys
	k.TakesCompressed = true
	k.SealCompressed(t, "a", []byte(contents), new(seal.Scratch))
	return t
}

func binding(t *pb.Transaction) proof.Hash { return proof.Binding(pki.ClusterID{1}, "a", t) }

func TestOnlyContentsThatShrinkAreCompressedAndOnlyIfTheKeysAllow(t *testing.T) {
	random := make([]byte, 1024)
	rand.Read(random)
	for contents, want := range map[string]bool{"": false, text[:100]: false, string(random): false, text: true} {
		tx := compressed(contents)
		must.Equal(t, seal.IsCompressed(tx), want)
		must.Equal(t, seal.PlainSize(tx), len(contents))
		must.Equal(t, string(tx.Digest), string(sealed(contents).Digest))
		must.Equal(t, string(must.Get(seal.Open([]byte("kept:"), tx, "a", 7, keys.ActiveKey, keys.Secret))), "kept:"+contents)
	}
	tx := compressed(text)
	keys.SealCompressed(tx, "a", []byte(text), new(seal.Scratch))
	must.Equal(t, seal.IsCompressed(tx), false)
}

func TestBothFormsHaveOneBindingAndTwoNonces(t *testing.T) {
	tx := compressed(text)
	plain := must.Get(seal.PlainForm(tx, "a", 8, keys.NextKey, keys.Secret))
	must.Equal(t, seal.IsCompressed(plain), false)
	must.Equal(t, binding(plain), binding(tx))
	must.Equal(t, bytes.Equal(plain.Ciphertext[:12], tx.Ciphertext[:12]), false)
	must.Equal(t, string(must.Get(seal.Open(nil, plain, "a", 7, keys.ActiveKey, keys.Secret))), text)
}

func TestEachPartOfTheCompressedFormIsBoundAndChecked(t *testing.T) {
	for cause, change := range map[string]func(*pb.Transaction){
		"do not open":            func(t *pb.Transaction) { t.Ciphertext[20]++ },
		"contents do not open":   func(t *pb.Transaction) { t.Ciphertext = nil },
		"do not unpack":          func(t *pb.Transaction) { t.PlainSize-- },
		"over the limit":         func(t *pb.Transaction) { t.PlainSize = 1 << 31 },
		"does not have its hash": func(t *pb.Transaction) { t.PlainHash[0]++ },
		"do not have the digest": func(t *pb.Transaction) { t.Digest = proof.DeletionDigest[:] },
	} {
		tx := compressed(text)
		before := binding(tx)
		change(tx)
		must.Equal(t, binding(tx) == before, false)
		_, err := seal.Check(nil, tx, "a", 7, keys.ActiveKey, keys.Secret)
		must.Fail(t, err, cause)
	}
}

func BenchmarkCompression(b *testing.B) {
	random, k := make([]byte, 1024), keys
	rand.Read(random)
	var lines []byte
	for i := 0; len(lines) < 1024; i += 6 {
		lines = fmt.Appendf(lines, "peer %x via 10.%d.%d.1\n", random[i:i+4], random[i+4], random[i+5])
	}
	for _, kind := range []string{"random", "text"} {
		contents := map[string][]byte{"random": random, "text": lines[:1024]}[kind]
		for _, k.TakesCompressed = range []bool{false, true} {
			tx, scratch, buffer := &pb.Transaction{Id: make([]byte, 16)}, new(seal.Scratch), []byte{}
			k.SealCompressed(tx, "a", contents, scratch)
			b.Run(fmt.Sprint("seal/", kind, "/", k.TakesCompressed), func(b *testing.B) {
				for b.Loop() {
					k.SealCompressed(tx, "a", contents, scratch)
				}
				b.ReportMetric(float64(tx.SizeVT()), "bytes")
			})
			b.Run(fmt.Sprint("admit/", kind, "/", k.TakesCompressed), func(b *testing.B) {
				for b.Loop() {
					binding(tx)
					buffer = must.Get(seal.Check(buffer, tx, "a", 7, k.ActiveKey, k.Secret))
				}
			})
		}
	}
}
