package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// rotationStatement states one end of a generation's time as the active one, for no object.
func rotationStatement(end proof.Kind, generation uint64, at *pb.RotationPoint) *proof.Statement {
	return &proof.Statement{Kind: end, KeyGeneration: proof.KeyGeneration(generation), Shard: at.Shard, Epoch: at.Epoch, Index: at.Index, TimeMillis: at.TimeMs}
}

// tenure returns the rotation at one end of a generation's time as the active one, or nil if the shard has no record of it.
func (l *Ledger) tenure(s *state, generation uint64, end proof.Kind) (*pb.RotationPoint, error) {
	switch {
	case generation <= lastUnpaged(s.ShardState):
		return l.unpagedTenure(generation, end)
	case generation == s.Keyring.GetActive() && end == proof.Activation:
		return s.Kept.Activation, nil
	}
	g, _, err := l.findRetired(s, generation)
	if end == proof.Activation {
		return g.GetActivation(), err
	}
	return g.GetRetirement(), err
}

// Rotations adds to the reply to a read, if that asks for them, the activation and the retirement of each generation
// that its receipts name. One that the shard has no record of is left out, for the auditor to find.
func (l *Ledger) Rotations(cluster pki.ClusterID, request *pb.Request, reply *pb.Reply) error {
	if !request.GetRead().GetRotations() {
		return nil
	}
	var last proof.KeyGeneration
	for _, p := range reply.Proofs {
		receipt, err := proof.Parse(p.Statement, cluster)
		if err != nil {
			return err
		}
		if receipt.Kind != proof.Receipt || receipt.KeyGeneration == last {
			continue
		}
		last = receipt.KeyGeneration
		for _, end := range [...]proof.Kind{proof.Activation, proof.Retirement} {
			at, err := l.tenure(l.state.Load(), uint64(last), end)
			if err != nil {
				return err
			}
			if at == nil {
				continue
			}
			s := rotationStatement(end, uint64(last), at)
			s.Object = request.Object
			reply.Proofs = append(reply.Proofs, &pb.Proof{Statement: s.Encode(cluster)})
		}
	}
	return nil
}
