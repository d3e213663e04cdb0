package proof

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Binding is one hash over all of a transaction. It covers the ciphertext and the wraps by their
// hashes, so it comes out the same after the authority has dropped a wrap, and for both forms of a compressed transaction.
func Binding(cluster pki.ClusterID, object string, t *pb.Transaction) Hash {
	b := append(append(make([]byte, 0, 512), "ledgerlock/1/binding\x00"...), cluster[:]...)
	b = appendField(b, object)
	b = appendField(b, t.Id)
	b = binary.BigEndian.AppendUint32(b, t.Attempt)
	b = appendField(b, t.Digest)
	b = appendField(b, AppendBoundChange(make([]byte, 0, 2*sha256.Size+4), t))
	b = binary.BigEndian.AppendUint64(b, t.Expected.GetVersion())
	b = appendField(b, t.Expected.GetHash())
	b = appendWriter(b, t.Writer)
	b = appendWriter(b, t.Replaces)
	b = append(b, byte(len(t.Wraps)))
	for _, w := range t.Wraps {
		hash := WrapHash(w)
		b = append(binary.BigEndian.AppendUint64(b, w.Generation), hash[:]...)
	}
	ciphertext := HashOf(t.PlainHash)
	if t.PlainSize == 0 {
		ciphertext = sha256.Sum256(t.Ciphertext)
	}
	return sha256.Sum256(append(b, ciphertext[:]...))
}

// AppendBoundChange appends what a binding has in the place of the change. For a compressed transaction, that also covers
// the compressed form. The plain form carries these bytes as its change, so a reader that knows no compression hashes them too.
func AppendBoundChange(b []byte, t *pb.Transaction) []byte {
	if b = append(b, t.Change...); t.PlainSize == 0 {
		return b
	}
	compressed := sha256.Sum256(t.Ciphertext)
	return append(binary.BigEndian.AppendUint32(b, t.PlainSize), compressed[:]...)
}

// WrapHash is what stands for a wrap in a binding.
func WrapHash(w *pb.Wrap) Hash {
	if len(w.DataKey) == 0 {
		return HashOf(w.Hash)
	}
	return sha256.Sum256(w.DataKey)
}

func appendField[T string | []byte](b []byte, field T) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(field))), field...)
}

func appendWriter(b []byte, w *pb.Writer) []byte {
	if w == nil {
		return append(b, 0)
	}
	b = binary.BigEndian.AppendUint32(append(b, 1), w.Epoch)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, w.Number), w.Nonce)
}
