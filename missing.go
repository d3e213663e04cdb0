package ledgerlock

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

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
