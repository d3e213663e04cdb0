package proof

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAVerifierForgetsTheSignersThatANewCADoesNotList(t *testing.T) {
	old := must.Get(pki.NewIssuer(time.Now()))
	v := NewVerifier(old.CA)
	var proofs []*pb.Proof
	var holders []pki.Holder
	for range 2 {
		signer := must.Get(old.Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, time.Now()))
		p := &pb.Proof{Statement: (&Statement{Kind: State, Object: "a"}).Encode(old.CA.Cluster)}
		Attest(signer, []*pb.Proof{p})
		must.Do(v.Learn(signer.Certificate.Raw))
		must.Get(v.VerifyExported(v.Export(p, nil)))
		proofs, holders = append(proofs, p), append(holders, must.Get(pki.HolderOf(signer.Certificate)))
	}
	old.CA.Follow(must.Get(old.CA.Successor(holders[:1], time.Now())).CA)

	_, err := v.VerifyExported(v.Export(proofs[1], nil))
	must.Fail(t, err, "not listed")
	_, err = v.Verify(proofs[1])
	must.Fail(t, err, "not listed")
	must.Get(v.Verify(proofs[0]))
	must.Get(v.VerifyExported(v.Export(proofs[0], nil)))
}
