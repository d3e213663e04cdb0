package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAHeadThatAReplacedCAHasMadeUpIsNotCalledLost(t *testing.T) {
	stolen := must.Get(signer.CA.Successor(nil, now))
	env := *gate
	env.Verifier = proof.NewVerifier(must.Get(stolen.CA.Successor(nil, now)).CA)
	opened(t, func(s *shard) {
		madeUp := elsewhere(s.versions(1, 2)[1], 3)
		s.succeed(s.index)
		s.releaseAt(1)
		key := must.Get(stolen.Issue(pki.Identity{Role: pki.Signer, Name: "no-such-node"}, now))
		p := &pb.Proof{Statement: madeUp.Encode(gate.Cluster), Certificate: key.Certificate.Raw, Format: proof.Format}
		proof.Attest(key, []*pb.Proof{p})
		must.Do(s.apply(must.Get(s.Admit(&pb.Request{Object: object, Call: &pb.Request_Evidence{Evidence: p}}, &env))))
		if s.last.Statement.Kind == proof.Loss {
			t.Error("the shard states the loss of a version that never existed")
		}
	})
}
