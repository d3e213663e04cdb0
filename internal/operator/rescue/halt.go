package rescue

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// haltingEpoch returns the epoch of the proof that has halted a shard, or 0 if no replica that answers has kept it.
// A restored copy's proof is of a far later epoch than any in the map, and would halt a successor that is not past it.
func (v view) haltingEpoch(cluster []byte, shard *pb.ShardInfo) (epoch uint32) {
	for _, m := range shard.Members {
		evidence := new(pb.Proof)
		if evidence.UnmarshalVT(v.replica(m.Node, shard.Id).GetStore().GetHalt().GetProof()) != nil {
			continue
		}
		if s, err := proof.Parse(evidence.Statement, pki.ClusterID(cluster)); err == nil {
			epoch = max(epoch, s.Epoch)
		}
	}
	return epoch
}
