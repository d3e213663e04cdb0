package ledgerlock

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// accuse has the shard judge the newest proven head. It returns nil if the call should ask again: the shard has that head
// after all, or its loss has been acknowledged, perhaps by another process.
func (k *call) accuse(ctx context.Context) error {
	evidence := k.known.heads.Evidence()
	var err error
	switch proven, _ := k.known.heads.Get(); {
	case evidence == nil && proven != k.seen:
		return nil // The application has acknowledged the head's loss meanwhile.
	case evidence == nil:
		return k.rolledBack(k.seen)
	case evidence.Certificate == nil:
		err = k.judgeAlone(ctx, evidence)
	default:
		var reply *pb.Reply
		if reply, err = k.askAbout(ctx, &pb.Request{Call: &pb.Request_Evidence{Evidence: evidence}}); err == nil {
			err = k.judged(reply, evidence)
		}
	}
	if loss, ok := errors.AsType[*LossError](err); ok && !loss.AnyObject && k.isAcknowledged(ctx, loss) {
		return nil
	}
	return err
}

// hasDisplaced reports whether the state directory has a proof that no request has named. See intent/displaced.go.
func (k *call) hasDisplaced() bool {
	_, found := k.known.heads.Displaced()
	return found
}

// checkDisplaced asks the shard about those proofs, once it has answered a request that decides nothing.
// If it lacks one, that becomes the proven head, and the error is errDiverged.
func (k *call) checkDisplaced(ctx context.Context) error {
	for head, found := k.known.heads.Displaced(); found; head, found = k.known.heads.Displaced() {
		// The present epoch has a higher head of the same client, so one that a retention has dropped is taken on trust.
		reply, err := k.pool.Call(ctx, &pb.Request{
			Object: k.object, Seen: head.Message(), SeenEpoch: k.view.fence.Epoch, KeyGeneration: uint64(k.view.keys.Active), Told: k.toldOf(k.object),
			Call: &pb.Request_Read{Read: &pb.Read{Nonce: newNonce()}},
		})
		if err != nil {
			return err
		}
		if reply.Status == pb.Reply_DIVERGED {
			k.known.heads.Reinstate(head)
			k.seen = head
			return errDiverged
		}
		if err := k.refusal(reply); err != nil {
			return err
		}
		k.known.heads.Clear(head)
	}
	return nil
}

// isAcknowledged looks whether another process has acknowledged a loss in the state directory.
// A program is told of it once all the same, since it may have acted on the lost versions.
func (k *call) isAcknowledged(ctx context.Context, loss *LossError) bool {
	if k.state.Reread(ctx) != nil || !k.state.IsCommand() && k.known.noteLoss(loss.Lost) {
		return false
	}
	proven, _ := k.known.heads.Get()
	return proven != loss.Lost
}

func (k *call) rolledBack(proven Head) error {
	return fmt.Errorf("%w: it lacks version %d of %q", ErrRolledBack, proven.Version, k.object)
}

// askAbout sends a request that names no head as seen, to a shard that lacks the one which has been.
func (k *call) askAbout(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	request.Object = k.object
	reply, err := k.pool.Call(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("the shard lacks version %d of %q, which this client has proof of: %w", k.seen.Version, k.object, err)
	}
	return reply, k.refusal(reply)
}

// judgeAlone stands in for the shard if damage has taken the certificate of a proof, which then convinces nobody else.
// Only an accepted loss starts a later epoch, so a signed state of one shows that the head has not simply been rolled back.
func (k *call) judgeAlone(ctx context.Context, evidence *pb.Proof) error {
	proven, err := proof.Parse(evidence.Statement, k.cluster)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	read := &pb.Read{From: uint64(proven.Head.Version), Limit: 1, Nonce: newNonce()}
	reply, err := k.askAbout(ctx, &pb.Request{Call: &pb.Request_Read{Read: read}})
	if err != nil {
		return err
	}
	facts, err := k.verified(reply)
	if err != nil {
		return err
	}
	unseen := call{Client: k.Client, object: k.object}
	p, err := unseen.checkPage(ctx, read, reply, facts)
	if err != nil {
		return err
	}
	found, dropped := p.horizon, p.horizon != nil && p.horizon.Head.Version > proven.Head.Version
	if found == nil && len(p.receipts) > 0 {
		found = &p.receipts[0]
	}
	switch {
	case found != nil && found.Head == proven.Head, dropped && p.state.Epoch == proven.Epoch:
		k.known.heads.Vouch(proven.Head, p.state.Epoch)
		return nil
	case p.state.Epoch > proven.Epoch:
		return &LossError{Object: k.object, Lost: proven.Head, KeptUnknown: true, Uncertain: dropped, Epoch: p.state.Epoch, statement: p.state}
	}
	return k.rolledBack(proven.Head)
}
