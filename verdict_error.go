package ledgerlock

import "errors"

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
