package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// KeyForRewrap returns what a client needs to wrap a provisional transaction again: the key of its first wrap.
// It returns nil if the shard has not kept that generation. It may read the disk.
func (l *Ledger) KeyForRewrap(request *pb.Request) []*pb.Sealed {
	key, err := l.objectKey(request.Object, proof.KeyGeneration(request.GetCommit().Wraps[0].Generation))
	if err != nil {
		return nil // The client has named the generation, so its absence is no sign of damage.
	}
	return []*pb.Sealed{{Key: key[:]}}
}

// skipsSecondWrap reports whether the scheduled rotation that ends a provisional transaction's first generation leads past its second.
// A shard that has missed rotations does that, and the client could not know. Only a transaction that has been retired makes it read the disk.
func (l *Ledger) skipsSecondWrap(s *state, t *pb.Transaction) bool {
	first, active := proof.KeyGeneration(t.Wraps[0].Generation), s.generation()
	if first == active {
		return t.Wraps[1].Generation < s.Keyring.GetNext()
	}
	since := proof.KeyGeneration(s.Keyring.GetInTurnSince())
	if !retired(t, active) || since == 0 || since > first {
		return false
	}
	ended, _ := l.tenure(s, uint64(first), proof.Retirement) // Without either record, the verdict table decides.
	began, _ := l.tenure(s, uint64(active), proof.Activation)
	return ended != nil && ended.Index == began.GetIndex()
}

// RetiredInTurn reports whether all of a transaction's key generations are retired, with no emergency since the first.
// The transaction may be nil or malformed.
func (l *Ledger) RetiredInTurn(t *pb.Transaction) bool {
	s := l.state.Load()
	since := s.Keyring.GetInTurnSince()
	return len(t.GetWraps()) > 0 && retired(t, s.generation()) && since != 0 && since <= t.Wraps[0].Generation
}
