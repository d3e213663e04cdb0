package resume

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A veto can't be overruled, so a client must not be able to make one up.
func TestOnlyAVerifiedProofIsEvidence(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	rehearsal := must.Get(pki.NewRehearsalIssuer(issuer.CA.Cluster, "abcdef", time.Now()))
	signed := func(by *pki.Issuer, role pki.Role, index uint64) *pb.Proof {
		signer := must.Get(by.Issue(pki.Identity{Role: role, Name: "n1"}, time.Now()))
		s := &proof.Statement{Kind: proof.State, Object: "object", Shard: 1, Index: index}
		p := &pb.Proof{Statement: s.Encode(issuer.CA.Cluster)}
		proof.Attest(signer, []*pb.Proof{p})
		p.Certificate, p.Format = signer.Certificate.Raw, proof.Format
		return p
	}
	altered := signed(issuer, pki.Signer, 5)
	altered.Statement = signed(issuer, pki.Signer, 900).Statement

	var kept proofs
	verifier := proof.NewVerifier(issuer.CA)
	for _, shown := range []*pb.Proof{
		nil, {}, altered, signed(rehearsal, pki.Signer, 901), signed(issuer, pki.Client, 902),
		signed(issuer, pki.Signer, 5), signed(issuer, pki.Signer, 9), signed(issuer, pki.Signer, 6),
	} {
		kept.note(verifier, shown, "appliance")
	}
	e := new(pb.NodeEvidence)
	kept.describe(e)
	must.Equal(t, len(e.Proofs), 1)
	must.Equal(t, e.Proofs[0].EqualVT(&pb.NodeEvidence_Position{Shard: 1, Index: 9, Signer: "n1", Client: "appliance"}), true)
}
