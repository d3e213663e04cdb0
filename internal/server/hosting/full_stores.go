package hosting

import (
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// reviewFullStores has the replicas that are out of room drop what their peers have dropped (replica/full_store.go), one at a time, until the node stops.
func (h *Host) reviewFullStores() {
	for h.Sleep(reviewEvery * h.Election) {
		for g := range h.Shards.All() {
			if r := g.Replica(); r != nil {
				if found := r.FindReplacement(h.Ctx); found != nil && h.checkSplitOff(g.Id) {
					r.Replace(found)
				}
			}
		}
	}
}

// checkSplitOff reports whether all shards that have been split from one lack nothing after a check. It waits for that.
func (h *Host) checkSplitOff(id uint32) bool {
	for check := host.Random() | 1; h.Ctx.Err() == nil; h.Sleep(h.Election) {
		m := h.Map()
		if shard := m.Shard(id); shard != nil && shard.Last == shard.AsMade().Last {
			return true
		}
		witnesses := replica.Witnesses(m, id, true, h.statusOf)
		if witnesses == nil || h.haveChecked(witnesses, check) {
			return witnesses != nil
		}
	}
	return false
}
