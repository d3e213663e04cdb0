package ledger

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyEvidenceThatVerifiesGetsADefiniteLossAfterAChangeOfCA(t *testing.T) {
	first := must.Get(signer.CA.Successor(nil, now))
	second := must.Get(first.CA.Successor(nil, now))
	third := must.Get(second.CA.Successor(nil, now))
	env := *gate
	env.Verifier = proof.NewVerifier(third.CA)

	opened(t, func(s *shard) {
		lost := elsewhere(s.versions(1, 2)[1], 3)
		s.succeed(s.index)
		s.releaseAt(1)
		signed := func(by *pki.Issuer, role pki.Role) *pb.Proof {
			key := must.Get(by.Issue(pki.Identity{Role: role, Name: "node-1"}, now))
			p := &pb.Proof{Statement: lost.Encode(gate.Cluster), Certificate: key.Certificate.Raw, Format: proof.Format}
			proof.Attest(key, []*pb.Proof{p})
			return p
		}
		answer := func(p *pb.Proof) string {
			logged, err := s.Admit(&pb.Request{Object: object, Call: &pb.Request_Evidence{Evidence: p}}, &env)
			if err != nil {
				return err.Error()
			}
			must.Do(s.apply(logged))
			return map[proof.Kind]string{proof.Loss: "lost", proof.PossibleLoss: "perhaps lost"}[s.last.Statement.Kind]
		}
		must.Equal(t, answer(signed(third, pki.Signer)), "lost")
		must.Equal(t, answer(signed(second, pki.Signer)), "perhaps lost")
		must.Equal(t, answer(signed(first, pki.Signer)), "perhaps lost")
		must.Equal(t, answer(signed(second, pki.Client)), "perhaps lost")
		forged := signed(second, pki.Signer)
		forged.Signature[0]++
		must.Equal(t, answer(forged), "perhaps lost")

		rehearsal := must.Get(pki.NewRehearsalIssuer(gate.Cluster, "abcdef", now))
		must.Equal(t, strings.Contains(answer(signed(rehearsal, pki.Signer)), "is from rehearsal abcdef"), true)
		must.Equal(t, strings.Contains(answer(signed(must.Get(pki.NewIssuer(now)), pki.Signer)), "was not issued by"), true)

		lost.Epoch = 1
		must.Equal(t, strings.Contains(answer(signed(second, pki.Signer)), "has been replaced"), true)
		must.Equal(t, s.Alarm(), "")
	})
}
