package ledgerlock

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// ErrLost means that an admin has accepted the loss of a version that this client has proof of. See [LossError].
var ErrLost = errors.New("a proven version has been lost")

// LossError is the authority's signed statement that versions of an object are gone for good. It matches ErrLost.
// Every call on the object fails with one, and decides nothing, until the application passes it to [Client.AcknowledgeLoss].
type LossError struct {
	Object string
	// Lost is the newest head that this client has proof of.
	Lost Head
	// Kept is the object's last version before it that has come through. If the shard had been rolled back, and had
	// taken commits again, then that version and earlier ones too may differ from those that this client was told of.
	Kept Head
	// Epoch is the shard's new one.
	Epoch uint32

	statement *fact
}

func (e *LossError) Error() string {
	return fmt.Sprintf("an admin has accepted the loss of what followed version %d of %q, and this client has proof of version %d; "+
		"the application must acknowledge that, as reconcile --acknowledge-loss does", e.Kept.Version, e.Object, e.Lost.Version)
}

// Is makes it match ErrLost.
func (e *LossError) Is(target error) bool { return target == ErrLost }

// Proof returns the signed statement, in the form of [Verdict.Proof].
func (e *LossError) Proof() []byte { return Verdict{fact: e.statement}.Proof() }

// AcknowledgeLoss makes the client forget its proof of the lost versions, so that the object can be used again.
// Their IDs are too old to tell, and can never commit again, so a change that is still wanted needs a new ID.
// Every session from before the loss is fenced. The next one's Missed starts again from the first version,
// since nothing shows how far the history that was kept is the one that the application knows.
func (c *Client) AcknowledgeLoss(ctx context.Context, loss *LossError) error {
	if loss == nil || loss.statement == nil {
		return errors.New("only a loss that the authority has stated can be acknowledged")
	}
	k, err := c.begin(ctx, loss.Object)
	if err == nil {
		k.known.heads.Forget(loss.Lost)
	}
	return err
}

// prove keeps a fact's head as the newest with a proof, unless that could hide a loss: another call has proven a head
// of an earlier epoch since this one named what it had seen, so the new epoch has not vouched for it. The next call asks.
func (k *call) prove(f *fact) {
	if heads := k.known.heads; f.Epoch > 0 {
		if proven, _ := heads.Get(); proven != k.seen {
			if earlier, err := proof.Parse(heads.Evidence().GetStatement(), k.cluster); err == nil && earlier.Epoch < f.Epoch {
				return
			}
		}
	}
	k.known.heads.Prove(f.Head, f.proof, k.verifier.Certificate(f.proof.Signer))
}

// lossOf verifies the answer to evidence from an earlier epoch.
func (k *call) lossOf(reply *pb.Reply, evidence *pb.Proof) error {
	facts, err := k.accept(reply)
	if err != nil {
		return err
	}
	proven, err := proof.Parse(evidence.Statement, k.cluster)
	if f := &facts[0]; err == nil && f.Kind == proof.Loss && f.Digest == proven.Head.Hash && f.Epoch > proven.Epoch {
		return &LossError{k.object, proven.Head, f.Head, f.Epoch, f}
	}
	return fmt.Errorf("%w: it does not state the loss of version %d of %q", ErrBadProof, proven.Head.Version, k.object)
}
