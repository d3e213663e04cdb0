package proof_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func newSigner(role pki.Role) *pki.Credentials {
	return must.Get(must.Get(pki.NewIssuer(time.Now())).Issue(pki.Identity{Role: role, Name: "node-1"}, time.Now()))
}

// attested returns the proofs of n receipts, whose indexes count from 0, and a verifier that knows their signer.
func attested(signer *pki.Credentials, n int) ([]*pb.Proof, *proof.Verifier) {
	proofs := make([]*pb.Proof, n)
	for i := range proofs {
		s := receipt()
		s.Index = uint64(i)
		proofs[i] = &pb.Proof{Statement: s.Encode(signer.CA.Cluster)}
	}
	proof.Attest(signer, proofs)
	v := proof.NewVerifier(signer.CA)
	must.Do(v.Learn(signer.Certificate.Raw))
	return proofs, v
}

func TestTreesAreThoseOfRFC6962(t *testing.T) {
	signer := newSigner(pki.Signer)
	sizes := []int64{127, 128, 129, 255, 256, 257, 513}
	for n := range int64(70) {
		sizes = append(sizes, n+1)
	}
	for _, n := range sizes {
		proofs, verifier := attested(signer, int(n))
		var stored []tlog.Hash
		hashes := tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
			for _, i := range indexes {
				found = append(found, stored[i])
			}
			return found, nil
		})
		for i, p := range proofs {
			stored = append(stored, must.Get(tlog.StoredHashes(int64(i), p.Statement, hashes))...)
		}
		root := must.Get(tlog.TreeHash(n, hashes))
		for i, p := range proofs {
			var path []byte
			for _, h := range must.Get(tlog.ProveRecord(n, int64(i), hashes)) {
				path = append(path, h[:]...)
			}
			if !bytes.Equal(p.Root, root[:]) || !bytes.Equal(p.Path, path) {
				t.Fatalf("leaf %d of %d has another root or path than tlog gives", i, n)
			}
			must.Equal(t, must.Get(verifier.Verify(p)).Index, uint64(i))
		}
		message := slices.Concat([]byte("ledgerlock/1/root\x00"), []byte{0, 0, byte(n >> 8), byte(n)}, root[:])
		must.Equal(t, ed25519.Verify(signer.Key.Public().(ed25519.PublicKey), message, proofs[0].Signature), true)
	}
}

func TestEveryPartOfAProofIsChecked(t *testing.T) {
	proofs, verifier := attested(newSigner(pki.Signer), 5)
	must.Get(verifier.Verify(proofs[2])) // so that its signature is remembered
	for name, change := range map[string]func(*pb.Proof){
		"statement":  func(p *pb.Proof) { p.Statement[len(p.Statement)-1]++ },
		"leaf":       func(p *pb.Proof) { p.Leaf++ },
		"leaves":     func(p *pb.Proof) { p.Leaves++ },
		"path":       func(p *pb.Proof) { p.Path[0]++ },
		"short path": func(p *pb.Proof) { p.Path = p.Path[1:] },
		"root":       func(p *pb.Proof) { p.Root[1]++ },
		"signature":  func(p *pb.Proof) { p.Signature[0]++ },
		"signer":     func(p *pb.Proof) { p.Signer++ },
		"all":        func(p *pb.Proof) { p.Reset() },
	} {
		p := proofs[2].CloneVT()
		change(p)
		for range 2 { // a failure must not be remembered as a success
			if _, err := verifier.Verify(p); err == nil {
				t.Errorf("a proof with a changed %s verifies", name)
			}
		}
	}
}

func TestOnlyTheClustersSignersAttest(t *testing.T) {
	node := newSigner(pki.Node)
	must.Fail(t, proof.NewVerifier(node.CA).Learn(node.Certificate.Raw), "may not sign statements")

	signer := newSigner(pki.Signer)
	proofs, verifier := attested(signer, 1)
	exported := verifier.Export(proofs[0], nil)
	must.Get(proof.NewVerifier(signer.CA).VerifyExported(exported))
	_, err := proof.NewVerifier(node.CA).VerifyExported(exported)
	must.Fail(t, err, "was not issued by cluster")
	exported.Format++
	_, err = verifier.VerifyExported(exported)
	must.Fail(t, err, "has format 2")
}

// No change to an exported proof makes it prove something that was not signed.
func FuzzProof(f *testing.F) {
	signer := newSigner(pki.Signer)
	proofs, verifier := attested(signer, 5)
	exported := must.Get(verifier.Export(proofs[2], nil).MarshalVT())
	f.Add([]byte{}, []byte{})
	f.Add([]byte{0, 0, 0, 1}, []byte{0x10, 3})
	// The keys differ from run to run, so the input is a mask for the proof's bytes, and fields to add.
	f.Fuzz(func(t *testing.T, mask, more []byte) {
		data, p := slices.Concat(exported, more), new(pb.Proof)
		for i := range min(len(mask), len(exported)) {
			data[i] ^= mask[i]
		}
		if p.UnmarshalVT(data) != nil {
			return
		}
		if _, err := verifier.VerifyExported(p); err == nil && !bytes.Equal(p.Statement, proofs[2].Statement) {
			t.Fatalf("%x verifies", data)
		}
	})
}
