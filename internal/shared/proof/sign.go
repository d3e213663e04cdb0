package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// SignerID is how proofs refer to a signing certificate, given in DER.
func SignerID(certificate []byte) uint64 {
	sum := sha256.Sum256(certificate)
	return binary.BigEndian.Uint64(sum[:])
}

// signed is the message that a node signs for a tree.
func signed(leaves uint32, root tlog.Hash) []byte {
	return append(binary.BigEndian.AppendUint32([]byte("ledgerlock/1/root\x00"), leaves), root[:]...)
}

// leafHash is tlog.RecordHash, without its allocations.
func leafHash(statement []byte) tlog.Hash {
	return sha256.Sum256(append(append(make([]byte, 0, 320), 0), statement...))
}

// Attest completes proofs that hold only their statements, with one signature for them all.
func Attest(signer *pki.Credentials, proofs []*pb.Proof) { new(Attester).Attest(signer, proofs) }

// Attester is Attest with memory that is reused. The zero value is ready.
type Attester struct {
	level  []tlog.Hash
	paths  []byte
	signer *pki.Credentials
	id     uint64 // This is the signer's ID.
}

// Reset reuses the memory of the proofs' paths so far.
func (a *Attester) Reset() { a.paths = a.paths[:0] }

// Attest completes proofs, whose paths are valid until Reset.
func (a *Attester) Attest(signer *pki.Credentials, proofs []*pb.Proof) {
	n, depth := len(proofs), bits.Len(uint(len(proofs)-1))
	if a.signer != signer {
		a.signer, a.id = signer, SignerID(signer.Certificate.Raw)
	}
	a.level, a.paths = slices.Grow(a.level[:0], n), slices.Grow(a.paths, n*depth*tlog.HashSize)
	level := a.level[:n]
	for i, p := range proofs {
		level[i] = leafHash(p.Statement)
		start, end := len(a.paths), len(a.paths)+depth*tlog.HashSize
		p.Path, a.paths = a.paths[start:start:end], a.paths[:end]
	}
	// Pairing neighbours, and carrying an odd last hash up, gives the tree of RFC 6962.
	for height := range depth {
		for i, p := range proofs {
			if sibling := i>>height ^ 1; sibling < len(level) {
				p.Path = append(p.Path, level[sibling][:]...)
			}
		}
		for i := 0; i < len(level); i += 2 {
			if level[i/2] = level[i]; i+1 < len(level) {
				level[i/2] = tlog.NodeHash(level[i], level[i+1])
			}
		}
		level = level[:(len(level)+1)/2]
	}
	root := level[0]
	signature := ed25519.Sign(signer.Key.(ed25519.PrivateKey), signed(uint32(n), root)) // A machine has no other kind of key.
	for i, p := range proofs {
		p.Leaf, p.Leaves, p.Root, p.Signature, p.Signer = uint32(i), uint32(n), root[:], signature, a.id
	}
}
