package link

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Verify returns the statement that a proof in one of the pool's replies attests.
func (p *Pool) Verify(attested *pb.Proof) (proof.Statement, error) {
	return p.verifier.Verify(attested)
}
