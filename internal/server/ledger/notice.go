package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Notice answers a request whose name has not acknowledged the shard's epoch. It states a possible loss of no version in particular,
// which stays true for ever, and so needs no place in the log. A listing's statement has no object.
//
// A client whose seen head is not in the chain is asked for its proof instead, so that it learns exactly what was lost.
func (l *Ledger) Notice(request *pb.Request, timeMillis int64, result *Result) error {
	*result = Result{Shard: l.Snapshot()}
	s := result.Shard.state
	if err := l.find(s, request.Object, result); err != nil || result.Status != pb.Reply_OK {
		return err
	}
	if s.Epoch < l.info.Loss.GetEpoch() {
		result.Status, result.Detail = pb.Reply_UNAVAILABLE, heldDetail
		return nil
	}
	d := decision{l, s, request.Object, Position{}, result}
	if seen, err := d.judge(request); err != nil {
		return err
	} else if seen != inChain {
		return d.diverged(request, seen)
	}
	result.Status = pb.Reply_UNACKNOWLEDGED
	result.Statement = proof.Statement{Kind: proof.PossibleLoss, Object: request.Object, Shard: l.info.Id, Epoch: s.Epoch, TimeMillis: timeMillis}
	return nil
}
