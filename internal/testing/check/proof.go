package check

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Proofs verifies one cluster's exported proofs. It is a second implementation of the proof format,
// so a mistake that the server and the library share doesn't pass. It is safe for concurrent use.
type Proofs struct {
	ca      *x509.Certificate
	mu      sync.Mutex
	signers map[string]ed25519.PublicKey // by certificate
	good    map[[sha256.Size]byte]bool   // recent signatures, each hashed with its key and message
}

// NewProofs returns a verifier for a cluster's CA.
func NewProofs(ca *x509.Certificate) *Proofs {
	return &Proofs{ca: ca, signers: map[string]ed25519.PublicKey{}, good: map[[sha256.Size]byte]bool{}}
}

// attested is a verified statement.
type attested struct {
	Statement
	object, author string
	id             [16]byte
	digest, change [sha256.Size]byte
	salt           []byte
}

func hashOf(parts ...[]byte) [sha256.Size]byte { return sha256.Sum256(slices.Concat(parts...)) }

// hasContents reports whether the statement is about these contents.
func (a *attested) hasContents(contents []byte) bool {
	if bytes.Equal(contents, Deletion) {
		return a.digest == deletionDigest
	}
	return a.digest == hashOf([]byte("ledgerlock/1/contents\x00"), a.salt, contents)
}

// hasChange reports whether the statement is about an Update with this description.
func (a *attested) hasChange(change []byte) bool {
	return a.change == hashOf([]byte("ledgerlock/1/change\x00"), a.salt, change)
}

func (p *Proofs) verify(exported []byte) (*attested, error) {
	var m pb.Proof
	if err := m.UnmarshalVT(exported); err != nil {
		return nil, err
	}
	key, err := p.signer(m.Certificate)
	if err != nil {
		return nil, err
	}
	root, ok := climb(m.Statement, m.Leaf, m.Leaves, m.Path)
	if !ok || !p.signed(key, append(binary.BigEndian.AppendUint32([]byte("ledgerlock/1/root\x00"), m.Leaves), root[:]...), m.Signature) {
		return nil, errors.New("the statement is not under a signed root")
	}
	a, err := p.decode(m.Statement)
	if err == nil {
		a.salt = m.Salt
	}
	return a, err
}

func (p *Proofs) signer(der []byte) (ed25519.PublicKey, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if key, ok := p.signers[string(der)]; ok {
		return key, nil
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || cert.CheckSignatureFrom(p.ca) != nil || len(cert.URIs) != 1 || cert.URIs[0].Host != "signer" {
		return nil, errors.New("the CA did not certify the signer")
	}
	p.signers[string(der)] = key
	return key, nil
}

func (p *Proofs) signed(key ed25519.PublicKey, message, signature []byte) bool {
	seen := hashOf(key, message, signature)
	p.mu.Lock()
	good := p.good[seen]
	p.mu.Unlock()
	if good || !ed25519.Verify(key, message, signature) {
		return good
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.good) >= 1<<14 {
		clear(p.good)
	}
	p.good[seen] = true
	return true
}

// climb computes a Merkle root from a leaf and its path, as RFC 9162 section 2.1.3.2 does.
func climb(statement []byte, leaf, leaves uint32, path []byte) (root [sha256.Size]byte, ok bool) {
	if leaf >= leaves || len(path)%sha256.Size != 0 {
		return root, false
	}
	root, last := hashOf([]byte{0}, statement), leaves-1
	for sibling := range slices.Chunk(path, sha256.Size) {
		if last == 0 {
			return root, false
		}
		if leaf&1 == 0 && leaf != last {
			root = hashOf([]byte{1}, root[:], sibling)
		} else {
			root = hashOf([]byte{1}, sibling, root[:])
			for leaf&1 == 0 && leaf != 0 {
				leaf, last = leaf>>1, last>>1
			}
		}
		leaf, last = leaf>>1, last>>1
	}
	return root, last == 0
}

// decode reads a statement of format 1.
func (p *Proofs) decode(encoded []byte) (*attested, error) {
	r := cursor{rest: encoded}
	if format := r.bytes(1)[0]; format != 1 {
		return nil, fmt.Errorf("the statement has format %d", format)
	}
	if hex.EncodeToString(r.bytes(16)) != p.ca.Subject.SerialNumber {
		return nil, errors.New("the statement is from another cluster")
	}
	header := r.bytes(3)
	a := &attested{id: [16]byte(r.bytes(16))}
	a.Kind, a.Reason, a.Sum = Kind(header[0]), Reason(header[1]), Fingerprint(encoded)
	var binding, head [sha256.Size]byte
	for bit, h := range []*[sha256.Size]byte{&binding, &a.digest, &a.change, &head} {
		if header[2]>>bit&1 == 1 {
			copy(h[:], r.bytes(len(h)))
		}
	}
	r.bytes(8) // the writer's nonce
	r.number() // the attempt
	a.Version = r.number()
	writersEpoch := r.number()
	a.Writer, a.Key, a.Shard = r.number(), r.number(), uint32(r.number())
	a.Epoch, a.Index = r.number(), r.number()
	r.number() // the time
	if a.Kind == authorship {
		a.author = string(r.bytes(int(min(r.number(), 1<<10))))
	}
	a.object = string(r.rest)
	if r.short {
		return nil, errors.New("the statement is cut short")
	}
	if a.Kind == Receipt && writersEpoch != a.Epoch {
		return nil, errors.New("the receipt's writer is of another epoch")
	}
	if a.Kind == Receipt {
		numbers := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a.Version), a.Key)
		a.Previous = cut(head[:])
		head = hashOf([]byte("ledgerlock/1/version\x00"), head[:], numbers, a.id[:], binding[:], a.digest[:])
	}
	a.Hash = cut(head[:])
	return a, nil
}
