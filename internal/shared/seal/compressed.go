package seal

import (
	"crypto/sha256"
	"errors"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/compression"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A compressed transaction has two forms with one binding. The compressed form is sent and stored. The plain form, whose
// ciphertext holds the contents as they are, is for readers that know no compression, and anyone with the key can make it
// from the other. The two ciphertexts share the data key, so their nonces differ, in the last bit. See journal/compression.md.

const (
	// minSaving is more than the fields that only a compressed transaction has.
	minSaving = 48
	// Smaller contents seldom save that much.
	minCompressed = 192
)

// IsCompressed reports whether a transaction, which may be nil, is in the compressed form.
func IsCompressed(t *pb.Transaction) bool { return t.GetPlainSize() != 0 }

// PlainSize is the size of the contents that a transaction claims to hold.
func PlainSize(t *pb.Transaction) int {
	if IsCompressed(t) {
		return t.UnpackedSize()
	}
	return len(t.GetCiphertext()) - Overhead
}

// Saved is the number of bytes by which compression has shortened the ciphertext of a transaction, which may be nil.
func Saved(t *pb.Transaction) int { return PlainSize(t) + Overhead - len(t.GetCiphertext()) }

// SealCompressed is Seal, but leaves the transaction in the compressed form if the shard takes that, and it is smaller.
func (k *Keys) SealCompressed(t *pb.Transaction, object string, contents []byte, all *Scratch) {
	k.seal(t, object, contents, all)
	defer clear(all.dataKey[:])
	if !k.TakesCompressed || len(contents) < minCompressed {
		return
	}
	const nonce = chacha20poly1305.NonceSize
	all.compressed = compression.Compress(appendOtherNonce(all.compressed[:0], t.Ciphertext), contents)
	if len(all.compressed)-nonce > len(contents)-minSaving {
		return
	}
	all.compressed = slices.Grow(all.compressed, chacha20poly1305.Overhead)
	all.plainHash = sha256.Sum256(t.Ciphertext)
	t.PlainSize, t.PlainHash = uint32(len(contents)), all.plainHash[:]
	t.Ciphertext = encrypt(all.compressed[:nonce], all.dataKey, all.compressed[nonce:], label(all.label[:0], t, object, 0))
}

// appendOtherNonce appends the nonce of a transaction's one form, given the ciphertext of the other.
func appendOtherNonce(dst, ciphertext []byte) []byte {
	dst = append(dst, ciphertext[:chacha20poly1305.NonceSize]...)
	dst[len(dst)-1] ^= 1
	return dst
}

// Check is Open for a caller that needs no contents, but must know that every reader will be able to open them, in either form.
// It returns its buffer for the next call.
func Check(buffer []byte, t *pb.Transaction, object string, generation proof.KeyGeneration, under ObjectKey, secret ObjectSecret) ([]byte, error) {
	if IsCompressed(t) {
		return plainCiphertext(buffer, t, object, generation, under, secret)
	}
	return Open(buffer[:0], t, object, generation, under, secret)
}

// PlainForm returns that of a compressed transaction.
func PlainForm(t *pb.Transaction, object string, generation proof.KeyGeneration, under ObjectKey, secret ObjectSecret) (*pb.Transaction, error) {
	ciphertext, err := plainCiphertext(nil, t, object, generation, under, secret)
	if err != nil {
		return nil, err
	}
	return &pb.Transaction{
		Id: t.Id, Attempt: t.Attempt, Digest: t.Digest, Change: proof.AppendBoundChange(nil, t), Expected: t.Expected,
		Writer: t.Writer, Replaces: t.Replaces, Wraps: t.Wraps, Ciphertext: ciphertext, Binding: t.Binding,
	}, nil
}

// plainCiphertext makes that of a compressed transaction's plain form, in the buffer if that has room.
func plainCiphertext(buffer []byte, t *pb.Transaction, object string, generation proof.KeyGeneration, under ObjectKey, secret ObjectSecret) ([]byte, error) {
	if len(t.Ciphertext) < Overhead {
		return nil, errContents
	}
	const nonce = chacha20poly1305.NonceSize
	var dataKey key
	defer clear(dataKey[:])
	opened, err := open(appendOtherNonce(buffer[:0], t.Ciphertext), &dataKey, t, object, generation, under, secret)
	if err != nil {
		return nil, err
	}
	opened = slices.Grow(opened, chacha20poly1305.Overhead+shortLabel)
	end := len(opened) + chacha20poly1305.Overhead
	ciphertext := encrypt(opened[:nonce], dataKey, opened[nonce:], label(opened[end:end], t, object, 0))
	if sha256.Sum256(ciphertext) != proof.HashOf(t.PlainHash) {
		return nil, errors.New("the plain form of the sealed contents does not have its hash")
	}
	return ciphertext, nil
}
