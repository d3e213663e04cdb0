package replica

import (
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Committed returns the store of a replica that was opened for a salvage, and the entries after it that its disk calls committed.
func (r *Replica) Committed() (s *store.Store, committed []*pb.Transfer_Entry) {
	s = r.store.Load()
	state, entries, _ := r.tail.after(s.Stored())
	for _, e := range entries {
		if e.GetIndex() <= state.commit {
			committed = append(committed, toTransfer(e))
		}
	}
	return s, committed
}
