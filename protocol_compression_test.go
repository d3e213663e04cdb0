package ledgerlock

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// compressedSealing makes both forms of a transaction as the document says, and requires that the code agrees.
// The frame is fixed, since another version of the compressor may make another.
func (v vectors) compressedSealing(id ID) fields {
	contents, zstdFrame := strings.Repeat(vectorContents, 30), must.Get(hex.DecodeString("28b52ffd604a00950000586d7475203d20393030300a01003c568b17"))
	t := &pb.Transaction{Id: id[:], Attempt: 1, Expected: new(pb.Head), Writer: &pb.Writer{Number: 1}, Replaces: new(pb.Writer)}
	v.sealing("", t, contents, "")
	plainHash, nonce := sha256.Sum256(t.Ciphertext), slices.Clone(t.Ciphertext[:12])
	nonce[11] ^= 1
	t.PlainSize, t.PlainHash = uint32(len(contents)), plainHash[:]
	t.Ciphertext = must.Get(chacha20poly1305.New(counting(0x80, 32))).Seal(nonce, nonce, zstdFrame, slices.Concat(u64(0), t.Id, []byte(vectorObject)))

	plain := must.Get(seal.PlainForm(t, vectorObject, v.keys.Active, v.keys.ActiveKey, v.keys.Secret))
	compressedHash := sha256.Sum256(t.Ciphertext)
	must.Equal(v, hexOf(plain.Change), hexOf(u32(t.PlainSize), compressedHash[:]))
	must.Equal(v, proof.Binding(v.cluster, vectorObject, plain), proof.Binding(v.cluster, vectorObject, t))
	return fields{
		"contents": hexOf([]byte(contents)), "zstd_frame": hexOf(zstdFrame), "binding": proof.Binding(v.cluster, vectorObject, t),
		"compressed_form": hexOf(must.Get(t.MarshalVT())), "plain_form": hexOf(must.Get(plain.MarshalVT())),
	}
}

// difference makes one from the first sealing's version as the document says, and requires that the code opens it.
func (v vectors) difference(base proof.Statement, id ID) fields {
	const contents = "mtu = 1500\n"
	next := base
	next.ID, next.Digest, next.Previous, next.Head.Version = id, v.keys.Secret.Salt(vectorObject, id).Digest([]byte(contents)), base.Head.Hash, 2
	next.Head.Hash = next.Link()
	patch, nonce := []byte("\x06\x02\x03"+"\x28\xb5\x2f\xfd\x20\x02\x11\x00\x00"+"15"), counting(0xa0, 12)
	label := slices.Concat([]byte("ledgerlock/1/difference\x00"), base.Head.Hash[:], next.Head.Hash[:])
	sealed := must.Get(chacha20poly1305.New(v.keys.ActiveKey[:])).Seal(nonce, nonce, patch, label)
	reader := seal.Base{Head: base.Head, Contents: []byte(vectorContents)}
	must.Equal(v, string(must.Get(reader.OpenDifference(&next, sealed, v.keys.ActiveKey, v.keys.Secret))), contents)
	return fields{
		"base_hash": base.Head.Hash, "receipt": hexOf(next.Encode(v.cluster)), "key": hexOf(v.keys.ActiveKey[:]),
		"patch": hexOf(patch), "difference": hexOf(sealed), "contents": hexOf([]byte(contents)),
	}
}
