package ledgerlock

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Errors, and causes of an unknown verdict. Test for them with errors.Is.
var (
	// ErrNotFound means that the object, or that version of it, does not exist yet.
	ErrNotFound = errors.New("not found")
	// ErrDropped means that a retention has dropped a version's contents, or the version itself.
	ErrDropped = errors.New("the retention has dropped the contents")
	// ErrNoVerdict is the cause of a Lookup's Unknown. The ID may still commit.
	ErrNoVerdict = errors.New("the ID has no verdict yet")
	// ErrTooOld means that the ID is below its shard's floor. It can't commit now, but may have long ago.
	ErrTooOld = link.ErrTooOld
	// ErrFenced means that a later session has taken the object.
	ErrFenced = errors.New("the session has been fenced")
	// ErrDenied means that the profile does not allow the call.
	ErrDenied = link.ErrDenied
	// ErrInvalid means that the authority won't take the request as it is.
	ErrInvalid = link.ErrInvalid
	// ErrRolledBack means that a shard has lost a version that some client has proof of.
	ErrRolledBack = link.ErrRolledBack
	// ErrDeleted means that a version is a deletion, and has no contents. The Value that comes with it has that version's verdict.
	ErrDeleted = errors.New("the object was deleted")
	// ErrDamaged means that every replica has been asked for a version's contents, and none has an intact copy. The version's
	// receipt and all other versions can still be read, and the object can be written. The contents return only if a good disk does.
	// It also means that a salvage may have lost an object's last version without a trace. Every read and Open then fails, until the next commit.
	ErrDamaged = link.ErrDamaged
	// ErrLost means that an admin has accepted a loss, or has restored the cluster, and that the application has to acknowledge it. See [LossError].
	ErrLost = link.ErrLost
	// ErrOverQuota means that a commit would take its client over a limit, which the error names. It is no verdict:
	// the same change may be sent again with its ID once there is room, or be resolved.
	ErrOverQuota = link.ErrOverQuota
	// ErrBadProof means that a proof doesn't verify, or is about something else.
	ErrBadProof = errors.New("bad proof")
	// ErrDisowned comes with [ErrBadProof] from [Verify] and [VerifyHistory]. The proof may be true, but its signer is
	// a removed node whose folder may have been stolen. [Client.Lookup] gives a fresh one.
	ErrDisowned = proof.ErrDisowned
	// ErrClientClosed ends the calls of a closed client.
	ErrClientClosed = link.ErrClosed
)

// The errors of [Verdict.Err], one for each outcome but Committed.
var (
	// ErrUnknown is no failure: the change may have committed, or may still. Never repeat it under a new ID.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrClosed means that the ID is proven never to commit.
	ErrClosed = errors.New("the ID is closed")
	// ErrReused means that the ID belongs to other contents.
	ErrReused = errors.New("the ID is reused")
)

// Err is nil only if the outcome is Committed. Otherwise it is a [*VerdictError].
func (v Verdict) Err() error {
	if v.Outcome == Committed {
		return nil
	}
	return &VerdictError{v}
}

// VerdictError is a verdict other than a commit. It matches ErrUnknown, ErrClosed or ErrReused, and the verdict's Cause.
type VerdictError struct{ Verdict Verdict }

func (e *VerdictError) Error() string { return e.Verdict.String() }

// Unwrap returns the verdict's Cause.
func (e *VerdictError) Unwrap() error { return e.Verdict.Cause }

// Is makes it match the error of its outcome.
func (e *VerdictError) Is(target error) bool {
	switch e.Verdict.Outcome {
	case Closed:
		return target == ErrClosed
	case Reused:
		return target == ErrReused
	}
	return target == ErrUnknown
}

// DroppedError says that a history retention has dropped the start of an object's chain. It matches ErrDropped.
// An iteration that yields one goes on, if its caller does, with the oldest version that is kept.
type DroppedError struct {
	Object string
	// Through is the last version that is gone.
	Through Head

	horizon *fact
}

func (e *DroppedError) Error() string {
	return fmt.Sprintf("the retention has dropped the history of %q up to version %d", e.Object, e.Through.Version)
}

// Is makes it match ErrDropped.
func (e *DroppedError) Is(target error) bool { return target == ErrDropped }

// Proof returns the authority's signed statement of it, in the form of [Verdict.Proof].
func (e *DroppedError) Proof() []byte { return Verdict{fact: e.horizon}.Proof() }

// dropped is the error for a page that starts later than was asked for, or nil.
func (p page) dropped() error {
	if p.horizon == nil {
		return nil
	}
	return &DroppedError{p.horizon.Object, p.horizon.Head, p.horizon}
}

// MissingError says that damage to every copy of a shard has taken the receipts of some versions, and that an admin has
// accepted that loss. It matches ErrDamaged. An iteration that yields one goes on, if its caller does, with the version after Last.
type MissingError struct {
	Object      string
	First, Last Version
}

func (e *MissingError) Error() string {
	if e.First == e.Last {
		return fmt.Sprintf("version %d of %q was damaged in every copy of its shard, and is lost", e.First, e.Object)
	}
	return fmt.Sprintf("versions %d to %d of %q were damaged in every copy of their shard, and are lost", e.First, e.Last, e.Object)
}

// Is makes it match ErrDamaged.
func (e *MissingError) Is(target error) bool { return target == ErrDamaged }

// missingIn returns the error for a reply that says so, or nil.
func (k *call) missingIn(reply *pb.Reply) error {
	if m := reply.Missing; m != nil && reply.Status == pb.Reply_DAMAGED {
		return &MissingError{k.object, Version(m.First), Version(m.Last)}
	}
	return nil
}
