package ledgerlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// LossError is the authority's signed statement that versions of an object are gone for good, or may be. It matches ErrLost.
// Every call on the object fails with one, and decides nothing, until the application passes it to [Client.AcknowledgeLoss].
//
// A client that has proof of a lost version is told exactly that. Any other gets one with AnyObject set, since it may have lost its proofs.
type LossError struct {
	// Object is the call's. It is empty for a listing.
	Object string
	// AnyObject says only that versions of any of this name's objects may be gone. Lost and Kept are then zero, and KeptUnknown and Uncertain are set.
	AnyObject bool
	// Lost is the newest head that this client has proof of.
	Lost Head
	// Kept is the object's last version before it that has come through. If the shard had been rolled back, and had
	// taken commits again, then that version and earlier ones too may differ from those that this client was told of.
	Kept Head
	// KeptUnknown is set, and Kept is zero, if a history retention has since dropped that version, or if the shard
	// does not descend from the epoch of this client's proof, as when one restore has replaced another, or that proof is damaged.
	KeptUnknown bool
	// Uncertain is set if it has dropped so much that the shard can't tell whether Lost itself came through.
	// It is also set, with KeptUnknown, if the proof of Lost is from a CA that the cluster can no longer verify.
	Uncertain bool
	// Epoch is the shard's new one.
	Epoch uint32

	statement *fact
	forName   bool // The cluster serves this client only once it has acknowledged the epoch.
}

func (e *LossError) Error() string {
	if e.AnyObject {
		return e.Summary() + `; the application must acknowledge that, as "reconcile --acknowledge-loss" does for one machine, and "ledgerlock acknowledge" for all with this name`
	}
	return fmt.Sprintf("%s, and this client has proof of version %d; "+
		"the application must acknowledge that, as reconcile --acknowledge-loss does", e.Summary(), e.Lost.Version)
}

// Summary says what is known of the loss, without advice.
func (e *LossError) Summary() string {
	switch {
	case e.AnyObject:
		return fmt.Sprintf("an admin has accepted a loss that may have taken versions of any object (epoch %d)", e.Epoch)
	case e.Uncertain:
		return fmt.Sprintf("an admin has accepted a loss that may have taken version %d of %q (the history or the CA that would tell is gone)", e.Lost.Version, e.Object)
	case e.KeptUnknown:
		return fmt.Sprintf("an admin has accepted the loss of version %d of %q (perhaps with earlier ones)", e.Lost.Version, e.Object)
	}
	return fmt.Sprintf("an admin has accepted the loss of what followed version %d of %q", e.Kept.Version, e.Object)
}

// Is makes it match ErrLost.
func (e *LossError) Is(target error) bool { return target == ErrLost }

// Proof returns the signed statement, in the form of [Verdict.Proof].
// If the client's own proof was damaged, that states only the object's head in the new epoch.
func (e *LossError) Proof() []byte { return Verdict{fact: e.statement}.Proof() }

// AcknowledgeLoss makes the client forget its proof of the lost versions, so that the object can be used again.
// The state directory keeps the acknowledgement, which covers all objects, so check them all. Another machine with this name is still told.
//
// Their IDs are too old to tell, and can never commit again, so a change that is still wanted needs a new ID.
// Every session from before the loss is fenced. MissedSince fails with ErrNotFound for an applied head that was lost.
func (c *Client) AcknowledgeLoss(ctx context.Context, loss *LossError) error {
	if loss == nil || loss.statement == nil {
		return errors.New("only a loss that the authority has stated can be acknowledged")
	}
	if !loss.AnyObject {
		k, err := c.begin(ctx, loss.Object)
		if err != nil {
			return err
		}
		k.known.heads.Forget(loss.Lost)
	}
	if !loss.forName || c.told != nil {
		return nil
	}
	answer, err := manage.Acknowledge(ctx, c.pool, &pb.Acknowledge{Epoch: loss.Epoch, ForMachine: true})
	if own := answer.GetToKeep(); own != nil {
		return c.state.Acknowledgement(c.identity.Name).Keep(ctx, own.CloneVT())
	}
	return err
}

// AcknowledgeLosses acknowledges for every machine with this client's name, so none of them is told. The cluster keeps that.
// It returns the epoch of the last loss, or 0 if there is none to acknowledge. A proof of a lost version still brings its own LossError.
func (c *Client) AcknowledgeLosses(ctx context.Context) (epoch uint32, _ error) {
	answer, err := manage.Acknowledge(ctx, c.pool, new(pb.Acknowledge))
	if epoch = answer.GetLatest(); epoch > 0 {
		_, err = manage.Acknowledge(ctx, c.pool, &pb.Acknowledge{Epoch: epoch})
	}
	return epoch, err
}

func (c *Client) toldOf(object string) uint32 {
	if c.told == nil {
		return 0
	}
	return c.told(object)
}

// refusal returns the error for a reply's status, or nil.
func (k *call) refusal(reply *pb.Reply) error {
	if reply.Status != pb.Reply_UNACKNOWLEDGED {
		return cmp.Or(k.missingIn(reply), link.StatusError(reply))
	}
	facts, err := k.verified(reply)
	if err != nil {
		return err
	} else if len(facts) != 1 || facts[0].Kind != proof.PossibleLoss || !facts[0].Digest.IsZero() || facts[0].Epoch == 0 {
		return fmt.Errorf("%w: it does not state a loss", ErrBadProof)
	}
	return &LossError{Object: k.object, AnyObject: true, KeptUnknown: true, Uncertain: true, Epoch: facts[0].Epoch, statement: &facts[0], forName: true}
}

