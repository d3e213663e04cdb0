// Package seal encrypts contents and digests them, and holds the keys for both.
// All encryption is ChaCha20-Poly1305 with a random nonce, which goes before the ciphertext.
// Nearly every key is used once, and unlike AES-GCM it has no tables to set up.
package seal

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/compression"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Sizes, in bytes.
const (
	KeySize = 32
	// Overhead is what encryption adds: the nonce and the tag.
	Overhead = chacha20poly1305.NonceSize + chacha20poly1305.Overhead
)

type key = [KeySize]byte

// ObjectKey wraps the data keys of one object in one generation.
type ObjectKey key

// ObjectSecret salts the digests of one object. It never rotates.
type ObjectSecret key

// Salt hides the contents of one transaction behind their digest.
type Salt key

var salts = newMACs([]byte("ledgerlock/1/salt"))

// Salt returns the salt for an ID. It is HKDF-Extract (RFC 5869), whose HMAC has a fixed key and so is set up only once.
func (s ObjectSecret) Salt(object string, id proof.ID) Salt {
	return salts.of(s[:], id[:], object)
}

// Digest stands for contents.
func (s Salt) Digest(contents []byte) proof.Hash {
	return s.hash("ledgerlock/1/contents\x00", contents)
}

// ChangeDigest stands for a caller's description of an Update.
func (s Salt) ChangeDigest(change []byte) proof.Hash {
	return s.hash("ledgerlock/1/change\x00", change)
}

func (s Salt) hash(domain string, data []byte) (sum proof.Hash) {
	h := sha256.New()
	h.Write(append(append(make([]byte, 0, 64), domain...), s[:]...))
	h.Write(data)
	h.Sum(sum[:0])
	return sum
}

// Keys are what a client needs to seal for one object.
type Keys struct {
	Secret             ObjectSecret
	Active, Next       proof.KeyGeneration
	ActiveKey, NextKey ObjectKey
	// TakesCompressed says that the shard which gave these keys admits compressed transactions.
	TakesCompressed bool
}

// KeysOf converts a message.
func KeysOf(m *pb.Keys) (Keys, error) {
	if len(m.GetSecret()) != KeySize || len(m.ActiveKey) != KeySize || len(m.NextKey) != KeySize {
		return Keys{}, errors.New("malformed keys")
	}
	return Keys{
		ObjectSecret(m.Secret), proof.KeyGeneration(m.Active), proof.KeyGeneration(m.Next),
		ObjectKey(m.ActiveKey), ObjectKey(m.NextKey), m.TakesCompressed,
	}, nil
}

// Scratch holds what Seal makes, until its next use.
type Scratch struct {
	digest     proof.Hash
	dataKey    key
	sealed     [2][KeySize + Overhead]byte
	wraps      [2]pb.Wrap
	list       [2]*pb.Wrap
	label      [shortLabel]byte
	ciphertext []byte
	compressed []byte
	plainHash  proof.Hash
}

// Seal fills in the digest, ciphertext and wraps of a transaction that has its ID. The contents are
// encrypted once, under a random data key, which is wrapped for the active and the next generation.
func (k *Keys) Seal(t *pb.Transaction, object string, contents []byte, all *Scratch) {
	k.seal(t, object, contents, all)
	clear(all.dataKey[:])
}

// seal leaves the data key in the scratch space.
func (k *Keys) seal(t *pb.Transaction, object string, contents []byte, all *Scratch) {
	const nonce = chacha20poly1305.NonceSize
	var random [KeySize + 3*nonce]byte
	rand.Read(random[:])
	all.dataKey, all.digest = key(random[3*nonce:]), k.Secret.Salt(object, proof.ID(t.Id)).Digest(contents)
	wrap := func(i int, generation proof.KeyGeneration, under ObjectKey) {
		sealed := append(all.sealed[i][:0], random[i*nonce:][:nonce]...)
		all.wraps[i].Generation, all.list[i] = uint64(generation), &all.wraps[i]
		all.wraps[i].DataKey = encrypt(sealed, under, all.dataKey[:], label(all.label[:0], t, object, generation))
	}
	wrap(0, k.Active, k.ActiveKey)
	if wrap(1, k.Next, k.NextKey); k.NextKey == (ObjectKey{}) {
		clear(all.wraps[1].DataKey) // See Rotated.
	}
	sealed := append(slices.Grow(all.ciphertext[:0], len(contents)+Overhead), random[2*nonce:][:nonce]...)
	all.ciphertext = encrypt(sealed, all.dataKey, contents, label(all.label[:0], t, object, 0))
	t.Digest, t.Wraps, t.Ciphertext = all.digest[:], all.list[:], all.ciphertext
	t.PlainSize, t.PlainHash = 0, nil
}

// SealDeletion is Seal for a transaction that deletes its object. It seals empty contents, so the rules for keys hold for it too.
func (k *Keys) SealDeletion(t *pb.Transaction, object string, all *Scratch) {
	k.Seal(t, object, nil, all)
	all.digest = proof.DeletionDigest
}

