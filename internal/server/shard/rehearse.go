package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// openRehearser is openMachine for a ledger that answers nobody.
func (g *Shard) openRehearser(s *store.Store) (replica.Rehearser, error) {
	l, err := ledger.Open(g.Info(), s, g.set.RootKeys)
	return func(request *pb.Request, encoded []byte, e *replica.Entry) error {
		return l.Apply(request, encoded, ledger.Position{Index: e.Index, TimeMillis: e.TimeMillis}, new(ledger.Result))
	}, err
}
