package ledger

import (
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A shard whose records don't tell every head and fence restates its objects (store/fences.go). Its leader logs one step at a time.

// NeedsRestating reports whether another step is due.
// None is taken while a split child may still copy the value that says how far they have come.
func (l *Ledger) NeedsRestating() bool {
	s := l.state.Load()
	return s.Level >= 2 && s.Heir == 0 && s.Alarm == "" && !l.store.Complete()
}

func (l *Ledger) restate(s *state, at Position) error {
	if !l.NeedsRestating() {
		return nil
	}
	d := decision{ledger: l, shard: s, at: at, Result: new(Result)}
	return l.store.Restate(s.First, s.Last, func(o *store.Named) proof.Statement {
		d.object, d.Object = o.Name, o.Object
		return *d.state(proof.State, proof.ID{})
	})
}
