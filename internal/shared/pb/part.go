package pb

import "cmp"

// LogOf returns the shard whose log a part of a backup holds. That is an ancestor if nothing was left of the part's own shard.
func (p *Part) LogOf() *ShardInfo { return cmp.Or(p.Source, p.Shard) }

// NeedsNewEpoch reports whether a part may lack a fence or a record, so that it must not repair a shard that goes on.
func (p *Part) NeedsNewEpoch() bool { return p.RemadeHeads || len(p.Holes) > 0 }

// LacksRecords reports whether a part has holes, or records that stand for missing versions.
func (p *Part) LacksRecords() bool { return p.HasMissing || len(p.Holes) > 0 }

// Unproven counts a salvaged part's last entries that may never have committed.
func (p *Part) Unproven() uint64 {
	if p.Unanchored {
		return p.Inferred
	}
	return 0
}
