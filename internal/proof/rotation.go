package proof

import "cmp"

// These statements say where the log of an object's shard changed its keys. They are made from the rotation's own
// entry, so they are evidence about a receipt that doesn't come from the receipt. They have no ID, hash, head or fence.
const (
	// Activation says that the key generation became the active one at this position.
	Activation Kind = iota + 9
	// Retirement says that a later key generation replaced this one at this position.
	Retirement
)

// IsRotation reports whether the statement is an activation or a retirement.
func (s *Statement) IsRotation() bool { return s.Kind == Activation || s.Kind == Retirement }

// ComparePosition orders two statements about one object by when they were decided. An object only ever moves
// to a later epoch, or to a shard with a higher ID, so this holds across splits and accepted losses too.
func (s *Statement) ComparePosition(other *Statement) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Shard, other.Shard), cmp.Compare(s.Index, other.Index))
}
