package ledgerlock

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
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

// ErrDamaged means that every replica has been asked for a version's contents, and none has an intact copy. The version's
// receipt and all other versions can still be read, and the object can be written. The contents return only if a good disk does.
var ErrDamaged = link.ErrDamaged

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

// fromOldest passes over the news that the history before the first verdict has been dropped.
func fromOldest(yield func(Verdict, error) bool) func(Verdict, error) bool {
	started := false
	return func(v Verdict, err error) bool {
		if !started && errors.Is(err, ErrDropped) {
			return true
		}
		started = true
		return yield(v, err)
	}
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

// ErrOverQuota means that a commit would take its client over a limit, which the error names. It is no verdict:
// the same change may be sent again with its ID once there is room, or be resolved.
var ErrOverQuota = link.ErrOverQuota

// overQuota ends a write that a quota has turned away, unless its ID has a verdict after all.
// An earlier copy of its request may have used up the quota, and still been on its way through the log.
func (w *op) overQuota(refusal error) action {
	return action{do: doTask, task: (*op).lookUpID, then: func(w *op, r result) action {
		if r.err != nil || w.last == nil {
			return w.fail(refusal)
		}
		return w.resolved(r)
	}}
}
