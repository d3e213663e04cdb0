package shard

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client hears of rotations only from its node, so it may seal with keys that have been retired already.
// If its request says that it would seal the contents again, it gets the new keys in place of a closure.

// errReseal turns a commit back like a provisional one, but its client needs no retired key.
var errReseal = fmt.Errorf("%w, with a new data key", ledger.ErrRewrap)

// admitRetired admits only a commit whose ID has its answer already.
func (g *Shard) admitRetired(request *pb.Request, b *Batch) (*pb.Request, error) {
	logged, err := g.admitRepeat(request, b)
	if errors.Is(err, ledger.ErrNotARepeat) {
		err = errReseal
	}
	return logged, err
}
