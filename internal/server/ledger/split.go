package ledger

import (
	"cmp"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Range is the hashes that the shard owns, both ends included, as far as this replica has applied.
func (l *Ledger) Range() (first, last uint64) {
	s := l.state.Load()
	return s.First, s.Last
}

// SplitChild is the child that may still need this shard's rows of its range, or 0.
func (l *Ledger) SplitChild() uint32 { return l.state.Load().Heir }

// CancelledChild is the last child that will never get its range, or 0.
func (l *Ledger) CancelledChild() uint32 { return l.state.Load().Cancelled }

// split gives up the hashes from one on. The shard decides nothing about them after this entry, so its rows of
// that range are final, and the child starts from them: with the same verdicts, fences, floor, epoch and keys.
func (l *Ledger) split(s *state, call *pb.Split) error {
	parent := s.CloneVT()
	if call.Done {
		if s.Heir != call.Child {
			return nil
		}
		parent.Heir = 0
		return cmp.Or(l.store.ReleaseSplitSnapshot(call.Child), l.save(parent))
	}
	if call.Child <= s.Cancelled {
		return nil
	}
	if s.Level >= pb.Level3 && s.First < call.CancelFrom && call.CancelFrom <= s.Last {
		parent.Cancelled = call.Child
		return l.save(parent)
	}
	if s.Keyring == nil || s.Held || s.Heir != 0 || call.First <= s.First || call.First > s.Last {
		return nil // It is too early for the split, or it has been done.
	}
	child := s.CloneVT()
	child.First, parent.Last, parent.Heir = call.First, call.First-1, call.Child
	encoded, err := child.MarshalVT()
	if err != nil {
		return err
	}
	splitSnapshot := &pb.Bequest{First: call.First, Values: []*pb.Value{{Name: stateName, Data: encoded}}}
	return cmp.Or(l.store.SaveSplitSnapshot(call.Child, splitSnapshot), l.save(parent))
}

// disowns reports whether a request is about another shard's object.
func (s *state) disowns(request *pb.Request) bool {
	return request.Object != "" && !s.owns(request.Object)
}

// dropForgottenSplits takes the first state of each child but the present one out of the store. A new epoch forgets its child,
// so no report would ever end that split, and its keys would stay under the root key of that time.
func (l *Ledger) dropForgottenSplits(shard *pb.ShardState) error {
	if shard.Level < pb.Level2 {
		return nil
	}
	return l.store.EmptySplitSnapshots(shard.Heir)
}
