package proof

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Verifier checks the proofs of one cluster. It reads no clock, and is safe for concurrent use.
type Verifier struct {
	ca       *pki.CA
	forFiles bool     // It takes no proof of a node that the CA has disowned.
	signers  sync.Map // These are keyed by SignerID, and hold only what Learn was given.
	// visitors remembers the last few certificates that came inside exported proofs. Anyone can make
	// those, and can spell one good certificate in endless ways, so they never join the signers.
	visitors [16]atomic.Pointer[signer]
	// recent remembers good signatures, since many statements share one. A slot is locked while
	// its signature is checked, so that the others wait for the answer.
	recent []recentSignature
}

type recentSignature struct {
	sync.Mutex
	signature signature
}

type signer struct {
	certificate []byte
	name        string
	key         ed25519.PublicKey
	ca          *pki.CA // It counts for as long as this is the current one.
}

type signature struct {
	signer *signer
	leaves uint32
	root   tlog.Hash
	bytes  [ed25519.SignatureSize]byte
}

// NewVerifier returns a verifier that knows no signer yet.
func NewVerifier(ca *pki.CA) *Verifier {
	return &Verifier{ca: ca, recent: make([]recentSignature, 256)}
}

// ErrDisowned is for a sound proof that shows nothing, since its signer's key may have been stolen.
var ErrDisowned = errors.New("its signer has been removed, and a thief may have its key")

// NewFileVerifier returns a verifier for proofs that may come from anyone. A client's own have come from a node that it trusted then.
func NewFileVerifier(ca *pki.CA) *Verifier {
	v := NewVerifier(ca)
	v.forFiles = true
	return v
}

// NewSmallVerifier returns a verifier that remembers only one signature, for a process that has thousands of them.
func NewSmallVerifier(ca *pki.CA) *Verifier {
	return &Verifier{ca: ca, recent: make([]recentSignature, 1)}
}

// Learn accepts a signing certificate, in DER, if the CA issued it for that purpose.
// It keeps the certificate for good, so it is only for those that a node has sent.
func (v *Verifier) Learn(certificate []byte) error {
	id := SignerID(certificate)
	if known, ok := v.signers.Load(id); ok && v.stands(known.(*signer), certificate) {
		return nil
	}
	s, err := v.parseSigner(certificate)
	if err == nil {
		v.signers.Store(id, s)
	}
	return err
}

// stands reports whether a signer has a certificate, and was checked against the current CA.
func (v *Verifier) stands(s *signer, certificate []byte) bool {
	return s != nil && s.ca == v.ca.Current() && bytes.Equal(s.certificate, certificate)
}

func (v *Verifier) parseSigner(certificate []byte) (*signer, error) {
	ca := v.ca.Current()
	cert, err := x509.ParseCertificate(bytes.Clone(certificate))
	if err != nil {
		return nil, fmt.Errorf("the signing certificate: %w", err)
	}
	holder, err := ca.Check(cert)
	if err != nil {
		return nil, err
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || holder.Role != pki.Signer {
		return nil, fmt.Errorf("%s may not sign statements", holder)
	}
	return &signer{cert.Raw, holder.Name, key, ca}, nil
}

// Certificate returns a certificate that was learned, or nil.
func (v *Verifier) Certificate(id uint64) []byte {
	if s, ok := v.signers.Load(id); ok {
		return s.(*signer).certificate
	}
	return nil
}

// Verify returns the statement that a proof attests. The caller checks that it is the one it asked about.
func (v *Verifier) Verify(p *pb.Proof) (Statement, error) {
	known, ok := v.signers.Load(p.GetSigner())
	if !ok {
		return Statement{}, errors.New("the proof's signer is unknown")
	}
	if by := known.(*signer); by.ca == v.ca.Current() {
		return v.verify(p, by)
	} else if err := v.Learn(by.certificate); err != nil {
		return Statement{}, err
	}
	return v.Verify(p)
}

func (v *Verifier) verify(p *pb.Proof, by *signer) (Statement, error) {
	if len(p.Root) != tlog.HashSize || len(p.Signature) != ed25519.SignatureSize || len(p.Path)%tlog.HashSize != 0 {
		return Statement{}, errors.New("malformed proof")
	}
	path := make(tlog.RecordProof, 0, 10)
	for hash := range slices.Chunk(p.Path, tlog.HashSize) {
		path = append(path, tlog.Hash(hash))
	}
	if tlog.CheckRecord(path, int64(p.Leaves), tlog.Hash(p.Root), int64(p.Leaf), leafHash(p.Statement)) != nil {
		return Statement{}, errors.New("the statement is not under the proof's root")
	}
	if !v.check(signature{by, p.Leaves, tlog.Hash(p.Root), [ed25519.SignatureSize]byte(p.Signature)}) {
		return Statement{}, errors.New("the proof's signature is wrong")
	}
	if v.forFiles && slices.Contains(v.ca.Disowned, by.name) {
		return Statement{}, fmt.Errorf("the proof is from %s: %w", by.name, ErrDisowned)
	}
	return Parse(p.Statement, v.ca.Cluster)
}

func (v *Verifier) check(s signature) bool {
	slot := &v.recent[int(s.root[0])%len(v.recent)]
	slot.Lock()
	defer slot.Unlock()
	if slot.signature != s && !ed25519.Verify(s.signer.key, signed(s.leaves, s.root), s.bytes[:]) {
		return false
	}
	slot.signature = s
	return true
}

// Export returns a verified proof in the form that stands alone. The salt may be nil.
func (v *Verifier) Export(p *pb.Proof, salt []byte) *pb.Proof {
	exported := p.CloneVT()
	if learned := v.Certificate(p.Signer); learned != nil { // Otherwise the proof was verified by its own certificate.
		exported.Certificate = learned
	}
	exported.Salt, exported.Format = salt, Format
	return exported
}

// VerifyExported is Verify for a proof made by Export.
func (v *Verifier) VerifyExported(p *pb.Proof) (Statement, error) {
	if p.GetFormat() != Format {
		return Statement{}, formatError(p.GetFormat())
	}
	if len(p.Certificate) == 0 || SignerID(p.Certificate) != p.Signer {
		return Statement{}, errors.New("the proof lacks its signer's certificate")
	}
	slot := &v.visitors[p.Signer%uint64(len(v.visitors))]
	by := slot.Load()
	if !v.stands(by, p.Certificate) {
		var err error
		if by, err = v.parseSigner(p.Certificate); err != nil {
			return Statement{}, err
		}
		slot.Store(by)
	}
	return v.verify(p, by)
}

// SignedUnderFormer reports whether a proof is sound, and its certificate is a signer's from the CA that was replaced last.
// That CA's key may be a thief's, so such a proof must change nothing.
func (v *Verifier) SignedUnderFormer(p *pb.Proof, cert *x509.Certificate) bool {
	holder, err := pki.IdentityOf(cert)
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if isSigner := err == nil && ok && holder.Role == pki.Signer; !isSigner || !v.ca.Current().FormerIssued(cert) {
		return false
	}
	_, err = v.verify(p, &signer{key: key})
	return err == nil
}

// CA is the one whose signers it accepts.
func (v *Verifier) CA() *pki.CA { return v.ca }
