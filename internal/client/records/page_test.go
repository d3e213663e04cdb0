package records

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyTheSignedAnswerToACallIsTakenForItsPage(t *testing.T) {
	now := time.Now()
	signer := must.Get(must.Get(pki.NewIssuer(now)).Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, now))
	verifier := proof.NewVerifier(signer.CA)
	must.Do(verifier.Learn(signer.Certificate.Raw))
	call := &pb.ReadRecords{From: &pb.RecordsPosition{Next: 1}}
	page := &pb.RecordPage{Asked: call, Next: call.From, Gaps: []*pb.RecordPage_Gap{{Cause: pb.RecordPage_Gap_LOSS}}}
	reply := &pb.Reply{RecordPage: must.Get(page.MarshalVT())}
	reply.Proofs = []*pb.Proof{{Statement: (&proof.Statement{Kind: proof.Page, Digest: sha256.Sum256(reply.RecordPage)}).Encode(signer.CA.Cluster)}}
	proof.Attest(signer, reply.Proofs)
	must.Get(verifyPage(verifier.Verify, call, reply))

	_, err := verifyPage(verifier.Verify, &pb.ReadRecords{From: new(pb.RecordsPosition)}, reply)
	must.Fail(t, err, "fails its check")
	page.Gaps = nil
	reply.RecordPage = must.Get(page.MarshalVT())
	_, err = verifyPage(verifier.Verify, call, reply)
	must.Fail(t, err, "fails its check")
}
