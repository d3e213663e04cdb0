package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// KeyForRewrap returns what a client needs to wrap a provisional transaction again: the key of its first wrap.
// It returns nil if that generation has not been active here. It may read the disk.
func (l *Ledger) KeyForRewrap(request *pb.Request) []*pb.Sealed {
	key, err := l.objectKey(request.Object, proof.KeyGeneration(request.GetCommit().Wraps[0].Generation))
	if err != nil {
		return nil // The client has named the generation, so its absence is no sign of damage.
	}
	return []*pb.Sealed{{Key: key[:]}}
}
