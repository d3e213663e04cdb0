package ledgerlock

import (
	"errors"
	"fmt"
)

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
