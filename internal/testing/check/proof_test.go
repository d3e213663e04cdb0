package check

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// attest has the product's encoder prove n receipts under one root.
func attest(issuer *pki.Issuer, role pki.Role, n int) (statements []proof.Statement, proofs []*pb.Proof) {
	signer := must(issuer.Issue(pki.Identity{Role: role, Name: "node-1"}, time.Now()))
	salt := seal.Salt{1}
	for i := range n {
		s := proof.Statement{
			Kind: proof.Receipt, Object: "o", ID: id(byte(i)), Attempt: 2, Binding: proof.Hash{3}, Digest: salt.Digest([]byte("contents")),
			Head: proof.Head{Version: 300}, Previous: proof.Hash{4}, Fence: proof.Writer{Epoch: 5, Number: 6, Nonce: 7},
			KeyGeneration: 8, Shard: 9, Epoch: 5, Index: 10, TimeMillis: 11,
		}
		statements = append(statements, s)
		proofs = append(proofs, &pb.Proof{Statement: s.Encode(issuer.CA.Cluster), Certificate: signer.Certificate.Raw, Salt: salt[:]})
	}
	proof.Attest(signer, proofs)
	return statements, proofs
}

func TestProofsAgreeWithTheProduct(t *testing.T) {
	issuer := must(pki.NewIssuer(time.Now()))
	verifier := NewProofs(issuer.CA.Certificate)
	for n := 1; n < 20; n++ {
		statements, proofs := attest(issuer, pki.Signer, n)
		for i, p := range proofs {
			hash := statements[i].Link()
			want := Statement{
				Kind: Receipt, Epoch: 5, Shard: 9, Index: 10, Version: 300, Hash: cut(hash[:]), Previous: 4 << 56,
				Key: 8, Writer: 6, Sum: Fingerprint(p.Statement),
			}
			a, err := verifier.verify(must(p.MarshalVT()))
			if err != nil || a.Statement != want || a.id != id(byte(i)) || a.object != "o" ||
				!a.hasContents([]byte("contents")) || a.hasContents([]byte("other")) {
				t.Fatalf("leaf %d of %d: %+v, %v", i, n, a, err)
			}
		}
	}
}

func TestForgedProofsAreRefused(t *testing.T) {
	issuer := must(pki.NewIssuer(time.Now()))
	verifier := NewProofs(issuer.CA.Certificate)
	_, sound := attest(issuer, pki.Signer, 5)
	_, byClient := attest(issuer, pki.Client, 1)
	_, foreign := attest(must(pki.NewIssuer(time.Now())), pki.Signer, 1)
	must(verifier.verify(must(sound[2].MarshalVT()))) // a remembered signature excuses nothing
	forged := map[string]*pb.Proof{"a client's signature": byClient[0], "another cluster's": foreign[0]}
	for name, edit := range map[string]func(*pb.Proof){
		"statement":  func(p *pb.Proof) { p.Statement[30] ^= 1 },
		"path":       func(p *pb.Proof) { p.Path[0] ^= 1 },
		"short path": func(p *pb.Proof) { p.Path = p.Path[32:] },
		"leaf":       func(p *pb.Proof) { p.Leaf++ },
		"leaves":     func(p *pb.Proof) { p.Leaves++ },
		"signature":  func(p *pb.Proof) { p.Signature[0] ^= 1 },
	} {
		forged[name] = sound[2].CloneVT()
		edit(forged[name])
	}
	for name, p := range forged {
		if _, err := verifier.verify(must(p.MarshalVT())); err == nil {
			t.Errorf("%s: it verified", name)
		}
	}
}
