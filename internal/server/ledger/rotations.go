package ledger

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// tenureName names the value that holds one end of a generation's time as the active one: a statement with no object.
func tenureName(generation proof.KeyGeneration, end proof.Kind) string {
	return fmt.Sprintf("tenure/%d/%d", generation, end)
}

// recordRotation keeps for good where the shard left one generation for the next.
func (l *Ledger) recordRotation(from *state, to proof.KeyGeneration, at Position) {
	record := func(end proof.Kind, generation proof.KeyGeneration) {
		s := proof.Statement{Kind: end, KeyGeneration: generation, Shard: l.shard, Epoch: from.Epoch, Index: at.Index, TimeMillis: at.TimeMillis}
		l.store.SetValue(tenureName(generation, end), s.AppendBody(nil))
	}
	if from.generation() != 0 {
		record(proof.Retirement, from.generation())
	}
	record(proof.Activation, to)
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
			body, err := l.store.Value(tenureName(last, end))
			if err != nil {
				return err
			}
			if body == nil {
				continue
			}
			s, err := proof.ParseBody(body)
			if err != nil {
				return fmt.Errorf("%w: the rotations of key generation %d: %w", store.ErrCorrupt, last, err)
			}
			s.Object = request.Object
			reply.Proofs = append(reply.Proofs, &pb.Proof{Statement: s.Encode(cluster)})
		}
	}
	return nil
}