// IsDeletion reports whether a transaction, which may be nil, deletes its object.
func IsDeletion(t *pb.Transaction) bool { return proof.HashOf(t.GetDigest()) == proof.DeletionDigest }

// WrapFor returns the transaction's wrap for a generation, or nil.
func WrapFor(t *pb.Transaction, generation proof.KeyGeneration) *pb.Wrap {
	for _, w := range t.GetWraps() {
		if w.Generation == uint64(generation) {
			return w
		}
	}
	return nil
}

// Open appends a transaction's contents to dst, if the generation's wrap opens them and they have the digest.
func Open(dst []byte, t *pb.Transaction, object string, generation proof.KeyGeneration, under ObjectKey, secret ObjectSecret) ([]byte, error) {
	var dataKey key
	defer clear(dataKey[:])
	return open(dst, &dataKey, t, object, generation, under, secret)
}

var errContents = errors.New("the sealed contents do not open")

// open is Open that also sets the data key.
func open(dst []byte, dataKey *key, t *pb.Transaction, object string, generation proof.KeyGeneration, under ObjectKey, secret ObjectSecret) ([]byte, error) {
	unpacked := t.UnpackedSize()
	if unpacked > proof.MaxContents {
		return nil, errors.New("the compressed contents are over the limit")
	}
	// After dst come any contents that are unpacked, what is decrypted, the data key and the label.
	frameAt := len(dst) + unpacked + compression.Slack
	keyAt := frameAt + len(t.GetCiphertext())
	dst = slices.Grow(dst, keyAt-len(dst)+KeySize+shortLabel)
	room := dst[keyAt:cap(dst)]
	unwrapped, err := decrypt(room[:0:KeySize], under, WrapFor(t, generation).GetDataKey(), label(room[KeySize:KeySize], t, object, generation))
	defer clear(unwrapped)
	if err != nil || len(unwrapped) != KeySize || len(t.Id) != len(proof.ID{}) {
		return nil, errors.New("the key wrap does not open")
	}
	*dataKey = key(unwrapped)
	into := dst
	if IsCompressed(t) {
		into = dst[frameAt:frameAt]
	}
	opened, err := decrypt(into, *dataKey, t.Ciphertext, label(room[KeySize:KeySize], t, object, 0))
	if err != nil {
		return nil, errContents
	}
	if IsCompressed(t) {
		if opened, err = compression.Decompress(dst, opened, unpacked); err != nil {
			return nil, fmt.Errorf("the compressed contents do not unpack: %w", err)
		}
	}
	if len(opened) == len(dst) && IsDeletion(t) {
		return opened, nil
	}
	if secret.Salt(object, proof.ID(t.Id)).Digest(opened[len(dst):]) != proof.HashOf(t.Digest) {
		return nil, errors.New("the sealed contents do not have the digest")
	}
	return opened, nil
}

// shortLabel holds the label of most objects.
const shortLabel = 96

// label appends the additional data that ties a ciphertext to its place. The contents have generation 0.
func label(b []byte, t *pb.Transaction, object string, generation proof.KeyGeneration) []byte {
	return append(append(binary.BigEndian.AppendUint64(b, uint64(generation)), t.GetId()...), object...)
}

func newNonce() []byte {
	nonce := make([]byte, chacha20poly1305.NonceSize)
	rand.Read(nonce)
	return nonce
}

// encrypt appends the ciphertext to its nonce.
func encrypt(nonce []byte, k key, plaintext, label []byte) []byte {
	return aead(k).Seal(nonce, nonce, plaintext, label)
}

// decrypt appends the plaintext to dst.
func decrypt(dst []byte, k key, ciphertext, label []byte) ([]byte, error) {
	if len(ciphertext) < Overhead {
		return nil, errors.New("the ciphertext is cut short")
	}
	return aead(k).Open(dst, ciphertext[:chacha20poly1305.NonceSize], ciphertext[chacha20poly1305.NonceSize:], label)
}

func aead(k key) cipher.AEAD {
	c, err := chacha20poly1305.New(k[:])
	if err != nil {
		panic(err) // Only the key's length can be wrong.
	}
	return c
}

// macs are HMAC-SHA-256 under one key. One costs more to set up than to use, so they are reused.
type macs struct{ pool sync.Pool }

type mac struct {
	hash.Hash
	scratch [128]byte
}

func newMACs(k []byte) *macs {
	return &macs{sync.Pool{New: func() any { return &mac{Hash: hmac.New(sha256.New, k)} }}}
}

// of authenticates two fields of fixed length, and an object's name.
func (m *macs) of(first, second []byte, object string) key {
	h := m.pool.Get().(*mac)
	defer m.pool.Put(h)
	h.Reset()
	h.Write(append(append(append(h.scratch[:0], first...), second...), object...))
	return key(h.Sum(h.scratch[:0]))
}
