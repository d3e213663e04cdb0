package hosting

import (
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// childrenCheck is a check of the shards that own the hashes above one, for one store.
type childrenCheck struct {
	store    *store.Store
	lastKept uint64
}

// reviewSplitOff lets each store drop the contents that its shard has split off (store/splitoff.go), once the shards
// that now own them lack nothing after a check. It runs until the node stops.
func (h *Host) reviewSplitOff() {
	for checks := map[childrenCheck]uint64{}; h.Sleep(reviewEvery * h.Election); {
		asked := checks
		checks = map[childrenCheck]uint64{}
		for g := range h.Shards.All() {
			r := g.Replica()
			if r == nil {
				continue
			}
			s, m := r.CurrentStore(), h.Map()
			lastKept, awaits := s.AwaitsChildren()
			if shard := m.Shard(g.Id); !awaits || shard == nil || shard.Last > lastKept { // A map from before the split lacks a child.
				continue
			}
			witnesses := replica.Witnesses(m, g.Id, true, h.statusOf)
			if witnesses == nil { // What has been checked so far may be out of date by the time that all are whole.
				continue
			}
			key := childrenCheck{s, lastKept}
			check, begun := asked[key]
			if !begun {
				check = host.Random() | 1
			}
			if h.haveChecked(witnesses, check) {
				h.Logger.Info("dropping the contents that a split has given to other shards", "shard", g.Id)
				s.ReleaseSplitOff(lastKept)
			} else {
				checks[key] = check
			}
		}
	}
}
