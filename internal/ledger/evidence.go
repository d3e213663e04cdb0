package ledger

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// chainHolds reports whether a head is, or once was, the object's. One that a retention has dropped is taken on trust.
func (d decision) chainHolds(head proof.Head) (bool, error) {
	if head.Version == 0 || head.Version >= d.Object.Head.Version {
		return head.Version == 0 || head == d.Object.Head, nil
	}
	receipt, err := d.ledger.store.ByVersion(d.object, head.Version)
	return receipt.Head == head || receipt.Kind == 0, err
}

// diverged answers a client that has seen a head which the chain lacks. Nothing is decided for it.
// If Admit has verified its proof of that head, the shard was rolled back beyond what its anchors
// could tell, and it halts. This is judged in the log, so a lagging replica can't raise a false alarm.
// But a head from before the shard's epoch went with a loss that an admin has accepted.
func (d decision) diverged(request *pb.Request) error {
	detail := fmt.Sprintf("a client has seen version %d of %q with hash %s, which is not in its chain of %d versions",
		request.Seen.Version, d.object, proof.HashOf(request.Seen.Hash), d.Object.Head.Version)
	if request.GetEvidence() == nil {
		d.Status, d.Detail = pb.Reply_DIVERGED, detail
		return nil
	}
	if request.SeenEpoch < d.shard.Epoch {
		return d.lost(proof.HeadOf(request.Seen), request.SeenEpoch)
	}
	shard := d.shard.CloneVT()
	shard.Alarm = "the shard was rolled back, and has halted: " + detail
	d.Status, d.Detail = pb.Reply_HALTED, shard.Alarm
	return d.ledger.save(shard)
}