// errLate is for an answer that an accepted loss has overtaken. It counts as lost on its way, so the new epoch is asked.
var errLate = errors.New("the answer is from before an accepted loss")

// prove keeps a fact's head, if that is the newest. It reports whether the fact is late, and must not be used.
func (k *call) prove(f *fact) (late bool) {
	return k.known.heads.Prove(&f.Statement, k.seen, k.seenEpoch, f.proof, k.verifier.Certificate(f.proof.Signer))
}

// maxRenewal is how long a verdict may wait for renewProof.
const maxRenewal = 2 * time.Second

// renewProof reads the object's state, if the newest proof is a receipt that a later epoch has just repeated. Only a proof is stored,
// and once a retention has dropped the version, that receipt could show only a possible loss. The verdict stands whatever happens here.
func (k *call) renewProof(ctx context.Context) {
	if !k.oldProof {
		return
	}
	k.oldProof = false
	aside := call{Client: k.Client, object: k.object, known: k.known, view: k.view}
	read := &pb.Request{Call: &pb.Request_Read{Read: &pb.Read{Nonce: newNonce()}}}
	if reply, err := k.pool.CallWithin(ctx, aside.complete(read), maxRenewal); err == nil {
		_, _ = aside.accept(reply)
	}
}

// judged takes the answer to evidence on which the shard has not halted: it has the head after all, or states a loss.
func (k *call) judged(reply *pb.Reply, evidence *pb.Proof) error {
	proven, err := proof.Parse(evidence.Statement, k.cluster)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	if len(reply.Proofs) == 0 {
		k.known.heads.Vouch(proven.Head, reply.Fence.GetEpoch())
		return nil
	}
	facts, err := k.accept(reply)
	if err != nil {
		return err
	}
	if f := &facts[0]; f.IsLoss() && f.Digest == proven.Head.Hash && f.Epoch > proven.Epoch {
		return &LossError{
			Object: k.object, Lost: proven.Head, Kept: f.Head, KeptUnknown: f.Kind != proof.Loss, Uncertain: f.Kind == proof.PossibleLoss,
			Epoch: f.Epoch, statement: f, forName: reply.WantsAcknowledgement,
		}
	}
	return fmt.Errorf("%w: it does not state the loss of version %d of %q", ErrBadProof, proven.Head.Version, k.object)
}

// submitEvidence has the shard judge the newest proven head. It returns nil if the call should ask again: the shard has that head
// after all, or its loss has been acknowledged, perhaps by another process.
func (k *call) submitEvidence(ctx context.Context) error {
	evidence := k.known.heads.Evidence()
	if k.unjudged != nil {
		evidence = k.unjudged.Evidence()
	}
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
	if err == nil && k.unjudged != nil {
		k.unjudged.Drop()
	}
	if loss, ok := errors.AsType[*LossError](err); ok && !loss.AnyObject && (k.forgetLostPlan(loss) || k.isAcknowledged(ctx, loss)) {
		return nil
	}
	return err
}

// forgetLostPlan gives up the proof of a lost part of a rollout's plan or record, and reports whether the object is one.
// No application knows those names, and a rollout finds the loss by itself, as on any other machine. The notice for all objects still comes.
// An operator gives up any proof in that way, since it has only looked, and a survey finds the loss by itself too.
func (k *call) forgetLostPlan(loss *LossError) bool {
	_, isRoot := proof.IsPlanRoot(k.object)
	_, _, _, isPage := proof.CutPlanPage(k.object)
	_, _, _, isRecord := proof.CutOldSegment(k.object)
	if !isRoot && !isPage && !isRecord && k.identity.Role != pki.Operator {
		return false
	}
	k.known.heads.Forget(loss.Lost)
	k.known.heads.DropUnjudged(loss.Lost)
	return true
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
			k.seen, k.unjudged = head, nil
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
// A program is told of it once all the same, since it may have acted on the lost versions. So is each call that it began before then.
func (k *call) isAcknowledged(ctx context.Context, loss *LossError) bool {
	err := k.state.Reread(ctx)
	k.known.noteLoss(loss.Lost)
	if k.known.heads.DropUnjudged(loss.Lost); err != nil || !k.state.IsCommand() && k.reported != loss.Lost {
		return false
	}
	proven, _ := k.known.heads.Get()
	return proven != loss.Lost
}

func (k *call) rolledBack(proven Head) error {
	return fmt.Errorf("%w: it lacks version %d of %q", ErrRolledBack, proven.Version, k.object)
}

// unconfirmed is for a call that ends while its proof is in question. Only the answer to evidence shows that the shard lacks the head.
func (k *call) unconfirmed(err error) error {
	return fmt.Errorf("the shard has yet to confirm version %d of %q, which this client has proof of: %w", k.seen.Version, k.object, err)
}

// askAbout sends a request that names no head as seen, to a shard that may lack the one which has been.
func (k *call) askAbout(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	request.Object = k.object
	reply, err := k.pool.Call(ctx, request)
	if err != nil {
		return nil, k.unconfirmed(err)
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
